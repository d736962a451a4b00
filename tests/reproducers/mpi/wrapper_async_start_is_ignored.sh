#!/bin/bash
# --on-failure continue must keep the survivors if a wrapper selects the asynchronous start-up. CONTROL=1 also tells banyan.
. "$(dirname "$0")/../support/mpi.sh"
build_mpi_steps openmpi
variables=(OMPI_MCA_pmix_base_async_modex=1 OMPI_MCA_pmix_base_collect_data=0 OMPI_MCA_async_mpi_init=1)
[ "$CONTROL" = 1 ] && export "${variables[@]}"
"$BANYAN" run --time-limit 30 --on-failure continue --local-nodes 2 --ppn 2 env "${variables[@]}" \
  ./mpi_steps init barrier print:initialized sleep:1 1/kill sleep:1 finalize print:finished 2>&1 | tee output
[ "$(grep -c initialized output)" = 4 ] || exit 2
[ "$(grep -c finished output)" = 3 ]
