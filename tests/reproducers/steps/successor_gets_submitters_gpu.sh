#!/bin/bash
# A rank with an exclusive GPU submits its successor. The successor's ranks get that rank's GPU on every host.
# CONTROL=1 submits it from a rank without a GPU.
. "$(dirname "$0")/../support/site.sh"
create_hosts 2
cc -shared -fPIC "$PROGRAMS/gpus/mock_nvml_of_host.c" -o libnvidia-ml.so.1 || exit 2
for host in n1 n2; do start_agent "$host" "LD_LIBRARY_PATH=$WORK"; done
"$BANYAN" start --tree gpu.tree $AGENT --hosts n1,n2 --ppn 2 || exit 2
printf '%s\n' '#!/bin/sh' 'echo "$(hostname) $CUDA_VISIBLE_DEVICES"' >train; chmod +x train
[ "$CONTROL" = 1 ] || gpu_option="--gpus-per-rank 1"
job_id=$(timeout 60 "$BANYAN" run --tree gpu.tree -n 1 $gpu_option sh -c \
  'banyan run --tree gpu.tree --detach --after $BANYAN_JOB_ID --ppn 1 --gpus-per-rank 1 --output next.log ./train') || exit 2
timeout 60 "$BANYAN" wait --tree gpu.tree "$job_id" || exit 1
cat next.log
[ "$(grep -c '^\(n.\) GPU-\1-.$' next.log)" = 2 ] || exit 1
