#include "core/store/record_copies.hpp"

namespace banyan {

using store_layout::Record;

const Record* RecordCopies::find_record(Rank owner, std::string_view key) const {
  const Record* latest_record = nullptr;
  for (const Bytes& run : runs_) {
    for (size_t offset = 0; offset + sizeof(Record) <= run.size();) {
      const Record& record = store_layout::get_record(run.data(), offset);
      if (record.get_size() > run.size() - offset) break;
      offset += record.get_size();
      if (record.rank == owner && record.get_key() == key &&
          (latest_record == nullptr || record.put_index > latest_record->put_index)) {
        latest_record = &record;
      }
    }
  }
  return latest_record;
}

}  // namespace banyan
