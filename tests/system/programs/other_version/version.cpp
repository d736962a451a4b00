// Makes banyan's commands those of another release.
#include "core/base/version.hpp"

namespace banyan {

std::string_view get_version() { return "99.0.0"; }

}  // namespace banyan
