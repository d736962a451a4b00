#!/bin/bash
# Rank 1's PMIx program enters a fence and is killed, and its wrapper runs on. Rank 0 enters later. Expected: its fence fails while that
# wrapper still runs, with either client library. CONTROL=1 makes the wrapper exit at once.
. "$(dirname "$0")/../support/mpi.sh"
build_pmix_steps system
cat >job.sh <<'SCRIPT'
./pmix_steps init fence 1/start_fence:entered 1/sleep:1 1/kill sleep:2 fence::after_crash finalize >"output.$BANYAN_RANK"
status=$?
[ "$CONTROL" = 1 ] || timeout 11 sh -c 'until grep -q after_crash output.0; do sleep 0.1; done' || touch late
exit $status
SCRIPT
for options in "" "--pmix-client system"; do
  "$BANYAN" run $options --time-limit 30 --on-failure continue --local-nodes 2 --ppn 1 sh job.sh
  status=$?
  echo "options '$options': status $status, expected 137; $(cat output.0)"
  [ $status = 137 ] && [ ! -e late ] && grep -q 'after_crash status=-' output.0 || exit 1
done
