#!/bin/bash
# Outside a scheduler, a member's script gives PBS_JOBID a default. Its `banyan run` is then no step, and silently runs
# another number of ranks on the script's node. CONTROL=1 exports another variable.
. "$(dirname "$0")/../support/common.sh"
[ "$CONTROL" = 1 ] && name=RUN_ID || name=PBS_JOBID
cat >member.sh <<END
export $name=\${$name:-interactive}
$BANYAN run printenv BANYAN_NODE_INDEX
END
timeout 30 "$BANYAN" run --local-nodes 3 --ppn 1 --reserve 3 sh -e member.sh >nodes </dev/null || exit 2
echo "status 0, the ranks' nodes: $(sort nodes | xargs) (expected 0 1 2)"
[ "$(sort nodes | xargs)" = "0 1 2" ] || exit 1
