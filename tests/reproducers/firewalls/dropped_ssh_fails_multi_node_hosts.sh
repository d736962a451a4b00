#!/bin/bash
# A firewall admits ssh only from the launch host, and drops it between compute hosts. Each host has 8 nodes.
# With CONTROL=1 the firewall rejects those connections instead.
. "$(dirname "$0")/../support/hosts.sh"
create_hosts 12; start_sshd
verdict=drop; [ "$CONTROL" = 1 ] && verdict="reject with tcp reset"
for host in $(seq -f n%g 12); do
  run_on_host $host nft "table ip firewall { chain input { type filter hook input priority 0;
    tcp dport 22 ip saddr != 10.9.0.254 $verdict; }; }" || exit 2
done
SECONDS=0
timeout 60 "$BANYAN" run --ssh-command "$SSH" --hosts 'n[1-12]' --nodes-per-host "${NODES_PER_HOST:-8}" --ppn 1 true
status=$?
echo "status $status after $SECONDS s (expected 0)"
[ $status = 0 ] || exit 1
