#include "hwloc_helper/gpu_discovery.hpp"

#include <dlfcn.h>
#include <fcntl.h>
#include <glob.h>
#include <hwloc.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <iomanip>
#include <map>
#include <set>
#include <sstream>
#include <string>
#include <vector>

#include "hwloc_helper/topology.hpp"

namespace banyan {
namespace {

constexpr const char* kCudaVariable = "CUDA_VISIBLE_DEVICES";
constexpr const char* kRocmVariable = "ROCR_VISIBLE_DEVICES";

// The fields of gpu_discovery.hpp.
struct Gpu {
  const char* variable_name = nullptr;
  std::string uuid;
  hwloc_obj_t device = nullptr;  // may stay so
  std::string address;           // empty: that of `device`
  int default_index = -1;
  size_t tile_count = 1;
};

void print_gpu(hwloc_topology_t topology, const Gpu& gpu) {
  std::printf("%s %s %d %zu ", gpu.variable_name, gpu.uuid.empty() ? "-" : gpu.uuid.c_str(),
              gpu.default_index, gpu.tile_count);
  if (gpu.address.empty() && gpu.device != nullptr) {
    const auto& pci = gpu.device->attr->pcidev;
    std::printf("%x:%x:%x:%x", unsigned{pci.domain}, unsigned{pci.bus}, unsigned{pci.dev},
                unsigned{pci.func});
  } else {
    std::printf("%s", gpu.address.empty() ? "-" : gpu.address.c_str());
  }
  if (gpu.device != nullptr) {
    const hwloc_const_cpuset_t cpus = hwloc_get_non_io_ancestor_obj(topology, gpu.device)->cpuset;
    for (int cpu = hwloc_bitmap_first(cpus); cpu >= 0; cpu = hwloc_bitmap_next(cpus, cpu)) {
      std::printf(" %d", cpu);
    }
  }
  std::putchar('\n');
}

// NVML and CUDA return 0 for a success.
template <typename... Arguments>
bool call_function(void* library, const char* name, Arguments... arguments) {
  const auto function = reinterpret_cast<int (*)(Arguments...)>(::dlsym(library, name));
  return function != nullptr && function(arguments...) == 0;
}

std::string format_hexadecimal(uint64_t value, int digit_count) {
  std::ostringstream text;
  text << std::hex << std::setfill('0') << std::setw(digit_count) << value;
  return text.str();
}

// Only CUDA knows which of several models it takes for the fastest.
void set_cuda_indexes(std::vector<Gpu>& gpus) {
  // NOLINTBEGIN(concurrency-mt-unsafe): no other thread reads the environment
  ::unsetenv(kCudaVariable);
  ::unsetenv("CUDA_DEVICE_ORDER");
  // NOLINTEND(concurrency-mt-unsafe)
  void* library = ::dlopen("libcuda.so.1", RTLD_NOW);
  if (library == nullptr || !call_function(library, "cuInit", 0U)) return;
  int device = 0;
  std::array<unsigned char, 16> bytes{};
  for (int index = 0; call_function(library, "cuDeviceGet", &device, index) &&
                      call_function(library, "cuDeviceGetUuid", bytes.data(), device);
       ++index) {
    std::string digits = "GPU";
    for (const unsigned char byte : bytes) digits += format_hexadecimal(byte, 2);
    for (Gpu& gpu : gpus) {
      std::string uuid = gpu.uuid;
      std::erase(uuid, '-');
      if (uuid == digits) gpu.default_index = index;
    }
  }
}

// Unlike the PCI bus, NVIDIA's driver omits the GPUs that a cgroup or a container withholds.
void print_nvml_gpus(hwloc_topology_t topology) {
  struct PciInfo {  // nvmlPciInfo_t
    std::array<char, 16> legacy_bus_id;
    unsigned domain, bus, device, device_id, subsystem_id;
    std::array<char, 32> bus_id;
  };
  void* library = ::dlopen("libnvidia-ml.so.1", RTLD_NOW);
  unsigned count = 0;
  if (library == nullptr || !call_function(library, "nvmlInit_v2") ||
      !call_function(library, "nvmlDeviceGetCount_v2", &count)) {
    return;
  }
  std::vector<Gpu> gpus;
  std::set<unsigned> model_ids;
  for (unsigned index = 0; index < count; ++index) {
    void* handle = nullptr;
    std::array<char, 96> uuid{};
    if (!call_function(library, "nvmlDeviceGetHandleByIndex_v2", index, &handle) ||
        !call_function(library, "nvmlDeviceGetUUID", handle, uuid.data(), unsigned{uuid.size()})) {
      continue;
    }
    gpus.push_back({kCudaVariable, uuid.data()});
    if (PciInfo pci{}; call_function(library, "nvmlDeviceGetPciInfo_v3", handle, &pci)) {
      gpus.back().device = hwloc_get_pcidev_by_busid(topology, pci.domain, pci.bus, pci.device, 0);
      model_ids.insert(pci.device_id);
    }
  }
  // CUDA's initialization is slow, and it orders equal GPUs by their PCI addresses.
  if (model_ids.size() > 1) set_cuda_indexes(gpus);
  for (const Gpu& gpu : gpus) print_gpu(topology, gpu);
}

bool can_open_render_node(const std::string& name) {
  const int descriptor = ::open(("/dev/dri/" + name).c_str(), O_RDWR);
  return descriptor >= 0 && ::close(descriptor) == 0;
}

// ROCm numbers those nodes of the kernel's topology whose render node it can open. Each partition
// of a GPU is one.
void print_kfd_gpus(hwloc_topology_t topology) {
  for (unsigned node = 0;; ++node) {
    const std::string directory =
        "/sys/devices/virtual/kfd/kfd/topology/nodes/" + std::to_string(node);
    if (::access(directory.c_str(), F_OK) != 0) return;
    std::map<std::string, uint64_t> properties;
    std::ifstream file(directory + "/properties");
    for (std::string name; file >> name;) file >> properties[name];
    const std::string name = "renderD" + std::to_string(properties["drm_render_minor"]);
    if (properties["simd_count"] == 0 || !can_open_render_node(name)) continue;
    // The bus and the device; the other bits can have the partition.
    const uint64_t location = properties["location_id"];
    const uint64_t id = properties["unique_id"];
    print_gpu(topology, {.variable_name = kRocmVariable,
                         .uuid = id == 0 ? "" : "GPU-" + format_hexadecimal(id, 16),
                         .device = hwloc_get_pcidev_by_busid(topology, properties["domain"],
                                                             (location >> 8) & 0xff,
                                                             (location >> 3) & 0x1f, 0),
                         .address = name});
  }
}

// hwloc's vendor backends add these attributes to the OS devices of a GPU.
std::string find_attribute(hwloc_obj_t device, const char* name) {
  for (hwloc_obj_t child = device->io_first_child; child != nullptr; child = child->next_sibling) {
    if (const char* value = hwloc_obj_get_info_by_name(child, name)) return value;
  }
  return {};
}

// Level Zero numbers the GPUs whose render node it can open.
bool can_open_render_node(hwloc_obj_t device) {
  for (hwloc_obj_t child = device->io_first_child; child != nullptr; child = child->next_sibling) {
    const std::string name = child->name == nullptr ? "" : child->name;
    if (name.starts_with("renderD")) return can_open_render_node(name);
  }
  return false;
}

// A topology from hwloc's Level Zero backend has the count. Otherwise the kernel's driver, xe or
// i915, has a directory per tile.
size_t count_tiles(hwloc_obj_t device) {
  size_t count = std::strtoul(find_attribute(device, "LevelZeroSubdevices").c_str(), nullptr, 10);
  const auto& pci = device->attr->pcidev;
  const std::string pattern = "/sys/bus/pci/devices/" + format_hexadecimal(pci.domain, 4) + ':' +
                              format_hexadecimal(pci.bus, 2) + ':' +
                              format_hexadecimal(pci.dev, 2) + '.' +
                              format_hexadecimal(pci.func, 1) + "/{tile,drm/card*/gt/gt}[0-9]";
  // NOLINTNEXTLINE(concurrency-mt-unsafe): no other thread changes the environment or the locale
  if (glob_t paths{}; count == 0 && ::glob(pattern.c_str(), GLOB_BRACE, nullptr, &paths) == 0) {
    count = paths.gl_pathc;
    ::globfree(&paths);
  }
  return std::max<size_t>(count, 1);
}

void print_pci_gpu(hwloc_topology_t topology, hwloc_obj_t device, bool is_real) {
  constexpr unsigned kNvidiaVendor = 0x10de;
  constexpr unsigned kAmdVendor = 0x1002;
  constexpr unsigned kIntelVendor = 0x8086;
  constexpr unsigned kDisplayClass = 0x03;
  constexpr unsigned kAcceleratorClass = 0x12;
  const unsigned device_class = device->attr->pcidev.class_id >> 8;
  const unsigned vendor = device->attr->pcidev.vendor_id;
  if (device_class != kDisplayClass && device_class != kAcceleratorClass) return;
  if (is_real && (vendor != kIntelVendor || !can_open_render_node(device))) return;
  if (vendor == kNvidiaVendor) {
    print_gpu(topology, {kCudaVariable, find_attribute(device, "NVIDIAUUID"), device});
  } else if (vendor == kAmdVendor) {
    const std::string uuid = find_attribute(device, "AMDUUID");
    print_gpu(topology, {kRocmVariable, uuid.empty() ? "" : "GPU-" + uuid, device});
  } else if (vendor == kIntelVendor && device->attr->pcidev.bus != 0) {  // 0: integrated graphics
    print_gpu(
        topology,
        {.variable_name = "ZE_AFFINITY_MASK", .device = device, .tile_count = count_tiles(device)});
  }
}

}  // namespace

int print_gpus() {
  hwloc_topology_t topology = load_topology(HWLOC_TYPE_FILTER_KEEP_ALL);
  if (topology == nullptr) return EXIT_FAILURE;
  const bool is_real = ::secure_getenv("HWLOC_XMLFILE") == nullptr;
  if (is_real) {
    print_nvml_gpus(topology);
    print_kfd_gpus(topology);
  }
  for (hwloc_obj_t device = hwloc_get_next_pcidev(topology, nullptr); device != nullptr;
       device = hwloc_get_next_pcidev(topology, device)) {
    print_pci_gpu(topology, device, is_real);
  }
  exit_without_cleanup();
}

}  // namespace banyan
