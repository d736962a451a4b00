/* Usage: end_after_init exit|finalize|abort CODE
   With "exit" every rank calls _exit, with "finalize" after banyan_finalize. With "abort" the last
   rank prints a line and aborts the job.
 */
#include <banyan.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int main(int argument_count, char** arguments) {
  banyan_job_info_t info;
  if (argument_count != 3 || banyan_init() != BANYAN_OK ||
      banyan_get_job_info(&info) != BANYAN_OK) {
    return 99;
  }
  const int exit_code = (int)strtol(arguments[2], NULL, 10);
  if (strcmp(arguments[1], "exit") == 0) _exit(exit_code);
  if (strcmp(arguments[1], "finalize") == 0) return banyan_finalize() == BANYAN_OK ? exit_code : 99;
  if (info.rank == info.rank_count - 1) {
    puts("before the abort");
    banyan_abort(exit_code, "diverged");
  }
  return pause();
}
