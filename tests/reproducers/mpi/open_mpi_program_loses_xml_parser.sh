#!/bin/bash
# After Open MPI's MPI_Init, the program's own hwloc must have its xml_libxml plugin, without which it rejects an XML
# file with CRLF line ends. CONTROL=1 sets HWLOC_LIBXML=1.
. "$(dirname "$0")/../support/mpi.sh"
mpicc.openmpi "$PROGRAMS/mpi/load_xml_topology.c" -lhwloc -o load_xml_topology || exit 2
lstopo-no-graphics --of xml - | sed 's/$/\r/' >topology.xml
"$BANYAN" run -n 1 --time-limit 60 --pmix-client system ./load_xml_topology topology.xml
case $? in
  0) ;;
  3) exit 77 ;; # the plugin is not installed
  *) exit 2 ;;
esac
[ "$CONTROL" = 1 ] && export HWLOC_LIBXML=1
"$BANYAN" run -n 1 --time-limit 60 ./load_xml_topology topology.xml
case $? in
  0) exit 0 ;;
  3) exit 1 ;;
  *) exit 2 ;;
esac
