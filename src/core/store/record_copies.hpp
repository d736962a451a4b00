// Fetched records for which the store has no space. They bypass it: the daemon holds them on its
// heap only until it has answered the gets that wait for them, and their owner stays stale.
#pragma once

#include <functional>
#include <vector>

#include "core/base/types.hpp"
#include "rank_abi/tombstones.hpp"
#include "wire/bytes.hpp"

namespace banyan {

class RecordCopies {
 public:
  RecordCopies() = default;
  // `records` is aligned to 8, and has adjacent records of any ranks.
  explicit RecordCopies(Bytes records) : runs_{std::move(records)} {}

  // If so, the store has all the fetched records.
  bool empty() const { return runs_.empty(); }
  void add_copies(const RecordCopies& other) {
    runs_.insert(runs_.end(), other.runs_.begin(), other.runs_.end());
  }
  // The latest put of `key` by `owner` among the copies. Returns nullptr if there is none.
  const store_layout::Record* find_record(Rank owner, std::string_view key) const;
  // The latest put among the copies and `store`. The result is valid as long as both are.
  StoredValue find_value(const StoreReader& store, Rank owner, std::string_view key) const {
    return select_later_put(store.find_value(owner, key), find_record(owner, key));
  }
  bool is_put_dropped(const StoreReader& store, Rank owner, std::string_view key) const {
    const auto find_owner_value = [&](std::string_view other_key) {
      return find_value(store, owner, other_key);
    };
    return banyan::is_put_dropped(find_owner_value(key), key, find_owner_value);
  }

 private:
  std::vector<Bytes> runs_;
};

using FetchCompletion = std::function<void(const RecordCopies& copies)>;

}  // namespace banyan
