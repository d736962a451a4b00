# Sourced in place of common.sh. Starts a.tree in a new network namespace. $on_launcher_host runs a command in a second one.
if [ -z "$IN_NAMESPACE" ]; then
  unshare --net --pid --fork true || exit 2
  IN_NAMESPACE=1 exec unshare --net --pid --fork --mount-proc --kill-child "$0"
fi
source "$(dirname "${BASH_SOURCE[0]}")/common.sh"
unshare --net sleep infinity & holder_pid=$!
wait_until test ! /proc/$holder_pid/ns/net -ef /proc/$$/ns/net
on_launcher_host="nsenter --net=/proc/$holder_pid/ns/net"
ip link set lo up && ip link add compute type veth peer name login netns $holder_pid &&
  ip address add 10.9.0.1/24 dev compute && ip link set compute up &&
  $on_launcher_host sh -c 'ip link set lo up && ip address add 10.9.0.2/24 dev login && ip link set login up' || exit 2
"$BANYAN" start --tree a.tree --local-nodes 3 --interface 10.9.0.0/24 --ppn 1 || exit 2

isolate_launcher_host() {
  nft 'table inet outage { chain input { type filter hook input priority 0; iifname compute drop; }; }' &&
    $on_launcher_host nft 'table inet outage { chain input { type filter hook input priority 0; iifname login drop; }; }' || exit 2
}
