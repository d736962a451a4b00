// Loads the topology file argv[1] with the program's own hwloc after MPI_Init. Exits with 3 if
// hwloc rejects the file.
#include <hwloc.h>
#include <mpi.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  hwloc_topology_t topology;
  hwloc_topology_init(&topology);
  const int is_loaded =
      hwloc_topology_set_xml(topology, argv[1]) == 0 && hwloc_topology_load(topology) == 0;
  hwloc_topology_destroy(topology);
  MPI_Finalize();
  return is_loaded ? 0 : 3;
}
