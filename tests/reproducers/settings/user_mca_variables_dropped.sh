#!/bin/bash
# Open MPI settings in the launcher's environment must reach the ranks. CONTROL=1 also names them with -x.
. "$(dirname "$0")/../support/common.sh"
export OMPI_MCA_ess_base_stream_buffering=2 OMPI_MCA_orte_base_help_aggregate=0
options=(); [ "$CONTROL" = 1 ] && options=(-x OMPI_MCA_ess_base_stream_buffering -x OMPI_MCA_orte_base_help_aggregate)
actual=$("$BANYAN" run -n 1 "${options[@]}" sh -c \
  'echo "${OMPI_MCA_ess_base_stream_buffering-unset} ${OMPI_MCA_orte_base_help_aggregate-unset}"') || exit 2
echo "ess_base_stream_buffering and orte_base_help_aggregate in the rank: $actual (expected 2 0)"
[ "$actual" = "2 0" ] || exit 1
