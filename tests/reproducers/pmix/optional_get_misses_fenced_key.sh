#!/bin/bash
# Only for --pmix-client auto: libpmix's client has this bug.
# After a collecting fence, a get with PMIX_OPTIONAL does not find a peer's key. CONTROL=1 omits the directive.
. "$(dirname "$0")/../support/mpi.sh"
step=get_optional; [ "$CONTROL" = 1 ] && step=get
libraries=(${PMIX_LIBRARIES:-system openmpi5})
for library in "${libraries[@]}"; do
  build_pmix_steps $library
  "$BANYAN" run --time-limit 30 --local-nodes 2 ./pmix_steps init put:key fence 0/$step:1:key1 fence finalize >>output 2>&1 || exit 2
done
cat output
[ "$(grep -c 'status=0' output)" = ${#libraries[@]} ]
