#!/bin/bash
# After a loss of all holders of some values, 96 survivors read one each from the backup, through a router port of 10 Mbit/s
# with a queue of 50 ms. The backup answers all at once, so some connections stall in TCP's backoff, and their nodes end the
# job while the backup sends at the link's rate. The control has the same link, and loses as many nodes, but contiguous ones.
. "$(dirname "$0")/../support/namespaces.sh"
compile_program dead_rank_reader
unshare --net sleep infinity & host_pid=$!
unshare --net sleep infinity & router_pid=$!
has_own_network() { [ "$(readlink "/proc/$1/ns/net")" != "$(readlink /proc/self/ns/net)" ]; }
wait_until has_own_network $host_pid; wait_until has_own_network $router_pid
run_on_host() { nsenter -t $host_pid -n "$@"; }
run_on_router() { nsenter -t $router_pid -n "$@"; }
ip link add v0 up type veth peer name r0 netns $router_pid && ip address add 10.8.0.1/24 dev v0 || exit 2
run_on_router sh -ec "ip link add r1 up type veth peer name eth0 netns $host_pid; ip link set r0 up
  ip address add 10.8.0.254/24 dev r0; ip address add 10.9.0.254/24 dev r1; echo 1 >/proc/sys/net/ipv4/ip_forward" || exit 2
run_on_host sh -ec "ip link set lo up; ip link set eth0 up; ip address add 10.9.0.1/24 dev eth0
  ip route add default via 10.9.0.254" || exit 2
ip route add default via 10.8.0.254 ${CONGESTION_CONTROL:+congctl $CONGESTION_CONTROL} || exit 2
(umask 077; head -c 32 /dev/urandom >agent_key)
run_on_host "$BANYAN" agent --port 7100 --key-file "$WORK/agent_key" &
is_agent_listening() { run_on_host ss -Hltn 'sport = :7100' | grep -q .; }
wait_until is_agent_listening

# --fence-data stream only keeps the fence from collecting on a busy machine. The default streams this table too.
timeout 150 "$BANYAN" run --hosts 10.9.0.1 --nodes-per-host 128 --ppn 1 --agent-port 7100 --key-file "$WORK/agent_key" \
  --fence-data "${FENCE_DATA:-stream}" --on-failure tolerate ./dead_rank_reader "${VALUE_SIZE:-400000}" >out 2>err &
launcher_pid=$!
wait_until has_line_count fence 128
run_on_router tc qdisc add dev r1 root tbf rate "${RATE:-10mbit}" burst 32k latency "${QUEUE_TIME:-50ms}" || exit 2
[ "$CONTROL" = 1 ] && lost_nodes='$1 >= 32 && $1 < 64' || lost_nodes='int($1 / 2) % 4 == 1'
signal_processes KILL $(awk "$lost_nodes {print \$2}" fence)
sleep 3
touch start_gets
start_time_s=$SECONDS
wait $launcher_pid
echo "status $? after $((SECONDS - start_time_s)) s: $(grep -v 'continued without' err)"
complete_count=$(cat complete 2>/dev/null | wc -l)
echo "$complete_count of 96 survivors read their value; the port: $(run_on_router tc -s qdisc show dev r1 | grep -o 'Sent.*dropped [0-9]*')"
[ "$complete_count" = 96 ]
