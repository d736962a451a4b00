#!/bin/bash
# On a resident tree, `--exclude localhost` and `nodes drain localhost` miss the host 127.0.1.1, and `--exclude 127.0.1.1` misses
# the host localhost. CONTROL=1 uses 127.0.0.1.
. "$(dirname "$0")/../support/resident_tree.sh"
address=127.0.1.1; is_control && address=127.0.0.1
"$BANYAN" start --tree a.tree --spawn local --hosts $address,localhost,n1 --ppn 1 || exit 2
print_node() { timeout 30 "$BANYAN" run --tree a.tree "$@" printenv BANYAN_DAEMON_PID; }
expected_pid=$(print_node --exclude $address,localhost) || exit 2
pids=$(print_node --exclude localhost; print_node --exclude $address
  "$BANYAN" nodes drain --tree a.tree localhost && print_node -n 1) || exit 2
echo "daemons:" $pids "; expected $expected_pid three times"
[ "$(echo $pids)" = "$expected_pid $expected_pid $expected_pid" ]
