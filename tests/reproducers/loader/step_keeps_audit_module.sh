#!/bin/bash
# Known issue: see docs/known-issues.md.
# In a step or another nested launch, --pmix-client system and --mpi none leave the script's audit module in
# LD_AUDIT. CONTROL=1 has no enclosing job.
. "$(dirname "$0")/../support/cross_job.sh"
unset LD_AUDIT
enclosing_job=("$BANYAN" run --reserve 2 --time-limit 60)
[ "$CONTROL" = 1 ] && enclosing_job=()
has_bug=0
for option in "--pmix-client system" "--mpi none"; do
  "${enclosing_job[@]}" "$BANYAN" run -n 1 $option cat /proc/self/maps >maps || fail_setup "the launch with $option failed"
  grep -m 1 'audit/.*module.so' maps && echo "the rank has loaded the module despite $option" && has_bug=1
done
exit $has_bug
