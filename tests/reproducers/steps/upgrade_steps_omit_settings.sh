#!/bin/bash
# Variables that 0.3.0 ignored now change or refuse a launch, and the changelog names none of them.
# The result without the variable stands for that of 0.3.0. CONTROL=1 sets a variable that both releases ignore. Needs 2 CPUs.
CHANGELOG=$(realpath "$(dirname "$0")/../../../CHANGELOG.md") || exit 2
. "$(dirname "$0")/../support/site.sh"
[ "$(nproc)" -ge 2 ] || exit 2
create_hosts 0
settings="I_MPI_PIN=1 MPICH_RANK_REORDER_METHOD=0 MPICH_RANK_REORDER_METHOD=3 I_MPI_PIN_ORDER=scatter I_MPI_OFFLOAD_DEVICES=0 OMPI_MCA_opal_set_max_sys_limits=1"
[ "$CONTROL" = 1 ] && settings=HYDRA_DEBUG=1
run_with_setting() {  # [SETTING]
  env "$@" "$BANYAN" run -n 2 nproc 2>&1
  env "$@" "$BANYAN" run --local-nodes 2 --ppn 2 -l printenv BANYAN_NODE_INDEX 2>/dev/null | sort
}
status=0
for setting in $settings; do
  name=${setting%=*}
  [ "$(run_with_setting)" = "$(run_with_setting "$setting")" ] && continue
  grep -qw -- "${name#OMPI_MCA_}" "$CHANGELOG" || { echo "$setting changes the result"; status=1; }
done
exit $status
