#include "pmi/pmix/committed_data.hpp"

namespace banyan::pmi {

void CommittedData::add_commit(const EntryList& commit, bool starts_open_mpi_program) {
  ++version_.commit_index;
  if (starts_open_mpi_program) ++version_.program_index;
  for (EntryView view : commit.get_entries()) {
    const auto scope = static_cast<Scope>(std::exchange(view.flags, 0));
    const auto entry = std::make_shared<const Entry>(view);
    // Returns whether that has changed `entries`.
    const auto insert_entry = [&](Entries& entries, size_t& size_bytes) {
      const auto old_entry = std::exchange(entries[entry->key], entry);
      size_bytes += entry->bytes.size();
      if (old_entry) {
        size_bytes -= old_entry->bytes.size();
      } else {
        size_bytes += entry->key.size() + kEncodingOverheadBytes;
      }
      return !old_entry || old_entry->get_view() != view;
    };
    has_only_global_entries_ &= scope == Scope::Global;
    if (scope != Scope::Remote) insert_entry(local_entries_, local_size_);
    if (scope != Scope::Local && insert_entry(remote_entries_, remote_size_)) {
      unstored_keys_.insert(entry->key);
    }
  }
}

std::vector<EntryView> CommittedData::list_entries(Scope scope) const {
  std::vector<EntryView> views;
  for (const auto& [key, entry] : scope == Scope::Local ? local_entries_ : remote_entries_) {
    views.push_back(entry->get_view());
  }
  return views;
}

Bytes CommittedData::encode_local_entry(const std::string& key) const {
  std::vector<EntryView> views;
  if (has_local_key(key)) views.push_back(local_entries_.at(key)->get_view());
  return encode_entries(views, version_);
}

Bytes CommittedData::encode_local_differences() const {
  if (has_only_global_entries_) return {};
  std::vector<EntryView> views;
  for (const auto& [key, entry] : local_entries_) {
    const auto remote_entry = remote_entries_.find(key);
    if (remote_entry == remote_entries_.end() || remote_entry->second != entry) {
      views.push_back(entry->get_view());
    }
  }
  return encode_entries(views, version_);
}

// A get reads a whole generation, so one ends before half of its bytes are obsolete.
void CommittedData::store_changes(
    const std::function<void(std::string_view, ByteSpan)>& put_value) {
  if (version_.commit_index == 0) return;
  const auto old_program_index = std::exchange(stored_program_index_, version_.program_index);
  const bool is_same_program = old_program_index == version_.program_index;
  if (is_same_program && unstored_keys_.empty()) return;

  std::vector<EntryView> changed_entries;
  for (const std::string& key : std::exchange(unstored_keys_, {})) {
    changed_entries.push_back(remote_entries_.at(key)->get_view());
  }
  if (is_same_program) {
    const Bytes delta = encode_entries(changed_entries, version_);
    generation_size_ += delta.size();
    if (delta.size() <= remote_size_ / 2 &&
        generation_size_ <= std::min(2 * remote_size_, kMaxValueSize)) {
      put_value(make_delta_key(version_.generation, delta_count_++), delta.get_span());
      return;
    }
  }
  if (old_program_index) ++version_.generation;
  const Bytes data = encode_data(Scope::Remote);
  delta_count_ = 0;
  generation_size_ = data.size();
  put_value(kRankDataKey, data.get_span());
}

}  // namespace banyan::pmi
