#!/bin/bash
# A resident tree refuses a job that needs more GPUs than it has, but the previous run's output file is emptied.
# CONTROL=1 asks for too many slots instead.
. "$(dirname "$0")/../support/site.sh"
create_hosts 0; export CUDA_VISIBLE_DEVICES=0,1
"$BANYAN" start --tree gpu.tree --ppn 4 || exit 2
"$BANYAN" run --tree gpu.tree -n 2 --gpus-per-rank 1 --output log echo result && [ -s log ] || exit 2
if [ "$CONTROL" = 1 ]; then size="--ppn 5"; else size="-n 4 --gpus-per-rank 1"; fi
timeout 60 "$BANYAN" run --tree gpu.tree $size --output log echo rerun
[ $? = 125 ] || exit 2
grep result log || exit 1
