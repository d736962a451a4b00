#!/bin/bash
# If two processes of a rank call banyan_init at the same time, both claim the session, and the daemon closes it.
# CONTROL=1 delays the second process by 20 ms.
. "$(dirname "$0")/../support/common.sh"
[ "$(nproc)" -ge 2 ] || exit 2
cat >rank.c <<'C'
#include <banyan.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>
int main(int argc, char** argv) {
  _Atomic int* ready_count = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  for (int index = 0; index < 2; ++index) {
    if (fork() != 0) continue;
    for (++*ready_count; *ready_count < 2;) continue;
    if (index == 1 && atoi(argv[1])) usleep(20000);
    if (banyan_init() != BANYAN_OK) return 0;
    printf("fence: %s\n", banyan_strerror(banyan_fence(NULL, NULL)));
    return banyan_finalize();
  }
  while (wait(NULL) > 0) continue;
}
C
compile_source rank.c rank
for run_index in $(seq 300); do
  "$BANYAN" run -n 1 --time-limit 10 ./rank "${CONTROL:-0}" >output 2>&1 </dev/null
  [ "$(<output)" = "fence: success" ] || { echo "run $run_index:"; cat output; exit 1; }
done
