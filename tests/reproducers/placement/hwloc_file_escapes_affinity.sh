#!/bin/bash
# CPUs: 2
# With HWLOC_XMLFILE set to this machine's own topology, a bound rank must stay in the launcher's affinity mask.
# CONTROL=1 leaves the variable out. Requires 2 cores and lstopo-no-graphics.
. "$(dirname "$0")/../support/common.sh"
[ "$(nproc)" -ge 2 ] || exit 2
lstopo-no-graphics --restrict binding --no-io topology.xml || exit 2
last_cpu=$(sed -n 's/^Cpus_allowed_list:.*[^0-9]//p' /proc/self/status)
[ "$CONTROL" = 1 ] || export HWLOC_XMLFILE=$WORK/topology.xml
actual=$(taskset -c "$last_cpu" "$BANYAN" run -n 1 --bind-to hwthread sed -n 's/^Cpus_allowed_list:\s*//p' /proc/self/status) || exit 2
echo "the launcher may use CPU $last_cpu; the rank is bound to CPU $actual"
[ "$actual" = "$last_cpu" ] || exit 1
