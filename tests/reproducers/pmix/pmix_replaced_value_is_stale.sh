#!/bin/bash
# Only for --pmix-client auto: libpmix's client has this bug.
# After a successful fence, a plain PMIx_Get must return the replaced value. CONTROL=1 omits the read of the first value.
. "$(dirname "$0")/../support/mpi.sh"
first_read=0/wait:1:key; [ "$CONTROL" = 1 ] && first_read=sleep:0
for library in system openmpi5; do
  build_pmix_steps $library
  "$BANYAN" run --time-limit 30 --local-nodes 2 --ppn 1 ./pmix_steps init set:key:old fence $first_read fence set:key:new fence \
    0/wait:1:key finalize >output 2>&1 || exit 2
  echo "$library: $(grep 'value=' output | tail -n 1)" | tee -a results
done
echo "expected value=new with both libraries"
[ "$(grep -c 'value=new' results)" = 2 ]
