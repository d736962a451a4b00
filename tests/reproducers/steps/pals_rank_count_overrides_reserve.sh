#!/bin/bash
# PALS_NRANKS replaces the command line's --reserve, so the steps silently have fewer ranks.
# CONTROL=1 omits the variable.
. "$(dirname "$0")/../support/site.sh"
create_hosts 0
[ "$CONTROL" = 1 ] || export PALS_NRANKS=4
timeout 60 "$BANYAN" run --local-nodes 2 --ppn 4 --members 2 --reserve 4 mpiexec.banyan printenv BANYAN_SIZE >sizes
status=$?; xargs <sizes
[ "$status" = 2 ] || [ "$(xargs <sizes)" = "4 4 4 4 4 4 4 4" ] || exit 1
