#!/bin/bash
# `~USER` in --ssh-command crashes the launcher if USER is not in /etc/passwd and nsswitch.conf
# lists a further module, as Debian's default does. CONTROL=1: a user of /etc/passwd.
. "$(dirname "$0")/../support/common.sh"
grep -q '^passwd:.*systemd' /etc/nsswitch.conf || { echo "passwd does not use libnss-systemd"; exit 2; }
user_name=directory-user; [ -n "$CONTROL" ] && user_name=root
"$BANYAN" run --dry-run --hosts node1 --ssh-command "ssh -i ~$user_name/.ssh/key" true; status=$?
echo "status $status (expected 0, or 2 for a usage error)"
[ $status -lt 128 ]
