#!/bin/bash
# A failed job waits for its ranks' core dumps. Behind a wrapper it does not: rank 0 fails while rank 1's MPI program dumps core,
# and the job's SIGKILL truncates the file, which then lacks the stack. A sparse mapping makes the dump slow without using disk
# space. With CONTROL=1 the wrapper uses exec.
. "$(dirname "$0")/../support/mpi.sh"
grep -q '^[|@/]' /proc/sys/kernel/core_pattern && exit 77
ulimit -c 262144 || exit 77
cat >model.c <<'END'
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>
int main(int argument_count, char** arguments) {
  int rank, pid = getpid();
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Bcast(&pid, 1, MPI_INT, 1, MPI_COMM_WORLD);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) {
    char command[128];
    snprintf(command, sizeof command, "until grep -q 'CoreDumping:.1' /proc/%d/status; do sleep 0.01; done", pid);
    return system(command) == 0 ? 3 : 99;
  }
  char* memory = mmap(NULL, (size_t)atoi(arguments[argument_count - 1]) << 30, PROT_READ | PROT_WRITE,
                      MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (memory == MAP_FAILED) return 99;
  memory[0] = 1;
  abort();
}
END
mpicc.openmpi model.c -o model || exit 2
timeout 200 "$BANYAN" run --local-nodes 2 --ppn 1 sh -c "$([ "$CONTROL" = 1 ] && echo exec) ./model ${MAPPING_GIB:-256} || exit" </dev/null 2>errors
status=$?
grep ^banyan errors
[ $status = 3 ] || [ $status = 134 ] || exit 2
echo "the job ended after $SECONDS s"
python3 "$SUPPORT/check_core_file.py" core*
