#!/bin/bash
# The status is that of the first cause, and a node's death gives 125 and names the node. Node 1's daemon is killed. Rank 0
# fails because its connection to rank 1 closes, and is reported as the only cause. A FIFO stands for the TCP connection on
# which Open MPI 5 sometimes gets SIGPIPE. With CONTROL=1 rank 0 ignores the closed connection.
. "$(dirname "$0")/../support/common.sh"
mkfifo connection
cat >rank.sh <<'END'
if [ "$BANYAN_RANK" = 0 ]; then
  read -r line <connection
  [ "$CONTROL" = 1 ] || exit 3
else
  exec 9>connection
  echo "$BANYAN_DAEMON_PID" >daemon_pid
fi
exec sleep infinity
END
for attempt in 1 2 3; do
  rm -f daemon_pid
  timeout 60 "$BANYAN" run --on-failure abort --local-nodes 2 --ppn 1 sh rank.sh </dev/null & launcher_pid=$!
  wait_until test -s daemon_pid
  kill -KILL "$(cat daemon_pid)" || exit 2
  wait "$launcher_pid"
  status=$?
  echo "attempt $attempt: exit status $status, expected 125"
  case $status in 125) ;; 3) exit 1 ;; *) exit 2 ;; esac
done
