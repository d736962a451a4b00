#pragma once

#include <list>
#include <map>
#include <optional>
#include <utility>

namespace banyan::messaging {

// FIFO for each key and round-robin between keys. A key without items takes no memory.
template <typename Key, typename Item>
class FairQueue {
 public:
  bool empty() const { return queues_.empty(); }
  bool contains(Key key) const { return queues_.contains(key); }
  void push_item(Key key, Item item) {
    const auto entry = queues_.lower_bound(key);
    if (entry != queues_.end() && entry->first == key) {
      entry->second.later_items.push_back(std::move(item));
    } else {
      queues_.emplace_hint(entry, key, KeyQueue{std::move(item)});
    }
  }

  // These two return nullptr if `key` has no item.
  Item* find_oldest(Key key) {
    const auto entry = queues_.find(key);
    return entry == queues_.end() ? nullptr : &entry->second.oldest_item;
  }
  Item* find_newest(Key key) {
    const auto entry = queues_.find(key);
    if (entry == queues_.end()) return nullptr;
    KeyQueue& queue = entry->second;
    return queue.later_items.empty() ? &queue.oldest_item : &queue.later_items.back();
  }

  // In these three the queue must not be empty.
  // The smallest key that is at least `key`, or else the smallest key.
  Key find_cyclic_key(Key key) const {
    const auto entry = queues_.lower_bound(key);
    return (entry == queues_.end() ? queues_.begin() : entry)->first;
  }
  const Item& peek_next() { return find_next()->second.oldest_item; }
  Item pop_next() {
    const auto entry = find_next();
    last_key_ = entry->first;
    return pop_oldest(entry);
  }

  // The oldest item of the smallest key that is at least `key`.
  std::optional<Item> pop_lower_bound(Key key) {
    const auto entry = queues_.lower_bound(key);
    if (entry == queues_.end()) return std::nullopt;
    return pop_oldest(entry);
  }

  // The oldest item of `key`.
  std::optional<Item> pop_item(Key key) {
    const auto entry = queues_.find(key);
    if (entry == queues_.end()) return std::nullopt;
    return pop_oldest(entry);
  }

 private:
  // A key with one item takes one allocation.
  struct KeyQueue {
    Item oldest_item;
    std::list<Item> later_items;
  };
  using Entry = typename std::map<Key, KeyQueue>::iterator;

  Entry find_next() {
    const auto entry = queues_.upper_bound(last_key_);
    return entry == queues_.end() ? queues_.begin() : entry;
  }

  Item pop_oldest(Entry entry) {
    KeyQueue& queue = entry->second;
    if (queue.later_items.empty()) return std::move(queues_.extract(entry).mapped().oldest_item);
    Item item = std::exchange(queue.oldest_item, std::move(queue.later_items.front()));
    queue.later_items.pop_front();
    return item;
  }

  std::map<Key, KeyQueue> queues_;
  Key last_key_{};
};

}  // namespace banyan::messaging
