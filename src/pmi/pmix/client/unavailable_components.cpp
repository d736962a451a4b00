// The audit module loads the client in place of Open MPI's components that the machine cannot use
// (pmi/pmix/audit/unusable_plugins.hpp). These definitions decline as those would, so a user's list
// of components has its usual effect.
#include <cstdint>

namespace banyan::pmi {

// NOLINTBEGIN(modernize-avoid-c-arrays): the layout of mca_base_component_2_1_0_t
struct Component {  // NOLINT(misc-use-internal-linkage): the exported variables have this type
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
// NOLINTEND(modernize-avoid-c-arrays)

}  // namespace banyan::pmi

extern "C" {
constinit banyan::pmi::Component mca_mtl_psm_component{.name = "psm"};
constinit banyan::pmi::Component mca_mtl_psm2_component{.name = "psm2"};
}
