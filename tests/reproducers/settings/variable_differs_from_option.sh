#!/bin/bash
# CPUs: 2
# Another launcher's variable must act as its option. CONTROL=1 gives the option instead of the variable.
# Requires 2 cores.
. "$(dirname "$0")/../support/common.sh"
[ "$(nproc)" -ge 2 ] || exit 2
printf 'a\nb\nc\nd\n' > host_file
printf '#!/bin/sh\necho $BANYAN_RANK:$BANYAN_NODE_INDEX:$(nproc)\n' > rank; chmod +x rank
failure_count=0
get_layout() { env "$@" 2> /dev/null | sort -n | cut -d: -f"$FIELDS" | xargs; }
check_variable() {  # VARIABLE EQUIVALENT_OPTION ARGUMENT...
  local expected actual setting=$1 option=$2 launcher=("$BANYAN" run --spawn local --hostfile host_file); shift 2
  expected=$(get_layout "${launcher[@]}" $option "$@"); [ -n "$expected" ] || exit 2
  if [ "$CONTROL" = 1 ]; then actual=$(get_layout "${launcher[@]}" $option "$@"); else actual=$(get_layout "$setting" "${launcher[@]}" "$@"); fi
  echo "$setting with $*: got '$actual', but $option gives '$expected'"
  [ "$actual" = "$expected" ] || failure_count=$((failure_count + 1))
}
FIELDS=1,2  # RANK:NODE_INDEX
check_variable SLURM_DISTRIBUTION=cyclic "--distribution cyclic" --nodes 2 -n 4 ./rank : --nodes 2 -n 4 ./rank
check_variable OMPI_MCA_rmaps_base_mapping_policy=node "--map-by node" --host a:2,b:2 -n 4 ./rank : --host c -n 1 ./rank
check_variable I_MPI_PERHOST=2 "--ppn 2" --map-by socket ./rank
FIELDS=1,3  # RANK:CPU_COUNT
check_variable OMPI_MCA_rmaps_base_cpus_per_proc=2 "--cpus-per-rank 2" -n 1 --map-by core ./rank
[ "$failure_count" = 0 ] || exit 1
