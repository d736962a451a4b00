#include "core/base/version.hpp"

namespace banyan {

std::string_view get_version() { return BANYAN_VERSION; }

}  // namespace banyan
