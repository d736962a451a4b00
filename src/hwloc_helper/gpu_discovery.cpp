#include "hwloc_helper/gpu_discovery.hpp"

#include <dlfcn.h>
#include <fcntl.h>
#include <hwloc.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <cstdlib>
#include <string>

#include "hwloc_helper/topology.hpp"

namespace banyan {
namespace {

constexpr const char* kCudaVariable = "CUDA_VISIBLE_DEVICES";

// `device` may be nullptr.
void print_gpu(hwloc_topology_t topology, const char* variable_name, const std::string& uuid,
               hwloc_obj_t device) {
  std::printf("%s %s", variable_name, uuid.empty() ? "-" : uuid.c_str());
  if (device == nullptr) {
    std::printf(" -");
  } else {
    const auto& pci = device->attr->pcidev;
    std::printf(" %x:%x:%x.%x", unsigned{pci.domain}, unsigned{pci.bus}, unsigned{pci.dev},
                unsigned{pci.func});
    const hwloc_const_cpuset_t cpus = hwloc_get_non_io_ancestor_obj(topology, device)->cpuset;
    for (int cpu = hwloc_bitmap_first(cpus); cpu >= 0; cpu = hwloc_bitmap_next(cpus, cpu)) {
      std::printf(" %d", cpu);
    }
  }
  std::putchar('\n');
}

template <typename... Arguments>
bool call_nvml(void* library, const char* name, Arguments... arguments) {
  const auto function = reinterpret_cast<int (*)(Arguments...)>(::dlsym(library, name));
  return function != nullptr && function(arguments...) == 0;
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
  if (library == nullptr || !call_nvml(library, "nvmlInit_v2") ||
      !call_nvml(library, "nvmlDeviceGetCount_v2", &count)) {
    return;
  }
  for (unsigned index = 0; index < count; ++index) {
    void* handle = nullptr;
    std::array<char, 96> uuid{};
    if (!call_nvml(library, "nvmlDeviceGetHandleByIndex_v2", index, &handle) ||
        !call_nvml(library, "nvmlDeviceGetUUID", handle, uuid.data(), unsigned{uuid.size()})) {
      continue;
    }
    PciInfo pci{};
    print_gpu(topology, kCudaVariable, uuid.data(),
              call_nvml(library, "nvmlDeviceGetPciInfo_v3", handle, &pci)
                  ? hwloc_get_pcidev_by_busid(topology, pci.domain, pci.bus, pci.device, 0)
                  : nullptr);
  }
}

// hwloc's vendor backends add these attributes to the OS devices of a GPU.
std::string find_attribute(hwloc_obj_t device, const char* name) {
  for (hwloc_obj_t child = device->io_first_child; child != nullptr; child = child->next_sibling) {
    if (const char* value = hwloc_obj_get_info_by_name(child, name)) return value;
  }
  return {};
}

// ROCm and Level Zero number the GPUs whose render node they can open.
bool can_open_render_node(hwloc_obj_t device) {
  for (hwloc_obj_t child = device->io_first_child; child != nullptr; child = child->next_sibling) {
    const std::string name = child->name == nullptr ? "" : child->name;
    if (!name.starts_with("renderD")) continue;
    const int descriptor = ::open(("/dev/dri/" + name).c_str(), O_RDWR);
    return descriptor >= 0 && ::close(descriptor) == 0;
  }
  return false;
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
  if (is_real && (vendor == kNvidiaVendor || !can_open_render_node(device))) return;
  if (vendor == kNvidiaVendor) {
    print_gpu(topology, kCudaVariable, find_attribute(device, "NVIDIAUUID"), device);
  } else if (vendor == kAmdVendor) {
    const std::string uuid = find_attribute(device, "AMDUUID");
    print_gpu(topology, "ROCR_VISIBLE_DEVICES", uuid.empty() ? "" : "GPU-" + uuid, device);
  } else if (vendor == kIntelVendor && device->attr->pcidev.bus != 0) {  // 0: integrated graphics
    print_gpu(topology, "ZE_AFFINITY_MASK", "", device);
  }
}

}  // namespace

int print_gpus() {
  hwloc_topology_t topology = load_topology(HWLOC_TYPE_FILTER_KEEP_ALL);
  if (topology == nullptr) return EXIT_FAILURE;
  const bool is_real = ::secure_getenv("HWLOC_XMLFILE") == nullptr;
  if (is_real) print_nvml_gpus(topology);
  for (hwloc_obj_t device = hwloc_get_next_pcidev(topology, nullptr); device != nullptr;
       device = hwloc_get_next_pcidev(topology, device)) {
    print_pci_gpu(topology, device, is_real);
  }
  exit_without_cleanup();
}

}  // namespace banyan
