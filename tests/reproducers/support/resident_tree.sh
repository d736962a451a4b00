# Sourced first. Adds hosts, agents and Slurm to namespaces.sh.
. "$(dirname "${BASH_SOURCE[0]}")/namespaces.sh"
hostname login

count_lines() { grep -cx "$1" "$2"; }

# Host N is "nN" (10.9.0.N), with network, UTS and mount namespaces of its own.
run_on_host() { local host=$1; shift; nsenter -t "${HOST_PIDS[$host]}" -n -u -m --wd="$WORK" "$@"; }
has_host_name() { [ "$(nsenter -t "${HOST_PIDS[$1]}" -u hostname)" = "$1" ]; }
is_listening() { run_on_host "$1" ss -Hltn "sport = :$2" | grep -q .; }
create_hosts() {  # HOST_COUNT
  local index
  HOST_COUNT=$1
  { echo "127.0.0.1 localhost"; echo "10.9.0.254 login"; seq "$1" | sed 's/.*/10.9.0.& n&/'; } >etc_hosts
  mount --bind etc_hosts /etc/hosts && mount -t tmpfs tmpfs /run || exit 2
  ip link add br0 up type bridge && ip address add 10.9.0.254/24 dev br0 || exit 2
  for index in $(seq "$1"); do
    unshare --net --uts --mount sh -c "hostname n$index; exec sleep infinity" & HOST_PIDS[n$index]=$!; disown
  done
  for index in $(seq "$1"); do
    wait_until has_host_name "n$index"
    ip link add "v$index" up master br0 type veth peer name eth0 netns "${HOST_PIDS[n$index]}" &&
      run_on_host "n$index" sh -c "ip link set lo up; ip link set eth0 up; ip address add 10.9.0.$index/24 dev eth0" || exit 2
  done
}
start_agents() {  # sets AGENT_OPTIONS
  local host
  [ -e agent_key ] || (umask 077; head -c 32 /dev/urandom >agent_key)
  AGENT_OPTIONS="--spawn agent --agent-port 7100 --key-file $WORK/agent_key"
  for host in "${!HOST_PIDS[@]}"; do run_on_host "$host" "$BANYAN" agent --port 7100 --key-file "$WORK/agent_key" & disown; done
  for host in "${!HOST_PIDS[@]}"; do wait_until is_listening "$host" 7100; done
}
are_nodes_idle() { [ "$(sinfo -hN -o %T 2>/dev/null | grep -cx idle)" = "$HOST_COUNT" ]; }
start_slurm() {  # [CONFIGURATION_LINE...]
  local index
  export SLURM_CONF=$WORK/slurm.conf; mkdir slurm_state
  printf '%s\n' ClusterName=test SlurmctldHost=login SlurmUser=root AuthType=auth/none CredType=cred/none \
    ProctrackType=proctrack/linuxproc SelectType=select/cons_tres SelectTypeParameters=CR_CPU MailProg=/bin/true \
    SlurmdParameters=config_overrides SchedulerParameters=bf_interval=1 ReturnToService=2 \
    "StateSaveLocation=$WORK/slurm_state" "SlurmctldPidFile=$WORK/slurmctld.pid" "SlurmdPidFile=$WORK/slurmd.%n.pid" \
    "SlurmdSpoolDir=$WORK/slurm_state/%n" "PartitionName=all Nodes=ALL Default=YES" \
    "NodeName=n[1-$HOST_COUNT] CPUs=4" "$@" >slurm.conf
  slurmctld -Di >slurmctld.log 2>&1 & disown
  for index in $(seq "$HOST_COUNT"); do run_on_host "n$index" slurmd -D -N "n$index" >"slurmd.n$index.log" 2>&1 & disown; done
  wait_until are_nodes_idle
}
