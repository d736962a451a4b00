#!/bin/bash
# PMIx_Group_construct has a PMIX_TIMEOUT of 1 s, and rank 1 is 2 s late. With OpenPMIx 4.2, banyan-pmix crashes and the
# job ends with 125. CONTROL=1 gives no timeout.
. "$(dirname "$0")/../support/common.sh"
cc -w "$PROGRAMS/mpi/pmix_group_steps.c" $(pkg-config --cflags --libs pmix) -o steps || exit 2
[ "$CONTROL" = 1 ] && construct_step=construct || construct_step=timed_construct
"$BANYAN" run --time-limit 10 --local-nodes 2 --ppn 2 ./steps init fence:first 1/sleep:2 $construct_step sleep:2 finalize \
  >output 2>&1
exit_status=$?
sort output
[ "$(grep -c 'first status=0' output)" = 4 ] || exit 2
echo "exit status $exit_status"
[ $exit_status = 0 ]
