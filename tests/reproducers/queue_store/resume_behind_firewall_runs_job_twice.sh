#!/bin/bash
# A second login host rejects its own connections to the tree, and its mount of the shared directory has local locks only,
# as with NFS's `nolock` or Lustre's `localflock`; an overlay mount stands for that. `start --resume` there, without
# --assume-ended, must not run a job of the running tree again. CONTROL=1 uses the mount that shows the root's lock.
. "$(dirname "$0")/../support/namespaces.sh"
mkdir shared view empty overlay_work
unshare --net sleep infinity & login_pid=$!; disown
run_on_login() { nsenter -t $login_pid -n "$@"; }
has_own_network() { [ "$(readlink /proc/$login_pid/ns/net)" != "$(readlink /proc/1/ns/net)" ]; }
wait_until has_own_network
ip link add veth0 type veth peer name eth0 netns $login_pid && ip address add 10.9.0.1/24 dev veth0 && ip link set veth0 up &&
  run_on_login sh -c 'ip link set lo up; ip link set eth0 up; ip address add 10.9.0.2/24 dev eth0' || exit 2

"$BANYAN" start --tree shared/a.tree --local-nodes 1 --ppn 1 --interface veth0 || exit 2
job_id=$("$BANYAN" run --tree shared/a.tree --detach --retries 1 --output none -n 1 sh -c \
  'for _ in $(seq 700); do echo $BANYAN_RETRY_COUNT >>journal; sleep 0.02; done') || exit 2
run_on_login nft -f - <<'RULES' || exit 2
add table ip faults
add chain ip faults output { type filter hook output priority 0; }
add rule ip faults output ip daddr 10.9.0.1 tcp flags & (syn | ack) == syn reject with tcp reset
RULES
if is_control; then
  mount --bind shared view
else
  mount -t overlay overlay -o lowerdir=empty,upperdir=shared,workdir=overlay_work view
fi || exit 2
run_on_login unshare --mount sh -c 'mount --bind view shared && exec "$0" "$@"' \
  "$BANYAN" start --tree shared/a.tree --resume --local-nodes 1 --ppn 1; status=$?
sleep 5
overlap_count=$(sed -n '/^1/,$p' journal | grep -c ^0)
echo "the resume returned $status; the old tree's rank has written $overlap_count line(s), one per 20 ms, after the new tree's first"
[ "$overlap_count" = 0 ] || exit 1
