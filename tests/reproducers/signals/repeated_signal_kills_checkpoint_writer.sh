#!/bin/bash
# A rank handles SIGTERM in a sigwait thread, with all signals blocked, and starts a checkpoint writer before it exits. The daemon takes
# the writer for a command that has missed the signal, and kills it. MODE=signalfd reads SIGTERM and SIGCHLD from a signalfd.
# CONTROL=1 leaves SIGCHLD unblocked.
. "$(dirname "$0")/../support/common.sh"
cat >model.c <<'END'
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/signalfd.h>
#include <unistd.h>
static sigset_t signals;
static void* wait_for_signal(void* mode) {
  int signal_number;
  struct signalfd_siginfo info;
  if (strcmp(mode, "signalfd") != 0) sigwait(&signals, &signal_number);
  else if (read(signalfd(-1, &signals, SFD_CLOEXEC), &info, sizeof info) < 0) exit(99);
  return NULL;
}
int main(int argument_count, char** arguments) {
  sigset_t original_mask;
  pthread_t thread;
  (strcmp(arguments[1], "signalfd") == 0 ? sigemptyset : sigfillset)(&signals);
  sigaddset(&signals, SIGTERM);
  (atoi(arguments[2]) ? sigdelset : sigaddset)(&signals, SIGCHLD);
  pthread_sigmask(SIG_BLOCK, &signals, &original_mask);
  pthread_create(&thread, NULL, wait_for_signal, arguments[1]);
  fclose(fopen("ready", "w"));
  pthread_join(thread, NULL);
  fclose(fopen("handled", "w"));
  pthread_sigmask(SIG_SETMASK, &original_mask, NULL);
  return system("(sleep 0.5; echo saved >checkpoint) &");
}
END
cc -pthread model.c -o model || exit 2
timeout 60 "$BANYAN" run -n 1 ./model "${MODE:-sigwait}" "${CONTROL:-0}" : -n 1 sh -c 'until [ -e ready ]; do sleep 0.1; done; sleep 0.2; exit 3' </dev/null
[ $? = 3 ] && [ -e handled ] || exit 2
echo "the checkpoint is '$(cat checkpoint 2>/dev/null)'; expected 'saved'"
[ -s checkpoint ]
