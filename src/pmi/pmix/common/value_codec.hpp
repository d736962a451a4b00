// Conversion between PMIx values and the bytes of an Entry.
//
//   a number, or an array's numbers   as in memory
//   string                            with its NUL; a null pointer is empty
//   byte object                       its bytes
//   process                           rank, namespace
//   data array                        an EntryList: one entry with the type, then the elements
//   any other type                    what PMIx_Data_pack makes of the value
#pragma once

#include <vector>

#include "pmi/pmix/common/info.hpp"
#include "pmi/pmix/rank_data.hpp"

namespace banyan::pmi {

// Both return nullopt if libpmix cannot pack a value.
std::optional<Entry> encode_value(std::string_view key, const pmix_value_t& value);
std::optional<Bytes> encode_info(InfoSpan info);

// After a success the caller destructs `value`, with PMIx_Value_destruct.
bool decode_value(const EntryView& entry, pmix_value_t& value);

// Owns decoded entries. It omits those that libpmix cannot unpack.
class InfoArray {
 public:
  InfoArray() = default;
  explicit InfoArray(std::span<const EntryView> entries);
  InfoArray(const InfoArray&) = delete;
  InfoArray& operator=(const InfoArray&) = delete;
  ~InfoArray();

  void add_entry(const EntryView& entry);
  std::span<pmix_info_t> get_info() { return info_; }

 private:
  std::vector<pmix_info_t> info_;
};

}  // namespace banyan::pmi
