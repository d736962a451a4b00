#!/bin/bash
# Each component's --ntasks and --distribution must apply to its program, as under srun.
# CONTROL=1 submits the first component alone, as an ordinary job.
. "$(dirname "$0")/../support/hosts.sh"
create_hosts 4; start_slurm
printf '#!/bin/sh\necho $SLURM_PROCID:$SLURMD_NODENAME\n' > rank; chmod +x rank
failure_count=0
compare_layouts() {  # COMPONENT_OPTIONS
  local options="$1 : $1" programs="./rank : ./rank" expected actual
  [ "$CONTROL" = 1 ] && options=$1 programs=./rank
  printf '#!/bin/sh\nsrun %s > expected\n%s run %s > actual\ntouch finished\n' "$programs" "$BANYAN" "$programs" > script
  rm -f finished; sbatch --quiet $options script || exit 2
  wait_until test -e finished
  expected=$(sort -n expected | xargs); actual=$(sort -n actual | xargs); [ -n "$expected" ] || exit 2
  printf 'sbatch %s\n  srun:   %s\n  banyan: %s\n' "$options" "$expected" "$actual"
  [ "$actual" = "$expected" ] || failure_count=$((failure_count + 1))
}
compare_layouts "--nodes=2 --ntasks=3 --ntasks-per-node=2"
compare_layouts "--nodes=2 --ntasks-per-node=2 --distribution=cyclic"
[ "$failure_count" = 0 ] || exit 1
