#!/bin/bash
# CPUs: 2
# An option on the command line must override another launcher's variable. CONTROL=1 leaves the variables out.
# Requires 2 cores.
. "$(dirname "$0")/../support/common.sh"
[ "$(nproc)" -ge 2 ] || exit 2
printf 'a\na\nb\nb\n' > host_file
failure_count=0
get_layout() {  # prints RANK:NODE_INDEX:CPU_COUNT for each rank
  env "$@" sh -c 'echo $BANYAN_RANK:$BANYAN_NODE_INDEX:$(nproc)' 2>&1 | sort -n | xargs
}
check_override() {  # VARIABLE REFERENCE_OPTIONS OPTION...
  local expected actual setting=$1 reference_options=$2; shift 2
  expected=$(get_layout "$BANYAN" run $reference_options "$@")
  if [ "$CONTROL" = 1 ]; then actual=$(get_layout "$BANYAN" run $reference_options "$@"); else actual=$(get_layout "$setting" "$BANYAN" run "$@"); fi
  echo "$setting with $*: got '$actual', expected '$expected'"
  [ "$actual" = "$expected" ] || failure_count=$((failure_count + 1))
}
check_override SLURM_HOSTFILE=host_file "--hostfile host_file" --spawn local --map-by node
check_override SLURM_HOSTFILE=host_file "--hostfile host_file" --spawn local --map-by ppr:3:node
check_override HYDRA_BINDING=core:1 "--bind-to core" -n 1 --map-by slot:PE=2
check_override OMPI_MCA_rmaps_base_mapping_policy=slot:PE=1 "" -n 1 --bind-to core:2
check_override OMPI_MCA_rmaps_base_mapping_policy=ppr:2:node "" --local-nodes 2 --ppn 1
[ "$failure_count" = 0 ] || exit 1
