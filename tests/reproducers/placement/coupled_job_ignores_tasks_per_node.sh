#!/bin/bash
# A script sets SLURM_NTASKS_PER_NODE=1 in a job of 4 nodes and 8 tasks. The 4 ranks of two programs fit that, so each node
# must get one. CONTROL=1 starts the 4 ranks as one program.
. "$(dirname "$0")/../support/hosts.sh"
create_hosts 4; start_slurm
programs="-n 1 hostname : -n 3 hostname"; [ "$CONTROL" = 1 ] && programs="-n 4 hostname"
salloc --quiet --nodes=4 --ntasks-per-node=2 env SLURM_NTASKS_PER_NODE=1 "$BANYAN" run $programs > output
echo "status $?; the ranks ran on '$(sort output | xargs)' (expected 'n1 n2 n3 n4')"
[ "$(sort output | xargs)" = "n1 n2 n3 n4" ] || exit 1
