#!/bin/bash
# Only the launch host has the ssh key, which docs/launch.md says needs no option. With `ssh -q` each compute node tries every
# refused login 10 times before the root takes over, and healthy members miss their deadline. CONTROL=1 leaves out -q.
. "$(dirname "$0")/../support/hosts.sh"
create_hosts 20; start_sshd
cp -p ssh_key client_key; sed -i 's/ssh_key/client_key/' ssh_config
for index in $(seq "$HOST_COUNT"); do run_on_host "n$index" mount --bind /dev/null "$WORK/client_key" || exit 2; done
quiet_option=-q; [ "$CONTROL" = 1 ] && quiet_option=
printf '%s\n' '#!/bin/sh' "hostname >> $WORK/ssh_calls" "exec $SSH $quiet_option \"\$@\"" > counting_ssh; chmod +x counting_ssh
"$BANYAN" run --ssh-command "$WORK/counting_ssh" --hosts 'n[1-20]' --ppn 1 --members 4 --spawn-concurrency 4 --launch-timeout 8 \
  hostname > output 2> errors
status=$?
grep '^banyan' errors | head -3
echo "status $status, $(wc -l < output) ranks ran (expected 20), $(grep -cv login ssh_calls) refused logins"
[ "$(wc -l < output)" = 20 ] || exit 1
