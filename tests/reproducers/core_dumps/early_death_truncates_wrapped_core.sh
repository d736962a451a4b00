#!/bin/bash
# A libbanyan program crashes behind `model || exit`, and is declared dead during its core dump. Its peer then aborts the job, whose SIGKILL
# truncates the dump, and the status is 1 in place of 134. A sparse mapping makes the dump slow without using disk space. The script ends
# the job if the dump is still in progress 7 s after the abort, or 14 s after the crash. With CONTROL=1 the wrapper uses exec.
. "$(dirname "$0")/../support/common.sh"
grep -q '^[|@/]' /proc/sys/kernel/core_pattern && exit 77
ulimit -c 262144 || exit 77
cat >model.c <<'END'
#include <banyan.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>
int main(void) {
  if (banyan_init() != BANYAN_OK || banyan_fence(NULL, NULL) != BANYAN_OK) return 99;
  if (atoi(getenv("BANYAN_RANK")) == 0) {
    if (banyan_fence(NULL, NULL) != BANYAN_ERR_RANKS_LOST) return 99;
    fclose(fopen("aborted", "w"));
    banyan_abort(3, "a rank is lost");
  }
  char* memory = mmap(NULL, (size_t)4 << 40, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (memory == MAP_FAILED) return 99;
  memory[0] = 1;
  FILE* file = fopen("pid", "w");
  fprintf(file, "%d", getpid());
  fclose(file);
  abort();
}
END
compile_source model.c model
timeout 60 "$BANYAN" run --local-nodes 2 --ppn 1 sh -c "$([ "$CONTROL" = 1 ] && echo exec) ./model || exit" </dev/null &
launcher_pid=$!
wait_until test -s pid
is_dumping_core() { grep -qs 'CoreDumping:.1' "/proc/$(cat pid)/status"; }
wait_until is_dumping_core
for _ in $(seq 70); do [ -e aborted ] || sleep 0.1; done
for _ in $(seq 70); do is_dumping_core && sleep 0.1; done
if is_dumping_core; then
  echo "the dump is still in progress"
  kill -KILL "$(cat pid)"
  wait
  exit 0
fi
wait $launcher_pid
echo "exit status $?; expected 134"
python3 "$SUPPORT/check_core_file.py" core*
