#!/bin/bash
# Rank 1 replaces a value, passes a successful fence and dies. A get with PMIX_GET_REFRESH_CACHE on another node then
# returns the old value (OpenPMIx 5) or none (4.2), and its PMIX_LOCAL key is gone. CONTROL=1 lets it exit normally.
. "$(dirname "$0")/../support/mpi.sh"
end_steps=$([ "$CONTROL" = 1 ] && echo 1/finalize 1/exit:0 || echo 1/kill)
for library in openmpi5 system; do
  build_pmix_steps $library
  "$BANYAN" run --time-limit 30 --on-failure continue --local-nodes 2 --ppn 2 ./pmix_steps init set:key:old fence 2/refresh:1:key fence \
    set:key:new set_local:local_key:value fence::last sleep:0.5 $end_steps sleep:1 2/refresh:1:key 0/get:1:local_key finalize >output 2>&1
  [ "$(grep -c 'last status=0' output)" = 4 ] || exit 2
  echo "$library: $(grep refresh output | tail -n 1); $(grep local_key output)" | tee -a results
done
echo "expected value=new, and status=0 for both gets"
[ "$(grep -c 'value=new; .*status=0$' results)" = 2 ]
