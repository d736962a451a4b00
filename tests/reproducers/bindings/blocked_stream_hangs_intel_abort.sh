#!/bin/bash
# Intel MPI's MPI_Abort ends the job within 12 s with its code and flushes a file, also if a stream has buffered bytes for a pipe whose
# reader has exited or stalled. CONTROL=1 lets the reader read.
. "$(dirname "$0")/../support/mpi.sh"
cat >model.c <<'END'
#include <mpi.h>
#include <poll.h>
#include <stdio.h>
#include <string.h>
#include <time.h>
int main(int argument_count, char** arguments) {
  MPI_Init(NULL, NULL);
  const char* reader = arguments[argument_count - 1];
  const int is_exiting = strcmp(reader, "exit") == 0;
  fputs("the reason for the abort\n", fopen("log", "w"));
  FILE* filter = popen(reader, "w");
  for (int index = 0; index < (is_exiting ? 10 : 66000); ++index) fputc('x', filter);
  if (is_exiting) poll(&(struct pollfd){.fd = fileno(filter)}, 1, -1);
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  FILE* time_file = fopen("abort_time_ms", "w");
  fprintf(time_file, "%lld\n", now.tv_sec * 1000LL + now.tv_nsec / 1000000);
  fclose(time_file);
  return MPI_Abort(MPI_COMM_WORLD, 7);
}
END
cc model.c -I"$MPI_DIRECTORY/mpich5/include" "$MPI_DIRECTORY/intel/lib/libmpi.so" \
  -Wl,-rpath,"$MPI_DIRECTORY/intel/lib" -o model || exit 2
build_mpi_steps intel
readers=(exit 'sleep infinity'); [ "$CONTROL" = 1 ] && readers=('cat >/dev/null')
for reader in "${readers[@]}"; do
  timeout 60 "$BANYAN" run --time-limit 40 --filter-timeout 1 -n 1 ./model "$reader" : -n 1 ./mpi_steps init sleep:60
  status=$?
  [ -s abort_time_ms ] || exit 2
  elapsed_ms=$(($(date +%s%3N) - $(cat abort_time_ms)))
  rm abort_time_ms
  echo "$reader: exit status $status after $elapsed_ms ms, expected 7 within 12000 ms"
  [ $elapsed_ms -le 12000 ] || exit 1
  case $status in 7) [ -s log ] || exit 1 ;; 124 | 141) exit 1 ;; *) exit 2 ;; esac
done
