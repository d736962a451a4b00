#!/bin/bash
# One launch sees only GPU 1, as in a device cgroup or a container with the host's network. Another
# sees GPUs 0 and 1. They must not both get GPU 1. CONTROL=1 lets the first see both and name GPU 1.
. "$(dirname "$0")/../support/two_users.sh"
cc -shared -fPIC "$PROGRAMS/gpus/mock_nvml_in_cgroup.c" -o libnvidia-ml.so.1 || exit 2
export LD_LIBRARY_PATH=$WORK
first_variables=MOCK_GPUS=1
[ -z "$CONTROL" ] || first_variables="MOCK_GPUS=01 CUDA_VISIBLE_DEVICES=GPU-1abc"
env $first_variables "$BANYAN" run -n 1 --gpus-per-rank 1 sh -c 'echo $CUDA_VISIBLE_DEVICES >first; sleep 60' &
wait_until test -s first
second=$(MOCK_GPUS=01 "$BANYAN" run -n 1 --gpus-per-rank 1 --time-limit 20 sh -c 'echo $CUDA_VISIBLE_DEVICES')
echo "the first launch holds $(cat first), and the second gets $second"
[ "$(cat first)" = GPU-1abc ] || exit 2
[ "$second" = GPU-0abc ] || exit 1
