#!/bin/bash
# An Open MPI job that a rank of a child job launches inherits OMPI_PARENT_PORT, and waits in MPI_Init for a
# parent that it does not have. CONTROL=1 launches it from the owner's rank.
. "$(dirname "$0")/../support/cross_job.sh"
build_mpi_program mpi_calls openmpi
start_tree --local-nodes 2 --ppn 4
cat >launch_forecast <<END
#!/bin/sh
"$BANYAN" run --tree "$TREE" -n 2 --time-limit 25 ./mpi_calls barrier
echo \$? >forecast_status
END
chmod +x launch_forecast
calls="spawn:1:1:disconnect:9,run:./launch_forecast disconnect:1"
[ "$CONTROL" = 1 ] && calls="spawn:1:1:disconnect:9 disconnect:1 run:./launch_forecast"
"$BANYAN" run --tree "$TREE" -n 1 --time-limit 90 ./mpi_calls $calls
[ -s forecast_status ] || fail_setup "the inner job was not launched"
echo "the inner job's exit status is $(cat forecast_status)"
[ "$(cat forecast_status)" = 0 ]
