// Values of PublishedName.type. The daemon is built without the headers of PMIx.
#pragma once

#include <cstdint>

namespace banyan::pmi {

inline constexpr uint16_t kPmixStringType = 3;  // PMIX_STRING, whose value ends with a NUL

}  // namespace banyan::pmi
