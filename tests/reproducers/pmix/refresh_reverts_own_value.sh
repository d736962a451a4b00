#!/bin/bash
# With OpenPMIx 5, a rank replaces a key, reads another of its own keys with PMIX_GET_REFRESH_CACHE, as a loop over all
# ranks does, and then commits and fences. Its peer reads the new value, and the rank itself the old one. CONTROL=1 omits that get.
. "$(dirname "$0")/../support/mpi.sh"
build_pmix_steps openmpi5
timeout 60 "$BANYAN" run --local-nodes 2 --ppn 1 ./pmix_steps init 0/set:other:1 0/set:key:old fence 0/set_uncommitted:key:new \
  $([ "$CONTROL" = 1 ] || echo 0/refresh:0:other) 0/put:commit fence wait:0:key fence finalize >output || exit 2
cat output
grep -q 'rank 1 wait key status=0 value=new' output || exit 2
grep -q 'rank 0 wait key status=0 value=new' output
