#!/bin/bash
# A rank's crash ends the job, but the launcher prints no message until the core dump is complete. Expected: the rank and its
# signal on stderr within 10 s. CONTROL=1 disables core dumps.
. "$(dirname "$0")/../support/common.sh"
grep -q '^[|@/]' /proc/sys/kernel/core_pattern && exit 77
ulimit -c "$([ "$CONTROL" = 1 ] && echo 0 || echo 65536)" || exit 77
cc -xc - -o crash <<'END' || exit 2
#include <signal.h>
#include <sys/mman.h>
int main(void) {
  char* memory = mmap(0, 8192ul << 30, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (memory == MAP_FAILED) return 2;
  memory[0] = 1;
  return raise(SIGSEGV);
}
END
timeout 60 "$BANYAN" run -n 2 sh -c '[ "$BANYAN_RANK" = 0 ] && exec sleep 60; echo $$ >pid; exec ./crash' 2>errors &
wait_until test -s pid
timeout 11 sh -c 'until grep -q SIGSEGV errors; do sleep 0.1; done'; wait_status=$?
echo "stderr within 11 s: '$(cat errors)'"
[ $wait_status = 0 ] || kill -KILL "$(cat pid)"  # ends the dump
wait
echo "stderr at the end: '$(cat errors)'"
[ $wait_status = 0 ]
