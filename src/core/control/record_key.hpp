#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace banyan {

// The key of a RecordStore record that has a random id. With the id's own bytes, the log compresses
// it against the record's copy, and a prefix of up to 7 characters needs no allocation.
inline std::string make_record_key(std::string_view prefix, uint64_t id) {
  return std::string(prefix).append(reinterpret_cast<const char*>(&id), sizeof id);
}

}  // namespace banyan
