#!/bin/bash
# Known issue: see docs/known-issues.md.
# In a job with `--cpus-per-task=2`, the script runs `srun.banyan --export=PATH`, and the rank reads
# SLURM_CPUS_PER_TASK. Expected: the value 2, because srun always passes its SLURM_* variables. CONTROL=1 uses
# --export=ALL.
# Exit status 1: the fault exists; 0: it is gone; 2: the setup failed.
[ -x "$BANYAN_PREFIX/bin/banyan" ] || { echo "BANYAN_PREFIX is not an install prefix"; exit 2; }
if [ -z "$IS_ISOLATED" ]; then  # Requires root. The PID namespace ends all processes at exit.
  unshare --net --pid --mount --uts --fork --mount-proc true || exit 2
  IS_ISOLATED=1 exec unshare --net --pid --mount --uts --fork --mount-proc --kill-child bash "$0" </dev/null
fi
export BIN=$(cd "$BANYAN_PREFIX/bin" && pwd); PATH=$PATH:/usr/sbin:/sbin
WORK=$(mktemp -d) && cd "$WORK" && ip link set lo up && mount -t tmpfs tmpfs /dev/shm || exit 2
trap 'cd /; rm -rf "$WORK"' EXIT
wait_until() { for _ in $(seq 300); do "$@" && return; sleep 0.1; done; echo "timeout: $*"; exit 2; }
# A private Slurm with nodes n1 and n2, each with 4 CPUs and 4 character devices as GPUs.
hostname login; printf '%s\n' '127.0.0.1 localhost' '10.9.0.254 login' '10.9.0.1 n1' '10.9.0.2 n2' >hosts
mount --bind hosts /etc/hosts && mount -t tmpfs tmpfs /run && mkdir state || exit 2
ip link add br0 up type bridge && ip address add 10.9.0.254/24 dev br0 || exit 2
printf 'Name=gpu File=/dev/%s\n' null zero full random >gres.conf; export SLURM_CONF=$WORK/slurm.conf
printf '%s\n' ClusterName=test SlurmctldHost=login SlurmUser=root AuthType=auth/none CredType=cred/none MailProg=/bin/true \
  ProctrackType=proctrack/linuxproc SelectType=select/cons_tres SelectTypeParameters=CR_CPU GresTypes=gpu ReturnToService=2 \
  SlurmdParameters=config_overrides SchedulerParameters=bf_interval=1 "StateSaveLocation=$WORK/state" \
  "SlurmctldPidFile=$WORK/controller.pid" "SlurmdPidFile=$WORK/%n.pid" "SlurmdSpoolDir=$WORK/state/%n" \
  'NodeName=n[1-2] CPUs=4 Gres=gpu:4' 'PartitionName=all Nodes=ALL Default=YES' >slurm.conf
slurmctld -Di >controller.log 2>&1 & disown
for index in 1 2; do
  unshare --net --uts sh -c "hostname n$index; touch n$index.ready; until ip link set eth0 up; do sleep 0.1; done
    ip link set lo up; ip address add 10.9.0.$index/24 dev eth0; exec slurmd -D -N n$index" >"n$index.log" 2>&1 & disown
  wait_until test -e "n$index.ready"; ip link add "v$index" up master br0 type veth peer name eth0 netns $! || exit 2
done
are_nodes_idle() { [ "$(sinfo -hN -o %T 2>/dev/null | grep -cx idle)" = 2 ]; }; wait_until are_nodes_idle
# Runs job.sh with these sbatch options. Its output is in job.log and its status in job.status.
run_job() {
  sbatch --quiet --output=job.log "$@" --wrap 'bash job.sh; echo $? >job.status' || exit 2
  wait_until test -s job.status; cat job.log; job_status=$(cat job.status)
}

cat >job.sh <<END
"$BIN/srun.banyan" --export=$([ "$CONTROL" = 1 ] && echo ALL || echo PATH) /bin/sh -c 'echo \${SLURM_CPUS_PER_TASK-unset}' >count
END
run_job -N1 -n1 --cpus-per-task=2; cat count
[ "$job_status" = 0 ] || exit 2
[ "$(cat count)" = 2 ]
