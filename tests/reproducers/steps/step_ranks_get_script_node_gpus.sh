#!/bin/bash
# Each host's login has its own GPU list and TMPDIR. A step's ranks on n2 get those of the script's node, n1.
# CONTROL=1 runs the same ranks without --reserve.
. "$(dirname "$0")/../support/site.sh"
create_hosts 2
for host in n1 n2; do
  mkdir "scratch.$host"
  start_agent "$host" "CUDA_VISIBLE_DEVICES=GPU-$host-a,GPU-$host-b" "TMPDIR=$WORK/scratch.$host"
done
[ "$CONTROL" = 1 ] || reserve=(--reserve 4 mpiexec.banyan)
timeout 60 "$BANYAN" run $AGENT --hosts n1,n2 --ppn 2 "${reserve[@]}" --gpus-per-rank 1 \
  sh -c 'echo "$(hostname) $CUDA_VISIBLE_DEVICES ${TMPDIR##*/}"' >output || exit 2
sort output | diff - <(printf '%s\n' "n1 GPU-n1-a scratch.n1" "n1 GPU-n1-b scratch.n1" "n2 GPU-n2-a scratch.n2" "n2 GPU-n2-b scratch.n2") || exit 1
