#!/bin/bash
# A resident tree in a Slurm allocation, with a running and a queued job. Its root pauses for 1.1 s (FAULT=crash: is
# killed), and both jobs must succeed. It is a race, so this repeats for 100 s. CONTROL=1 has no fault.
# The Slurm cluster is private, in a new network namespace.
if [ -z "$STAGE" ]; then
  unshare --map-root-user --net true || exit 2
  STAGE=network exec unshare --map-root-user --net --pid --fork --mount-proc --kill-child "$0"
elif [ "$STAGE" = network ]; then
  ip link set lo up && ip link add cluster type veth && ip address add 192.0.2.1/24 dev cluster && ip link set cluster up || exit 2
  STAGE=cluster unshare --map-user=daemon --map-group=daemon "$0"; exit
fi
source "$(dirname "$0")/../support/common.sh"
export SLURM_CONF=$WORK/slurm.conf BANYAN
cat >slurm.conf <<END
ClusterName=test
SlurmctldHost=localhost(192.0.2.1)
SlurmUser=daemon
SlurmdUser=daemon
AuthType=auth/none
CredType=cred/none
ProctrackType=proctrack/linuxproc
SlurmdParameters=config_overrides
SlurmctldDebug=debug2
SlurmdDebug=debug
MailProg=/bin/true
StateSaveLocation=$WORK
SlurmctldPidFile=$WORK/slurmctld.pid
SlurmdPidFile=$WORK/%n.pid
SlurmdSpoolDir=$WORK/%n
NodeName=nid[01-03] NodeHostname=localhost NodeAddr=192.0.2.1 Port=[7001-7003] CPUs=4
PartitionName=all Nodes=ALL Default=YES
END
/usr/sbin/slurmctld -Di >slurmctld.log 2>&1 &
for node in nid01 nid02 nid03; do /usr/sbin/slurmd -D -N $node >$node.log 2>&1 & done
timeout 30 sh -c 'until [ "$(sinfo --Node --noheader --format=%T 2>/dev/null | grep -cx idle)" = 3 ]; do sleep 0.3; done' || exit 2
cat >workflow <<'END'
for round in $(seq 150); do
  "$BANYAN" start --tree a.tree || exit
  running_job=$("$BANYAN" run --tree a.tree --detach --output none -n 3 sleep 1.7) || exit
  queued_job=$("$BANYAN" run --tree a.tree --detach --no-wait --output none -n 3 true 2>/dev/null) || exit
  root_pid=$("$BANYAN" status --tree a.tree | sed -n '1s/.*(pid \([0-9]*\))/\1/p'); sleep 0.25
  if [ -n "$CONTROL" ]; then :
  elif [ "$FAULT" = crash ]; then kill -KILL "$root_pid"
  else kill -STOP "$root_pid"; sleep 1.1; kill -CONT "$root_pid"; fi
  timeout 60 "$BANYAN" wait --tree a.tree "$running_job" "$queued_job"; wait_status=$?
  "$BANYAN" stop --tree a.tree
  [ $wait_status = 0 ] && [ $SECONDS -lt 100 ] || break
done
echo $round $wait_status >result
END
salloc --quiet --nodes=3 --ntasks-per-node=1 bash workflow; read -r round wait_status <result || exit 2
"$BANYAN" log --tree a.tree | tail -4 | cut -c12-150; grep -i 'signal 9\|CANCEL_JOB_STEP\|step_kill' slurmctld.log nid01.log | tail -3
echo "tree $round: wait for the running and the queued job gave $wait_status"
[ "$wait_status" = 0 ] || exit 1
