#!/bin/bash
# One compute host's name servers are unreachable, so its ssh hangs in the lookup of the hosts that it must start.
# With CONTROL=1 that host's lookups fail at once.
. "$(dirname "$0")/../support/hosts.sh"
create_hosts 13; start_sshd
printf '127.0.0.1 localhost\n10.9.0.4 n4\n' >short_hosts
printf 'nameserver 10.9.0.%s\n' 251 252 253 >resolv.conf; [ "$CONTROL" = 1 ] && echo nameserver 127.0.0.1 >resolv.conf
run_on_host n4 sh -c "mount --bind $WORK/short_hosts /etc/hosts && mount --bind $WORK/resolv.conf /etc/resolv.conf" || exit 2
ip address add 10.9.0.251/24 dev br0; ip address add 10.9.0.252/24 dev br0; ip address add 10.9.0.253/24 dev br0
nft 'table ip firewall { chain input { type filter hook input priority 0; udp dport 53 drop; }; }' || exit 2
SECONDS=0
# At this concurrency n4 starts n5 to n7, as a host does by default in a launch of over 64.
timeout 60 "$BANYAN" run --ssh-command "$SSH" --hosts 'n[1-13]' --spawn-concurrency 8 --ppn 1 --members 13 true 2>errors
status=$?
grep ^banyan errors
echo "status $status after $SECONDS s (expected 0)"
[ $status = 0 ] || exit 1
