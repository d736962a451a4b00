#!/bin/bash
# A script that executes itself again until LD_PRELOAD has the value that it has set loops for ever, because
# the hook adds its entry at each exec. CONTROL=1 gives --pmix-client system, which has no hook.
. "$(dirname "$0")/../support/common.sh"
cat >replace.sh <<'END'
[ "$LD_PRELOAD" = libm.so.6 ] || LD_PRELOAD=libm.so.6 exec sh "$0"
END
cat >remove.sh <<'END'
[ -z "$LD_PRELOAD" ] || exec env -u LD_PRELOAD sh "$0"
END
[ "$CONTROL" = 1 ] && options="--pmix-client system"
status=0
for script in replace.sh remove.sh; do
  timeout 10 sh $script || exit 2
  "$BANYAN" run -n 1 --time-limit 5 $options sh $script || { echo "$script has status $?"; status=1; }
done
exit $status
