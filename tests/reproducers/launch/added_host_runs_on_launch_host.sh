#!/bin/bash
# A tree starts on the launch host alone, which is given by its name. `nodes add n1` returns 0, but starts the daemon
# on the launch host, under the label n1. CONTROL=1 starts the tree with --ssh-command.
. "$(dirname "$0")/../support/hosts.sh"
create_hosts 1; start_sshd
[ "$CONTROL" = 1 ] && options=(--ssh-command "$SSH")
mkdir bin && printf '#!/bin/sh\nexec %s -F %s "$@"\n' "$(command -v ssh)" "$WORK/ssh_config" >bin/ssh && chmod +x bin/ssh || exit 2
PATH=$WORK/bin:$PATH
"$BANYAN" start --tree a.tree --hosts login --ppn 1 "${options[@]}" || exit 2
"$BANYAN" nodes add --tree a.tree n1 || { echo "nodes add has refused the host"; exit 0; }
"$BANYAN" status --tree a.tree | grep live
host=$("$BANYAN" run --tree a.tree --exclude login hostname </dev/null) || exit 2
echo "the job with --exclude login ran on $host; expected n1"
[ "$host" = n1 ]
