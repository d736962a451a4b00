#!/bin/bash
# A second login host rejects its own connections to the tree. `stop` there must not return 0 while a job runs: neither with a copy of
# the tree file and no access to the original, nor through a mount with local locks only. CONTROL=1 omits the firewall.
. "$(dirname "$0")/../support/namespaces.sh"
mkdir shared view empty overlay_work
unshare --net sleep infinity & login_pid=$!; disown
run_on_login() { nsenter -t $login_pid -n "$@"; }
has_own_network() { [ "$(readlink /proc/$login_pid/ns/net)" != "$(readlink /proc/1/ns/net)" ]; }
wait_until has_own_network
ip link add veth0 type veth peer name eth0 netns $login_pid && ip address add 10.9.0.1/24 dev veth0 && ip link set veth0 up &&
  run_on_login sh -c 'ip link set lo up; ip link set eth0 up; ip address add 10.9.0.2/24 dev eth0' || exit 2

"$BANYAN" start --tree shared/a.tree --local-nodes 1 --ppn 1 --interface veth0 || exit 2
"$BANYAN" run --tree shared/a.tree --detach --output none -n 1 sh -c 'echo $$ >rank_pid; exec sleep 100' >/dev/null || exit 2
wait_until test -s rank_pid
is_control || run_on_login nft -f - <<'RULES' || exit 2
add table ip faults
add chain ip faults output { type filter hook output priority 0; }
add rule ip faults output ip daddr 10.9.0.1 tcp flags & (syn | ack) == syn reject with tcp reset
RULES
stop_on_login() { run_on_login unshare --mount sh -c 'mount --bind "$1" shared && exec "$0" stop --tree "$2"' "$BANYAN" "$@"; }
is_job_running() { kill -0 "$(cat rank_pid)" 2>/dev/null; }

cp -p shared/a.tree copy || exit 2
if stop_on_login empty copy; then
  is_job_running && { echo "stop with the copy has returned 0, and the job still runs"; exit 1; }
  exit 0
fi
mount -t overlay overlay -o lowerdir=empty,upperdir=shared,workdir=overlay_work view || exit 2
stop_on_login view shared/a.tree || exit 1
is_job_running && { echo "stop without locks has returned 0, and the job still runs"; exit 1; }
exit 0
