#include "pmi/pmix/client/plugin_hooks.hpp"

#include <dlfcn.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdint>
#include <cstring>
#include <utility>

#include "pmi/pmix/client/import_redirection.hpp"
#include "pmi/pmix/client/installation.hpp"
#include "pmi/pmix/preload/loaded_library.hpp"

namespace banyan::pmi {

// NOLINTBEGIN(misc-use-internal-linkage): the exported variables have these types
// The layout of mca_base_component_2_1_0_t.
struct OpenMpiComponent {
  int mca_version[3] = {2, 1, 0};
  char project_name[16] = "ompi";
  int project_version[3] = {};
  char framework_name[32] = "mtl";
  int framework_version[3] = {2, 0, 0};
  char name[64] = {};
  int version[3] = {};
  int (*open_component)() = [] { return -16; };  // OPAL_ERR_NOT_AVAILABLE
  void* close_query_and_register_functions[3] = {};
  int32_t flags = 0;
  char reserved[28] = {};
};

// Each function of hwloc_xml_callbacks takes at most six integers or pointers, and returns an int
// or nothing.
using XmlCallback = int (*)(long, long, long, long, long, long);
using XmlCallbacks = std::array<XmlCallback, 7>;

// The layouts of hwloc_xml_component and hwloc_component.
struct HwlocXmlComponent {
  const XmlCallbacks* builtin_callbacks = nullptr;
  const XmlCallbacks* libxml_callbacks = nullptr;
};

struct HwlocComponent {
  unsigned abi_version = 7;
  int (*initialize_component)(unsigned long flags) = nullptr;
  void (*finalize_component)(unsigned long flags) = nullptr;
  int type = 1;  // HWLOC_COMPONENT_TYPE_XML
  unsigned long flags = 0;
  const HwlocXmlComponent* data = nullptr;
};
// NOLINTEND(misc-use-internal-linkage)

namespace {

const char* xml_plugin_path = nullptr;  // written under hwloc's lock, before it has the proxy

// Returns nullptr if hwloc would not have used the plugin.
const XmlCallbacks* load_xml_plugin() {
  void* plugin = ::dlopen(xml_plugin_path, RTLD_NOW);
  const auto* component = static_cast<const HwlocComponent*>(
      plugin == nullptr ? nullptr : ::dlsym(plugin, "hwloc_xml_libxml_component"));
  if (component == nullptr || component->abi_version != HwlocComponent().abi_version ||
      (component->initialize_component != nullptr && component->initialize_component(0) < 0)) {
    return nullptr;
  }
  return component->data->libxml_callbacks;
}

const XmlCallbacks* get_xml_callbacks() {
  static const XmlCallbacks* const callbacks = load_xml_plugin();
  return callbacks;
}

template <size_t kIndex>
int forward_xml_call(long first, long second, long third, long fourth, long fifth, long sixth) {
  if (const XmlCallbacks* callbacks = get_xml_callbacks()) {
    return (*callbacks)[kIndex](first, second, third, fourth, fifth, sixth);
  }
  errno = ENOSYS;  // hwloc then uses its own parser
  return -1;
}

constexpr XmlCallbacks kProxyCallbacks{
    forward_xml_call<0>, forward_xml_call<1>, forward_xml_call<2>, forward_xml_call<3>,
    forward_xml_call<4>, forward_xml_call<5>, forward_xml_call<6>};
constexpr HwlocXmlComponent kProxyComponent{.libxml_callbacks = &kProxyCallbacks};

bool has_file(const char* path) { return ::access(path, F_OK) == 0; }

bool has_file_name(const char* path, std::string_view name) {
  const char* separator = path == nullptr ? nullptr : std::strrchr(path, '/');
  return separator != nullptr && separator + 1 == name;
}

void* open_mpi_component(const char* path, int flags) {
  if ((has_file_name(path, "mca_mtl_psm.so") && !has_file("/dev/ipath")) ||
      (has_file_name(path, "mca_mtl_psm2.so") && !has_file("/dev/hfi1_0") &&
       !has_file("/sys/bus/pci/drivers/hfi1"))) {
    return open_client_library();
  }
  return ::dlopen(path, flags);
}

void* open_hwloc_plugin(const char* path, int flags) {
  if (has_file_name(path, "hwloc_gl.so") && !has_file("/proc/driver/nvidia")) return nullptr;
  if (has_file_name(path, "hwloc_xml_libxml.so")) {
    if (xml_plugin_path == nullptr) xml_plugin_path = ::strdup(path);
    if (xml_plugin_path != nullptr) return open_client_library();
  }
  return ::dlopen(path, flags);
}

// Releases 2.3 and later of hwloc 2 have the proxy's ABI.
bool has_proxy_abi(const dl_phdr_info& hwloc) {
  auto* const get_version = reinterpret_cast<unsigned (*)()>(
      preload::LoadedLibrary(hwloc).find_function("hwloc_get_api_version"));
  return get_version != nullptr && get_version() >= 0x20300 && get_version() < 0x30000;
}

}  // namespace

void skip_unusable_plugins() {
  if (const auto library = find_loaded_library("libopen-pal.so")) {
    redirect_import(*library, "dlopen", reinterpret_cast<void*>(&open_mpi_component));
  }
  if (const auto library = find_loaded_library("libhwloc.so"); library && has_proxy_abi(*library)) {
    redirect_import(*library, "dlopen", reinterpret_cast<void*>(&open_hwloc_plugin));
  }
}

}  // namespace banyan::pmi

extern "C" {
constinit banyan::pmi::OpenMpiComponent mca_mtl_psm_component{.name = "psm"};
constinit banyan::pmi::OpenMpiComponent mca_mtl_psm2_component{.name = "psm2"};
constinit banyan::pmi::HwlocComponent hwloc_xml_libxml_component{.data =
                                                                     &banyan::pmi::kProxyComponent};
}
