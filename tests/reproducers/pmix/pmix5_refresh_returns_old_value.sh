#!/bin/bash
# With OpenPMIx 5.0, PMIX_GET_REFRESH_CACHE returns a replaced value after a fence, for a key with the scope PMIX_LOCAL
# and for PMIX_RANK_UNDEF. CONTROL=1 uses PMIX_GLOBAL and names the owner.
. "$(dirname "$0")/../support/mpi.sh"
build_pmix_steps openmpi5
cases='set_local:1 set:undefined'; [ "$CONTROL" = 1 ] && cases=set:1
exit_status=0
for case in $cases; do
  put=${case%:*}; owner=${case#*:}
  "$BANYAN" run --time-limit 10 --local-nodes 2 --ppn 2 ./pmix_steps init "1/$put:key:old" fence "0/get:$owner:key" fence \
    "1/$put:key:new" fence "0/refresh:$owner:key" fence finalize >output 2>&1 || exit 2
  echo "$case: $(grep refresh output)"
  grep -q 'value=new' output || exit_status=1
done
exit $exit_status
