#!/bin/bash
# `nodes add` resolves the relative --ssh-command of `start` in its own directory. CONTROL=1 gives an absolute path.
. "$(dirname "$0")/../support/hosts.sh"
create_hosts 2; start_sshd
printf '#!/bin/sh\nexec %s "$@"\n' "$SSH" >site_ssh && chmod +x site_ssh && mkdir other || exit 2
ssh_command=./site_ssh; [ "$CONTROL" = 1 ] && ssh_command=$WORK/site_ssh
"$BANYAN" start --tree a.tree --ssh-command "$ssh_command" --hosts n1 --ppn 1 || exit 2
(cd other && timeout 60 "$BANYAN" nodes add --tree ../a.tree n2); exit_status=$?
echo "nodes add: status $exit_status; expected 0"
[ $exit_status = 0 ] || exit 1
