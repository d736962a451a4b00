#include "client/private_records.hpp"

#include <cstdlib>
#include <cstring>

namespace banyan::client {

using store_layout::Record;

PrivateRecords::Entry PrivateRecords::find_entry(Rank owner, std::string_view key) const {
  const auto entry = entries_.find({owner, {key.begin(), key.end()}});
  return entry == entries_.end() ? Entry() : entry->second;
}

bool PrivateRecords::update_entry(Rank owner, std::string_view key, ByteSpan record,
                                  uint64_t stale_epoch) {
  Entry& entry = entries_[{owner, {key.begin(), key.end()}}];
  if (!record.empty() &&
      (entry.record == nullptr ||
       store_layout::get_record(record.data(), 0).put_index > entry.record->put_index)) {
    void* copy = std::malloc(record.size());
    if (copy == nullptr) return false;
    allocations_.push_back(copy);
    entry.record = static_cast<const Record*>(std::memcpy(copy, record.data(), record.size()));
  }
  entry.stale_epoch = stale_epoch;
  return true;
}

}  // namespace banyan::client
