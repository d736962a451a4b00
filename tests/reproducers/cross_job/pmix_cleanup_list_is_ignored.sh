#!/bin/bash
# PMIX_REGISTER_CLEANUP is a comma-delimited list of files. After a successful call and the job's
# end, all of them must be gone. CONTROL=1 registers one file per call.
. "$(dirname "$0")/../support/two_users.sh"
cat >cleanup.c <<'END'
#include <pmix.h>
int main(int argc, char** argv) {
  pmix_proc_t self;
  if (PMIx_Init(&self, NULL, 0) != PMIX_SUCCESS) return 1;
  for (int index = 1; index < argc; ++index) {
    pmix_info_t directive, *results;
    size_t result_count;
    PMIx_Info_load(&directive, PMIX_REGISTER_CLEANUP, argv[index], PMIX_STRING);
    if (PMIx_Job_control(NULL, 0, &directive, 1, &results, &result_count) != PMIX_SUCCESS) return 1;
  }
  return PMIx_Finalize(NULL, 0) != PMIX_SUCCESS;
}
END
cc cleanup.c $(pkg-config --cflags --libs pmix) -o cleanup && touch /dev/shm/first /dev/shm/second || exit 2
separator=,; [ -z "$CONTROL" ] || separator=" "
"$BANYAN" run -n 1 ./cleanup /dev/shm/first$separator/dev/shm/second || exit 2
! ls /dev/shm | grep -x 'first\|second'
