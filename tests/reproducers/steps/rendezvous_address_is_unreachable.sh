#!/bin/bash
# The host names resolve to a management network on which compute nodes reach only the login host.
# They reach each other on a second network, which banyan finds. Every rank must be able to connect
# to MASTER_ADDR. CONTROL=1 lets the compute nodes reach each other on both networks.
. "$(dirname "$0")/../support/two_users.sh"
HOST_COUNT=12
{ echo "127.0.0.1 localhost"; seq $HOST_COUNT | sed 's/.*/10.1.0.& n&/'; } >hosts && mount --bind hosts /etc/hosts || exit 2
(umask 077; head -c 32 /dev/urandom >key)
for network in 1 2; do
  ip link add bridge$network up type bridge && ip address add 10.$network.0.254/24 dev bridge$network || exit 2
done
for index in $(seq $HOST_COUNT); do
  unshare --net --uts sh -c "hostname n$index; touch ready.$index; exec sleep 170" & pid=$!
  wait_until test -e ready.$index
  for network in 1 2; do
    ip link add v$network.$index up master bridge$network type veth peer name eth$network netns $pid &&
      nsenter -t $pid -n sh -c "ip link set lo up; ip link set eth$network up; ip address add 10.$network.0.$index/24 dev eth$network" || exit 2
  done
  [ -n "$CONTROL" ] || ip link set v1.$index type bridge_slave isolated on || exit 2
  nsenter -t $pid -n -u "$BANYAN" agent --port 7100 --key-file key 2>/dev/null &
done
sleep 1
cat >rank.py <<'END'
import os, socket, time
address = os.environ["MASTER_ADDR"], int(os.environ["MASTER_PORT"])
if os.environ["RANK"] == "0":
    listener = socket.create_server(("", address[1]), backlog=64)
    time.sleep(12)
else:
    time.sleep(3)
    try:
        socket.create_connection(address, timeout=6)
    except OSError as error:
        print(f"rank {os.environ['RANK']} cannot reach {address[0]}: {error}")
END
"$BANYAN" run --agent-port 7100 --key-file key --hosts "n[1-$HOST_COUNT]" --framework torch python3 rank.py >output || exit 2
! grep "cannot reach" output
