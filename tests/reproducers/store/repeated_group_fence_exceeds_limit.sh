#!/bin/bash
# Two members pass two fences across their jobs. Member 1 has committed 2.4 MB, once, and --store-limit is 4 MiB.
# Both must succeed. CONTROL=1 omits the second fence.
. "$(dirname "$0")/../support/mpi.sh"
cc -w -x c - $(pkg-config --cflags --libs pmix) -o member <<'END' || exit 2
#include <pmix.h>
int main(int count, char** arguments) {
  const int member = atoi(getenv("BANYAN_MEMBER_INDEX"));
  pmix_proc_t jobs[2];
  pmix_info_t name = {.key = {'a' + member}, .value = {PMIX_INT}}, wait = {.key = PMIX_WAIT, .value = {PMIX_INT}};
  pmix_pdata_t peer = {.key = {'b' - member}};
  pmix_value_t value = {PMIX_BYTE_OBJECT, {.bo = {calloc(2400000, 1), member ? 2400000 : 1}}};
  if (PMIx_Init(jobs, 0, 0) || PMIx_Publish(&name, 1) || PMIx_Lookup(&peer, 1, &wait, 1)) return 99;
  if (PMIx_Put(PMIX_GLOBAL, "key", &value) || PMIx_Commit()) return 99;
  jobs[1] = peer.proc;
  for (int index = 0; index < atoi(arguments[1]); ++index) printf("fence: %d\n", PMIx_Fence(jobs, 2, 0, 0)), fflush(stdout);
  return PMIx_Finalize(0, 0);
}
END
"$BANYAN" run --time-limit 60 --local-nodes 2 --ppn 1 --members 2 -n 2 --store-limit 4M ./member $((CONTROL == 1 ? 1 : 2)) >run.log 2>&1 </dev/null
status=$?
cat run.log
grep -q 'fence: 0' run.log || exit 2
[ $status = 0 ]
