# Sourced first. Adds banyan in PATH, a home directory, agents and GPUs to hosts.sh.
. "$(dirname "${BASH_SOURCE[0]}")/hosts.sh"
PATH=$PREFIX/bin:$PATH; export HOME=$WORK; unset TMPDIR

start_slurm_with_gpus() {  # every node has 4 GPUs, which are device files without a driver
  local index
  for index in 0 1 2 3; do mknod "/run/nvidia$index" c 195 "$index" || exit 2; done
  echo "Name=gpu File=/run/nvidia[0-3]" > gres.conf
  NODE_RESOURCES="Gres=gpu:4" start_slurm GresTypes=gpu
}

start_agent() {  # HOST [NAME=VALUE...]; sets AGENT to the launcher's options
  local host=$1; shift
  [ -e agent_key ] || (umask 077; head -c 32 /dev/urandom > agent_key)
  AGENT="--agent-port 7100 --key-file $WORK/agent_key"
  run_on_host "$host" env "$@" "$BANYAN" agent --port 7100 --key-file "$WORK/agent_key" & disown
  wait_until is_listening "$host" 7100
}
