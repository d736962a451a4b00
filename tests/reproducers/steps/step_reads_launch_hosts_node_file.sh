#!/bin/bash
# In a PBS job with I_MPI_PERHOST set, a step fails on every host but the first, which alone has $PBS_NODEFILE.
# CONTROL=1 omits I_MPI_PERHOST.
. "$(dirname "$0")/../support/site.sh"
create_hosts 2; mkdir spool
for host in n1 n2; do run_on_host "$host" mount -t tmpfs tmpfs "$WORK/spool" || exit 2; start_agent "$host"; done
run_on_host n1 sh -c "printf '%s\n' n1 n1 n2 n2 >'$WORK/spool/nodes'"
export PBS_JOBID=1 PBS_NODEFILE=$WORK/spool/nodes
[ "$CONTROL" = 1 ] || export I_MPI_PERHOST=2
run_on_host n1 env --chdir="$WORK" timeout 60 "$BANYAN" run $AGENT --members 2 -n 4 true || exit 2
run_on_host n1 env --chdir="$WORK" timeout 60 "$BANYAN" run $AGENT --members 2 --reserve 2 mpiexec.banyan true || exit 1
