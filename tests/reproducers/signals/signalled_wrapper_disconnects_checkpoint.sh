#!/bin/bash
# When the job's SIGTERM kills a wrapper script, the program below it loses its daemon, so its coordinated checkpoint fails.
# CONTROL=1 runs the program without a wrapper.
. "$(dirname "$0")/../support/common.sh"
cat >model.c <<'C'
#include <banyan.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
static volatile sig_atomic_t has_signal;
static void handle_signal(int signal_number) { has_signal = 1; }
int main(void) {
  signal(SIGTERM, handle_signal);
  if (banyan_init() || banyan_fence(NULL, NULL)) return 2;
  fclose(fopen("ready", "w"));
  while (!has_signal) usleep(10000);
  usleep(300000); /* finishes its time step */
  printf("checkpoint fence: %s\n", banyan_strerror(banyan_fence(NULL, NULL)));
  return banyan_finalize();
}
C
compile_source model.c model
command=(bash -c './model; echo ended')
[ "$CONTROL" = 1 ] && command=(./model)
"$BANYAN" run --local-nodes 2 -n 2 --kill-timeout 20 "${command[@]}" >output 2>&1 </dev/null &
launcher_pid=$!
wait_until test -e ready
kill -TERM $launcher_pid
wait $launcher_pid
cat output
grep -q 'checkpoint fence' output || exit 2
[ "$(grep -c 'fence: success' output)" = 2 ]
