// The values that a program has put or stored, which its own gets find first.
#pragma once

#include <map>
#include <tuple>

#include "pmi/pmix/common/value_codec.hpp"

namespace banyan::pmi {

class PrivateValues {
 public:
  void store_entry(const pmix_proc_t& owner, const Entry& entry) {
    entries_[{owner.rank, entry.key, owner.nspace}] = entry;
  }
  // Returns nullptr if there is none.
  const Entry* find_entry(const pmix_proc_t& owner, std::string_view key) const {
    const auto entry = entries_.find(std::tuple(owner.rank, key, std::string_view(owner.nspace)));
    return entry == entries_.end() ? nullptr : &entry->second;
  }

  // The flags of `entry` are its scope.
  void add_uncommitted_entry(Entry entry) {
    std::pair identity(entry.key, entry.flags);
    if (const auto index = uncommitted_indexes_.extract(identity)) {
      uncommitted_entries_.erase(index.mapped());
    }
    uncommitted_indexes_[std::move(identity)] = ++put_count_;
    uncommitted_entries_[put_count_] = std::move(entry);
  }
  // The latest put of each key and scope, in the order of the puts.
  std::vector<Entry> take_uncommitted_entries() {
    std::vector<Entry> entries;
    entries.reserve(uncommitted_entries_.size());
    for (auto& [index, entry] : uncommitted_entries_) entries.push_back(std::move(entry));
    uncommitted_entries_.clear();
    uncommitted_indexes_.clear();
    return entries;
  }

  // For PMIX_GET_POINTER_VALUES: one decoded copy of each distinct value, until PMIx_Finalize.
  std::unique_ptr<InfoArray>& get_retained_value(const EntryView& entry) {
    return retained_values_[{entry.type, std::string(entry.bytes)}];
  }

 private:
  std::map<std::tuple<Rank, std::string, std::string>, Entry, std::less<>> entries_;
  std::map<uint64_t, Entry> uncommitted_entries_;  // by the index of the put
  std::map<std::pair<std::string, uint32_t>, uint64_t> uncommitted_indexes_;
  uint64_t put_count_ = 0;
  std::map<std::pair<uint16_t, std::string>, std::unique_ptr<InfoArray>> retained_values_;
};

}  // namespace banyan::pmi
