// Plugins that every rank of Open MPI would load, although its machine lacks their devices.
#pragma once

#include "pmi/pmix/audit/runtime.hpp"

namespace banyan::pmi::audit {

inline bool has_file(const char* path) {
  return call_system(SYS_faccessat, long{AT_FDCWD}, path) == 0;
}

// The constructors of these components' libraries sleep 100 ms each, on CPU 0. Without the devices
// the components then decline.
inline bool is_unusable_component(const char* file_name) {
  if (is_equal(file_name, "mca_mtl_psm.so")) return !has_file("/dev/ipath");
  return is_equal(file_name, "mca_mtl_psm2.so") && !has_file("/dev/hfi1_0") &&
         !has_file("/sys/bus/pci/drivers/hfi1");
}

// hwloc loads its plugins even to adopt a shared topology, and these two load X11 and ICU. The
// first finds only displays of NVIDIA's driver. Without the second hwloc uses its own XML parser.
inline bool is_unneeded_hwloc_plugin(const char* file_name) {
  if (is_equal(file_name, "hwloc_gl.so")) return !has_file("/proc/driver/nvidia");
  return is_equal(file_name, "hwloc_xml_libxml.so") && find_variable("HWLOC_LIBXML") == nullptr &&
         find_variable("HWLOC_XMLFILE=") == nullptr;
}

}  // namespace banyan::pmi::audit
