#include "pmi/pmix/helper/data_exchange.hpp"

#include <fmt/format.h>

#include "pmi/pmix/helper/packed_entries.hpp"
#include "wire/pmi_generated.h"

namespace banyan::pmi {
namespace {

void complete_get(const DataExchange::Get& get, const RankDataView& data) {
  get.completion(data.get_entries().empty() ? PMIX_ERR_NOT_FOUND : PMIX_SUCCESS,
                 data.get_entries());
}

std::string encode_entries(std::span<const PackedEntry> entries, uint32_t program_index,
                           uint32_t generation) {
  std::string bytes;
  std::vector<uint32_t> offsets;
  for (const PackedEntry& entry : entries) {
    offsets.push_back(bytes.size());
    bytes += entry.bytes;
  }
  return encode_rank_data(bytes, std::move(offsets), program_index, generation);
}

}  // namespace

DataExchange::DataExchange(DaemonChannel& channel, int store_descriptor, std::string job_name,
                           JobMap map, NodeIndex node)
    : channel_(channel), job_name_(std::move(job_name)), map_(std::move(map)) {
  if (!store_.open_file(store_descriptor, UINT32_MAX)) {
    throw std::system_error(errno, std::generic_category(), "cannot map the store");
  }
  for (const Rank rank : map_.get_ranks(node).to_vector()) {
    local_ranks_.try_emplace(rank, this, rank);
  }
}

void DataExchange::start_fence(Fence fence) {
  const Rank rank = fence.rank;
  store_rank_data(rank, [this, fence = std::move(fence)] { enter_fence(fence); });
}

void DataExchange::enter_fence(const Fence& fence) {
  wire::pmi::EnterFenceT request{.participants = fence.participants.to_wire(),
                                 .rank = fence.rank,
                                 .timeout_s = fence.timeout_s,
                                 .is_open_mpi = fence.is_open_mpi,
                                 .tag = fence.tag};
  request.request_id = channel_.add_request(
      [this, completion = fence.completion](const auto& response, const Bytes&) {
        if (response.has_timed_out) {
          completion(PMIX_ERR_TIMEOUT);
          return;
        }
        has_completed_fence_ = true;
        completion(response.has_succeeded ? PMIX_SUCCESS : PMIX_ERR_PROC_TERM_WO_SYNC);
      });
  channel_.send_frame(make_frame(request));
}

void DataExchange::put_value(Rank rank, std::string key, std::string_view value) {
  if (value.size() > kMaxValueSize) {
    channel_.send_frame(make_frame(wire::pmi::EndJobT{
        .reason = fmt::format("rank {} committed {} bytes of PMIx data, but the limit is {} MiB",
                              rank, value.size(), kMaxValueSize >> 20)}));
    return;
  }
  channel_.send_frame(make_frame(wire::pmi::PutValueT{.rank = rank, .key = std::move(key)},
                                 Bytes(nullptr, as_byte_span(value))));
}

void DataExchange::store_rank_data(Rank rank, std::function<void()> on_stored) {
  LocalRank& local = local_ranks_.at(rank);
  const auto on_data = [](pmix_status_t /*status*/, char* data, size_t size, void* argument) {
    LocalRank& local = *static_cast<LocalRank*>(argument);
    local.is_requested = false;
    local.exchange->put_rank_data(local, {data, size});  // empty if all its keys are local
  };
  if (!std::exchange(local.is_requested, true)) {
    const pmix_proc_t process = make_process_name(job_name_, rank);
    check_status(PMIx_server_dmodex_request(&process, on_data, &local),
                 "PMIx_server_dmodex_request");
  }
  run_after_pending_calls(std::move(on_stored));
}

// The library handles the commit directly after this task, so earlier requests for the rank's data
// keep the old index.
void DataExchange::set_program_index(Rank rank, uint32_t program_index) {
  run_after_pending_calls([this, rank, program_index] {
    local_ranks_.at(rank).program_index = program_index;
    store_rank_data(rank, [] {});
  });
}

// A get returns a whole generation, so one ends before half of its bytes are obsolete.
void DataExchange::put_rank_data(LocalRank& local, std::string_view packed_entries) {
  const std::vector<PackedEntry> entries = split_entries(packed_entries);
  const std::set<std::string> old_entries = std::exchange(local.stored_entries, {});
  std::vector<PackedEntry> new_entries;
  for (const PackedEntry& entry : entries) {
    local.stored_entries.insert(entry.bytes);
    if (!old_entries.contains(entry.bytes)) new_entries.push_back(entry);
  }
  const auto old_program_index = std::exchange(local.stored_program_index, local.program_index);
  const bool is_same_program = old_program_index == local.program_index;
  if (is_same_program && new_entries.empty()) return;

  const uint32_t next_generation = old_program_index ? local.generation + 1 : 0;
  const std::string data = encode_entries(entries, local.program_index, next_generation);
  const std::string delta = encode_entries(new_entries, local.program_index, local.generation);
  local.generation_size += delta.size();
  if (is_same_program && delta.size() <= data.size() / 2 &&
      local.generation_size <= std::min<size_t>(2 * data.size(), kMaxValueSize)) {
    put_value(local.rank, make_delta_key(local.generation, local.delta_count++), delta);
    return;
  }
  local.generation = next_generation;
  local.delta_count = 0;
  local.generation_size = data.size();
  put_value(local.rank, std::string(kRankDataKey), data);
}

void DataExchange::fetch_ranks(Rank reader, const IndexSet& owners,
                               std::function<void()> on_fetched) {
  const uint64_t request_id =
      channel_.add_request([on_fetched = std::move(on_fetched)](const auto& /*response*/,
                                                                const Bytes&) { on_fetched(); });
  channel_.send_frame(make_frame(wire::pmi::FetchRanksT{
      .request_id = request_id, .reader = reader, .owners = owners.to_wire()}));
}

ByteSpan DataExchange::find_value(Rank owner, std::string_view key) {
  const StoredValue value = store_.find_value(owner, key);
  if (value.required_mapping_size != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot map the store");
  }
  return {value.data, value.size};
}

StoredRankData DataExchange::read_fenced_data(Rank owner) {
  return read_rank_data([&](std::string_view key) { return find_value(owner, key); });
}

void DataExchange::read_entries(const Get& get, const std::string& store_key) {
  if (store_.get_reader().is_stale(get.owner)) {
    fetch_ranks(get.reader, IndexSet::from_indexes({get.owner}),
                [this, get, store_key] { read_entries(get, store_key); });
    return;
  }
  const ByteSpan entries = find_value(get.owner, store_key);
  if (entries.empty()) {
    start_get(get);
  } else {
    get.completion(PMIX_SUCCESS, as_string_view(entries));
  }
}

void DataExchange::start_get(const Get& get) {
  if (store_.get_reader().is_stale(get.owner)) {
    fetch_ranks(get.reader, IndexSet::from_indexes({get.owner}), [this, get] { start_get(get); });
    return;
  }
  const StoredRankData fenced = read_fenced_data(get.owner);
  const RankDataView view(fenced.data.get_span(), get.min_program_index);
  if (get.needs_latest_data || (!get.is_immediate && !view.has_packed_key(get.packed_key))) {
    start_direct_get(get, fenced.version);
  } else {
    complete_get(get, view);
  }
}

void DataExchange::request_rank_data(const Get& get, DaemonChannel::Completion completion) {
  // After a fence, a rank that never commits must not block its reader until the job ends.
  wire::pmi::GetRankDataT request{.owner = get.owner,
                                  .packed_key = get.packed_key,
                                  .timeout_s = get.timeout_s,
                                  .waits_for_commit = !has_completed_fence_ || get.is_in_mpi_start,
                                  .needs_latest_data = get.needs_latest_data,
                                  .min_program_index = get.min_program_index};
  request.request_id = channel_.add_request(std::move(completion));
  channel_.send_frame(make_frame(request));
}

void DataExchange::start_direct_get(const Get& get, const uint8_t* fenced_data) {
  request_rank_data(get, [this, get, fenced_data](const auto& response, const Bytes& data) {
    const bool is_stale = store_.get_reader().is_stale(get.owner);
    const StoredRankData fenced = read_fenced_data(get.owner);
    if (is_stale || fenced.version != fenced_data) {
      // `data` may be older than what a fence has brought meanwhile, and the client also uses
      // it for the gets that it has started since.
      start_get(get);
      return;
    }
    const ByteSpan latest_data = select_latest_data(get.owner, fenced, data.get_span());
    if (!response.has_succeeded) {
      get.completion(PMIX_ERR_TIMEOUT, {});
    } else {
      complete_get(get, RankDataView(latest_data, get.min_program_index));
    }
  });
}

// `direct_data` is empty if the owner is dead.
ByteSpan DataExchange::select_latest_data(Rank owner, const StoredRankData& fenced,
                                          ByteSpan direct_data) {
  const ByteSpan fenced_data = fenced.data.get_span();
  if (direct_data.empty()) {
    const auto entry = direct_data_.find(owner);
    const bool is_newer =
        entry != direct_data_.end() && entry->second.fenced_data == fenced.version;
    return is_newer ? as_byte_span(entry->second.data) : fenced_data;
  }
  if (fenced_data.empty() || as_string_view(direct_data) == as_string_view(fenced_data)) {
    direct_data_.erase(owner);
  } else {
    direct_data_[owner] = {fenced.version, std::string(as_string_view(direct_data))};
  }
  return direct_data;
}

void DataExchange::find_owner(
    Rank reader, const std::string& packed_key, Rank first_rank,
    const std::function<void(Rank owner, std::string_view entries)>& on_found) {
  constexpr Rank kFetchRankCount = 256;
  for (Rank owner = first_rank; owner < map_.get_rank_count(); ++owner) {
    if (store_.get_reader().is_stale(owner)) {
      const IndexRange owners{owner, std::min(owner + kFetchRankCount, map_.get_rank_count())};
      fetch_ranks(reader, IndexSet(owners),
                  [=, this] { find_owner(reader, packed_key, owner, on_found); });
      return;
    }
    const StoredRankData fenced = read_fenced_data(owner);
    if (const RankDataView data(fenced.data.get_span()); data.has_packed_key(packed_key)) {
      on_found(owner, data.get_entries());
      return;
    }
  }
  on_found(0, {});
}

}  // namespace banyan::pmi
