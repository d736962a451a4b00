# Sourced in place of common.sh. Starts a.tree with its root in a new network namespace and the nodes $HOSTS in a second one.
# A host named n0 shares the root's namespace.
[ -n "$IN_NAMESPACE" ] || { unshare --map-root-user --net true || exit 2; IN_NAMESPACE=1 exec unshare --map-root-user --net "$0"; }
source "$(dirname "${BASH_SOURCE[0]}")/common.sh"
unshare --net tail --pid=$$ -f /dev/null & holder_pid=$!
wait_until test ! /proc/$holder_pid/ns/net -ef /proc/$$/ns/net
on_nodes="nsenter --net=/proc/$holder_pid/ns/net"
ip link set lo up && ip link add login type veth peer name compute netns $holder_pid &&
  ip address add 10.9.0.1/24 dev login && ip link set login up &&
  $on_nodes sh -c 'ip link set lo up && ip address add 10.9.0.2/24 dev compute && ip link set compute up' || exit 2
printf '#!/bin/bash\nwhile [[ $1 != n[0-9] ]]; do shift; done; host=$1; shift\n[ $host = n0 ] && exec sh -c "$*"\nexec %s sh -c "$*"\n' "$on_nodes" >remote_shell; chmod +x remote_shell
"$BANYAN" start --tree a.tree --ssh-command "$PWD/remote_shell" --hosts "${HOSTS:-n[1-4]}" --interface 10.9.0.0/24 --ppn 2 || exit 2
sleep 1

# Drops every packet between the root's host and the nodes for $1 seconds. Sets timer_pid.
start_outage() {
  nft 'table inet outage { chain input { type filter hook input priority 0; iifname login drop; };
       chain output { type filter hook output priority 0; oifname login drop; }; }' || exit 2
  (sleep "$1"; nft delete table inet outage) & timer_pid=$!
}
