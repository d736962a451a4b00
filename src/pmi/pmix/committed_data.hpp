// What the PMIx programs of one local rank have committed. Ranks of this node see the keys of the
// local and global scopes, and those of other nodes the keys of the remote and global scopes.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>

#include "pmi/pmix/rank_data.hpp"

namespace banyan::pmi {

class CommittedData {
 public:
  using Scope = wire::pmi::EntryScope;

  // The flags of each entry are its Scope.
  void add_commit(const EntryList& commit, bool starts_open_mpi_program);
  const DataVersion& get_version() const { return version_; }
  // Bounds the size of each result of encode_data.
  size_t get_max_encoded_size() const { return std::max(local_size_, remote_size_); }
  // The entries that readers of `scope`, which is not Global, can see.
  std::vector<EntryView> list_entries(Scope scope) const;
  Bytes encode_data(Scope scope) const { return encode_entries(list_entries(scope), version_); }
  // Only the entry of `key`, if the readers of this node see one.
  Bytes encode_local_entry(const std::string& key) const;
  // The entries that only the readers of this node see. Empty if all commits were global.
  Bytes encode_local_differences() const;
  bool has_local_key(const std::string& key) const { return local_entries_.contains(key); }
  // Calls `put_value` with a key and a value if the store lacks a commit (rank_data.hpp).
  void store_changes(const std::function<void(std::string_view, ByteSpan)>& put_value);

 private:
  static constexpr size_t kEncodingOverheadBytes = 64;  // of a list, and of each entry
  using Entries = std::map<std::string, std::shared_ptr<const Entry>>;

  Entries local_entries_;
  Entries remote_entries_;
  size_t local_size_ = kEncodingOverheadBytes;
  size_t remote_size_ = kEncodingOverheadBytes;
  DataVersion version_;
  bool has_only_global_entries_ = true;  // in all commits
  std::set<std::string> unstored_keys_;
  std::optional<uint32_t> stored_program_index_;
  uint32_t delta_count_ = 0;
  size_t generation_size_ = 0;  // with its deltas
};

}  // namespace banyan::pmi
