#pragma once

#include <map>
#include <optional>
#include <utility>

namespace banyan::messaging {

// FIFO for each key and round-robin between keys. A key without items takes no memory.
template <typename Key, typename Item>
class FairQueue {
 public:
  bool empty() const { return items_.empty(); }
  bool contains(Key key) const { return items_.contains(key); }
  void push_item(Key key, Item item) { items_.emplace(key, std::move(item)); }

  // The queue must not be empty.
  const Item& peek_next() const { return find_next()->second; }
  Item pop_next() {
    auto entry = items_.extract(find_next());
    last_key_ = entry.key();
    return std::move(entry.mapped());
  }

  // The oldest item of the smallest key that is at least `key`.
  std::optional<Item> pop_lower_bound(Key key) {
    const auto entry = items_.lower_bound(key);
    if (entry == items_.end()) return std::nullopt;
    return std::move(items_.extract(entry).mapped());
  }

  // The oldest item of `key`.
  std::optional<Item> pop_item(Key key) {
    const auto entry = items_.lower_bound(key);
    if (entry == items_.end() || entry->first != key) return std::nullopt;
    return std::move(items_.extract(entry).mapped());
  }

 private:
  auto find_next() const -> typename std::multimap<Key, Item>::const_iterator {
    const auto entry = items_.upper_bound(last_key_);
    return entry == items_.end() ? items_.begin() : entry;
  }

  std::multimap<Key, Item> items_;
  Key last_key_{};
};

}  // namespace banyan::messaging
