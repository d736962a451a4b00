# Sourced by the scripts that delay the report of the first failure. With 8 nodes and --radix 2, node 0 is an ancestor of node 2.
source "$(dirname "${BASH_SOURCE[0]}")/common.sh"
RANK_SCRIPT='echo $$ >pid.$BANYAN_RANK; echo $BANYAN_DAEMON_PID >daemon.$BANYAN_RANK
  until [ -s status.$BANYAN_RANK ]; do sleep 0.02; done; exit $(cat status.$BANYAN_RANK)'
wait_for_rank_exit() { wait_until test ! -e "/proc/$(cat pid.$1)"; }
is_daemon_idle() { grep -q '^State:.S' "/proc/$(cat daemon.$1)/status"; }
is_daemon_stopped() { grep -q '^State:.T' "/proc/$(cat daemon.$1)/status"; }
resume_daemons() { kill -CONT $(cat daemon.[0-3]); }

# Rank 2 exits with 3, and its report waits at node 0. Returns 1 s later, which is the lead of that failure over the next one.
fail_first_rank() {
  for rank in {0..7}; do wait_until test -s daemon.$rank; done
  [ "$1" = unpaused ] || { kill -STOP "$(cat daemon.0)"; wait_until is_daemon_stopped 0; }
  echo 3 >status.2; wait_for_rank_exit 2; wait_until is_daemon_idle 2
  sleep 0.3
  # The root bypasses only a node with a responsive descendant.
  [ "$1" = unpaused ] || kill -STOP $(cat daemon.[1-3])
  sleep 0.7
}
