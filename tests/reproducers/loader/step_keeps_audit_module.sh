#!/bin/bash
# In a step or another nested launch, --pmix-client system and --mpi none must not leave the script's library in
# LD_PRELOAD. CONTROL=1 has no enclosing job.
. "$(dirname "$0")/../support/cross_job.sh"
unset LD_AUDIT LD_PRELOAD
PATTERN=lib/banyan/
"$BANYAN" run -n 1 grep -q $PATTERN /proc/self/maps || fail_setup "a plain rank maps no file of $PATTERN"
enclosing_job=("$BANYAN" run --reserve 2 --time-limit 60)
[ "$CONTROL" = 1 ] && enclosing_job=()
has_bug=0
for option in "--pmix-client system" "--mpi none"; do
  "${enclosing_job[@]}" "$BANYAN" run -n 1 $option sh -c 'cat /proc/$$/maps /proc/self/maps; printenv BANYAN_PMIX_SOCKET | sed s/^./socket:/' >maps || fail_setup "the launch with $option failed"
  grep -m 1 "$PATTERN\|^socket:" maps && echo "the rank has banyan's PMIx client despite $option" && has_bug=1
done
exit $has_bug
