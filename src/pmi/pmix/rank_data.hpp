// Lists of PMIx keys and values, and a rank's committed data in the store. The encoding is
// wire::pmi::EntryList, so it is the same for all releases of libpmix, and a daemon needs none.
//
//   program index   how many Open MPI programs of the rank have committed
//   generation      how many values kRankDataKey has had before
//   commit index    grows with each commit, so it tells which of two copies is newer; 0: no commit
//
// The store frees no replaced value, so a fence that follows a change of few entries puts only
// those, as the generation's next delta. Deltas are never replaced, so a reader that stops at the
// first absent one has the data of one commit, in whatever order they become visible.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "rank_abi/rank_types.hpp"
#include "wire/bytes.hpp"
#include "wire/pmi_generated.h"

namespace banyan::pmi {

// The owner in a get that names none, as PMIX_RANK_UNDEF.
inline constexpr Rank kAnyOwner = UINT32_MAX;
// The NUL keeps it apart from every key of banyan_put.
inline constexpr std::string_view kRankDataKey("pmix\0", 5);
// In a fence across jobs, of the entries that only the readers on the owner's node see.
inline constexpr std::string_view kLocalDataKey("pmix\0local", 10);
inline constexpr const char* kNodeRankKey = "pmix.nrank";  // PMIX_NODE_RANK
inline constexpr uint16_t kNodeRankType = 13;              // PMIX_UINT16

std::string make_delta_key(uint32_t generation, uint32_t delta_index);
// The store's key for the entries that a member has contributed to a group.
std::string make_group_data_key(uint64_t context_id);
// Whether `key` is one of those that Open MPI's transports put once in MPI_Init.
bool is_open_mpi_key(std::string_view key);
// Returns why the job ends if `rank` has committed `size_bytes`, or nullopt within the limit.
std::optional<std::string> check_commit_size(Rank rank, size_t size_bytes);

struct EntryView {
  std::string_view key;
  uint16_t type = 0;
  uint32_t flags = 0;
  std::string_view bytes;

  bool operator==(const EntryView&) const = default;
};

struct Entry {
  Entry() = default;
  explicit Entry(const EntryView& view)
      : key(view.key), type(view.type), flags(view.flags), bytes(view.bytes) {}
  EntryView get_view() const { return {key, type, flags, bytes}; }

  std::string key;
  uint16_t type = 0;
  uint32_t flags = 0;
  std::string bytes;
};

struct DataVersion {
  // Whether it is that of a commit, of a program from `min_program_index` on.
  bool has_commit(uint32_t min_program_index) const {
    return commit_index != 0 && program_index >= min_program_index;
  }

  uint32_t program_index = 0;
  uint32_t generation = 0;
  uint32_t commit_index = 0;
};

Bytes encode_entries(std::span<const EntryView> entries, const DataVersion& version = {});
Bytes encode_entries(std::span<const Entry> entries);

// A decoded list. An entry replaces an earlier one with the same key.
class EntryList {
 public:
  EntryList() = default;
  // Empty or malformed `data` gives no entries and no commit.
  explicit EntryList(Bytes data) : storage_(std::move(data)) { append_list(storage_.get_span()); }

  // `data` must outlive this list, which takes its version.
  void append_list(ByteSpan data);

  const std::vector<EntryView>& get_entries() const { return entries_; }
  const DataVersion& get_version() const { return version_; }
  // Returns nullptr if `key` is absent. An empty `key` matches any.
  const EntryView* find_entry(std::string_view key) const;

 private:
  Bytes storage_;
  std::vector<EntryView> entries_;
  DataVersion version_;
};

// Joins the value of kRankDataKey with its deltas, without a copy. `find_value` takes a key, and
// returns a ByteSpan, which is empty if the key is absent.
template <typename FindValue>
EntryList read_rank_data(const FindValue& find_value) {
  EntryList list;
  uint32_t delta_index = 0;
  for (ByteSpan data = find_value(kRankDataKey); !data.empty();) {
    list.append_list(data);
    data = find_value(make_delta_key(list.get_version().generation, delta_index++));
  }
  return list;
}

}  // namespace banyan::pmi
