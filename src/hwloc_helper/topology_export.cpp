#include "hwloc_helper/topology_export.hpp"

#include <fcntl.h>
#include <hwloc.h>
#include <hwloc/shmem.h>
#include <unistd.h>

#include <array>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <utility>

#include "hwloc_helper/topology.hpp"

namespace banyan {
namespace {

// Prints the logical indexes of the objects that have one of the CPUs, as PMIX_LOCALITY_STRING.
void print_locality(hwloc_topology_t topology, const char* cpu_list) {
  constexpr std::array<std::pair<hwloc_obj_type_t, const char*>, 7> kLevels{
      {{HWLOC_OBJ_PACKAGE, "SK"},
       {HWLOC_OBJ_L3CACHE, "L3"},
       {HWLOC_OBJ_L2CACHE, "L2"},
       {HWLOC_OBJ_L1CACHE, "L1"},
       {HWLOC_OBJ_CORE, "CR"},
       {HWLOC_OBJ_PU, "HT"},
       {HWLOC_OBJ_NUMANODE, "NM"}}};
  hwloc_bitmap_t cpus = hwloc_bitmap_alloc();
  hwloc_bitmap_t indexes = hwloc_bitmap_alloc();
  hwloc_bitmap_list_sscanf(cpus, cpu_list);
  const char* separator = "";
  for (const auto& [type, label] : kLevels) {
    hwloc_bitmap_zero(indexes);
    hwloc_obj_t object = nullptr;
    while ((object = hwloc_get_next_obj_covering_cpuset_by_type(topology, cpus, type, object)) !=
           nullptr) {
      hwloc_bitmap_set(indexes, object->logical_index);
    }
    char* text = nullptr;
    if (hwloc_bitmap_list_asprintf(&text, indexes) > 0) {
      std::printf("%s%s%s", std::exchange(separator, ":"), label, text);
    }
    std::free(text);
  }
  std::putchar('\n');
  hwloc_bitmap_free(indexes);
  hwloc_bitmap_free(cpus);
}

// Returns the size of the file, or 0 after a failure.
size_t write_shared_topology(hwloc_topology_t topology, const char* path, uintptr_t address) {
  size_t size = 0;
  const int descriptor = ::open(path, O_RDWR | O_CREAT | O_EXCL, S_IRUSR | S_IWUSR);
  if (descriptor < 0) return 0;
  // The allocation fails on a full file system, where a write to the mapping would raise SIGBUS.
  // NOLINTBEGIN(performance-no-int-to-ptr)
  if (hwloc_shmem_topology_get_length(topology, &size, 0) != 0 ||
      ::posix_fallocate(descriptor, 0, static_cast<off_t>(size)) != 0 ||
      hwloc_shmem_topology_write(topology, descriptor, 0, reinterpret_cast<void*>(address), size,
                                 0) != 0) {
    size = 0;
  }
  // NOLINTEND(performance-no-int-to-ptr)
  ::close(descriptor);
  return size;
}

// hwloc_topology_export_xml can succeed with a truncated file, which a reader fails to load.
bool write_xml_topology(hwloc_topology_t topology, const char* path) {
  char* text = nullptr;
  int size = 0;  // with the NUL
  if (hwloc_topology_export_xmlbuffer(topology, &text, &size, 0) != 0) return false;
  const int descriptor = ::open(path, O_WRONLY | O_CREAT | O_TRUNC, S_IRUSR | S_IWUSR);
  const bool is_written = ::write(descriptor, text, size - 1) == size - 1;
  if (!is_written) ::unlink(path);
  ::close(descriptor);
  hwloc_free_xmlbuffer(topology, text);
  return is_written;
}

}  // namespace

int export_complete_topology(const char* xml_path) {
  hwloc_topology_t topology = load_topology(HWLOC_TYPE_FILTER_KEEP_ALL);
  if (topology == nullptr) return EXIT_FAILURE;
  if (write_xml_topology(topology, xml_path)) std::fputs(xml_path, stdout);
  exit_without_cleanup();
}

int export_topology(const char* shared_path, const char* xml_path, std::span<char*> cpu_lists) {
  // MPI libraries choose network devices by their distance.
  hwloc_topology_t topology = load_topology(HWLOC_TYPE_FILTER_KEEP_IMPORTANT);
  if (topology == nullptr) return EXIT_FAILURE;
  // Every reader must map the file at one address. A quarter of the stack's address is far from
  // the executable, the heap and the libraries. A reader that has it in use reads the XML.
  constexpr uintptr_t kAlignment = uintptr_t{1} << 30;
  const uintptr_t address =
      reinterpret_cast<uintptr_t>(__builtin_frame_address(0)) / 4 / kAlignment * kAlignment;
  write_xml_topology(topology, xml_path);
  std::printf("%zu %zu\n", address, write_shared_topology(topology, shared_path, address));
  for (const char* cpu_list : cpu_lists) print_locality(topology, cpu_list);
  exit_without_cleanup();
}

}  // namespace banyan
