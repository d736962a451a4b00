#!/bin/bash
# Two jobs of PBS or LSF share a host, and a device cgroup gives each a GPU of its own, numbered 0.
# Neither may wait for the other. CONTROL=1 omits the cgroups, so that both jobs see both GPUs.
. "$(dirname "$0")/../support/two_users.sh"
cc -shared -fPIC "$PROGRAMS/gpus/mock_nvml_in_cgroup.c" -o libnvidia-ml.so.1 || exit 2
export LD_LIBRARY_PATH=$WORK
echo localhost >nodes
run_in_job() {  # SCHEDULER GPU_DIGIT COMMAND
  local visible_gpus=$2 index=0 variables
  [ -z "$CONTROL" ] || { visible_gpus=01; index=$2; }
  case $1 in
    pbs) variables=(PBS_JOBID=10$2.server PBS_NODEFILE=$WORK/nodes CUDA_VISIBLE_DEVICES=GPU-$2abc) ;;
    lsf) variables=(LSB_JOBID=10$2 "LSB_MCPU_HOSTS=localhost 1" CUDA_VISIBLE_DEVICES=$index CUDA_VISIBLE_DEVICES_ORIG=$2) ;;
  esac
  env "${variables[@]}" MOCK_GPUS=$visible_gpus "$BANYAN" run --gpus-per-rank 1 --time-limit "$3" sh -c "$4"
}
status=0
for scheduler in pbs lsf; do
  run_in_job $scheduler 0 60 "touch started.$scheduler; until [ -e end.$scheduler ]; do sleep 0.1; done" &
  wait_until test -e started.$scheduler
  run_in_job $scheduler 1 12 true || { echo "$scheduler: the second job has status $?"; status=1; }
  touch end.$scheduler; wait
done
exit $status
