// banyan-hwloc prints the hardware threads in its affinity mask, in topological order, one per
// line:
//
//   CPU_NUMBER CORE_INDEX L3_CACHE_INDEX NUMA_INDEX SOCKET_INDEX
//
// With --gpus it lists the GPUs. With other arguments, it exports the topology for MPI libraries:
// see pmi/topology_files.hpp.
//
// It is a separate executable because hwloc loads plugins, which the static `banyan` cannot.
#include <hwloc.h>
#include <hwloc/linux.h>

#include <cstdio>
#include <cstdlib>
#include <string_view>

#include "hwloc_helper/gpu_discovery.hpp"
#include "hwloc_helper/topology_export.hpp"

namespace {

// The logical index of the first object of `type` that contains `thread`.
unsigned find_index(hwloc_topology_t topology, hwloc_obj_t thread, hwloc_obj_type_t type,
                    unsigned default_index = 0) {
  const hwloc_obj* object =
      hwloc_get_next_obj_covering_cpuset_by_type(topology, thread->cpuset, type, nullptr);
  return object == nullptr ? default_index : object->logical_index;
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count == 2 && std::string_view(arguments[1]) == "--gpus") {
    return banyan::print_gpus();
  }
  if (argument_count == 2) return banyan::export_complete_topology(arguments[1]);
  if (argument_count >= 3) {
    return banyan::export_topology(arguments[1], arguments[2],
                                   {arguments + 3, arguments + argument_count});
  }
  hwloc_topology_t topology = nullptr;
  hwloc_bitmap_t affinity = hwloc_bitmap_alloc();
  // hwloc_get_cpubind would return all CPUs of a topology from HWLOC_XMLFILE or HWLOC_SYNTHETIC.
  if (hwloc_topology_init(&topology) != 0 || hwloc_topology_load(topology) != 0 ||
      hwloc_linux_get_tid_cpubind(topology, 0, affinity) != 0) {
    std::perror("cannot read the CPU topology");
    return EXIT_FAILURE;
  }
  hwloc_obj_t thread = nullptr;
  while ((thread = hwloc_get_next_obj_inside_cpuset_by_type(topology, affinity, HWLOC_OBJ_PU,
                                                            thread)) != nullptr) {
    std::printf("%u %u %u %u %u\n", thread->os_index,
                find_index(topology, thread, HWLOC_OBJ_CORE, thread->logical_index),
                find_index(topology, thread, HWLOC_OBJ_L3CACHE),
                find_index(topology, thread, HWLOC_OBJ_NUMANODE),
                find_index(topology, thread, HWLOC_OBJ_PACKAGE));
  }
  hwloc_bitmap_free(affinity);
  hwloc_topology_destroy(topology);
  return EXIT_SUCCESS;
}
