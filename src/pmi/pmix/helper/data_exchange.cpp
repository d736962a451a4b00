#include "pmi/pmix/helper/data_exchange.hpp"

#include <fmt/format.h>

#include "pmi/pmix/rank_data.hpp"
#include "wire/pmi_generated.h"

namespace banyan::pmi {
namespace {

std::string get_part_key(std::string_view key, size_t part_index) {
  return fmt::format("{}/{}", key, part_index);
}

}  // namespace

DataExchange::DataExchange(DaemonChannel& channel, int store_descriptor, std::string job_name,
                           JobMap map, NodeIndex node)
    : channel_(channel),
      job_name_(std::move(job_name)),
      map_(std::move(map)),
      node_(node),
      local_rank_set_(map_.get_ranks(node)) {
  if (!store_.open_file(store_descriptor, UINT32_MAX)) {
    throw std::system_error(errno, std::generic_category(), "cannot map the store");
  }
  for (const Rank rank : local_rank_set_.to_vector()) {
    local_ranks_.try_emplace(rank, this, rank);
  }
}

void DataExchange::start_fence(const IndexSet& participants, FenceCompletion completion) {
  ++fence_counts_[participants];
  for (const Rank rank : (local_rank_set_ & participants).to_vector()) store_rank_data(rank);
  run_after_pending_calls([this, participants, completion = std::move(completion)] {
    enter_fence(participants, completion);
  });
}

void DataExchange::enter_fence(const IndexSet& participants, FenceCompletion completion) {
  const uint64_t request_id = channel_.add_request(
      [this, completion = std::move(completion)](bool has_succeeded, const Bytes&) {
        has_completed_fence_ = true;
        completion(has_succeeded ? PMIX_SUCCESS : PMIX_ERR_PROC_TERM_WO_SYNC);
      });
  channel_.send_frame(make_frame(
      wire::pmi::EnterFenceT{.request_id = request_id, .participants = participants.to_wire()}));
}

void DataExchange::start_allgather(const IndexSet& participants, std::string_view contribution,
                                   std::function<void(const Gathered&)> on_gathered) {
  // Equal on all nodes, and unique to this fence.
  const std::string key =
      fmt::format("{}{}.{}", kRankDataKey, store_layout::hash_key(participants.to_string()),
                  fence_counts_[participants]);
  const Rank own_leader = find_leader(participants, node_);
  for (size_t index = 0; index * kMaxValueSize < contribution.size(); ++index) {
    const std::string_view part = contribution.substr(index * kMaxValueSize, kMaxValueSize);
    channel_.send_frame(
        make_frame(wire::pmi::PutValueT{.rank = own_leader, .key = get_part_key(key, index)},
                   Bytes(nullptr, as_byte_span(part))));
  }
  std::vector<Rank> leaders;
  IndexSet leader_set;
  for (const NodeIndex node : map_.get_nodes(participants).to_vector()) {
    leader_set.insert(leaders.emplace_back(find_leader(participants, node)));
  }
  const auto read_contributions = [this, key, leaders, on_gathered] {
    Gathered gathered{.fence_hash = store_layout::hash_key(key)};
    for (const Rank leader : leaders) {
      gathered.contributions.push_back(read_contribution(leader, key));
    }
    on_gathered(gathered);
  };
  start_fence(participants, [=, this, on_gathered = std::move(on_gathered)](pmix_status_t status) {
    if (status == PMIX_SUCCESS) {
      fetch_ranks(own_leader, leader_set, read_contributions);
    } else {
      on_gathered({.status = status});
    }
  });
}

void DataExchange::store_rank_data(Rank rank) {
  LocalRank& local = local_ranks_.at(rank);
  if (local.is_requested.exchange(true)) return;
  const auto on_data = [](pmix_status_t /*status*/, char* data, size_t size, void* argument) {
    LocalRank& local = *static_cast<LocalRank*>(argument);
    local.is_requested = false;
    local.exchange->put_rank_data(local, {data, size});  // empty if all its keys are local
  };
  const pmix_proc_t process = make_process_name(job_name_, rank);
  check_status(PMIx_server_dmodex_request(&process, on_data, &local), "PMIx_server_dmodex_request");
}

void DataExchange::put_rank_data(LocalRank& local, std::string_view data) {
  if (local.stored_data == data) return;
  if (data.size() > kMaxValueSize) {
    channel_.send_frame(make_frame(wire::pmi::EndJobT{
        .reason = fmt::format("rank {} committed {} bytes of PMIx data, but the limit is {} MiB",
                              local.rank, data.size(), kMaxValueSize >> 20)}));
    return;
  }
  local.stored_data = data;
  channel_.send_frame(
      make_frame(wire::pmi::PutValueT{.rank = local.rank, .key = std::string(kRankDataKey)},
                 Bytes(nullptr, as_byte_span(data))));
}

void DataExchange::fetch_ranks(Rank reader, const IndexSet& owners,
                               std::function<void()> on_fetched) {
  const uint64_t request_id = channel_.add_request(
      [on_fetched = std::move(on_fetched)](bool, const Bytes&) { on_fetched(); });
  channel_.send_frame(make_frame(wire::pmi::FetchRanksT{
      .request_id = request_id, .reader = reader, .owners = owners.to_wire()}));
}

Rank DataExchange::find_leader(const IndexSet& participants, NodeIndex node) const {
  return *(map_.get_ranks(node) & participants).find_next(0);
}

ByteSpan DataExchange::find_value(Rank owner, std::string_view key) {
  const StoredValue value = store_.find_value(owner, key);
  if (value.required_mapping_size != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot map the store");
  }
  return {value.data, value.size};
}

std::string DataExchange::read_contribution(Rank leader, std::string_view key) {
  std::string value;
  for (size_t index = 0; value.size() == index * kMaxValueSize; ++index) {
    value += as_string_view(find_value(leader, get_part_key(key, index)));
  }
  return value;
}

void DataExchange::start_get(Get get) {
  if (store_.get_reader().is_stale(get.owner)) {
    fetch_ranks(get.reader, IndexSet::from_indexes({get.owner}), [this, get] { start_get(get); });
    return;
  }
  const ByteSpan data = find_value(get.owner, kRankDataKey);
  if (get.needs_latest_data || (!get.is_immediate && !has_packed_key(data, get.packed_key))) {
    start_direct_get(std::move(get), data.data());
  } else {
    get.completion(data.empty() ? PMIX_ERR_NOT_FOUND : PMIX_SUCCESS, data);
  }
}

void DataExchange::start_direct_get(Get get, const uint8_t* fenced_data) {
  // After a fence, a rank that never commits must not block its reader until the job ends.
  wire::pmi::GetRankDataT request{.owner = get.owner,
                                  .packed_key = get.packed_key,
                                  .timeout_s = get.timeout_s,
                                  .waits_for_commit = !has_completed_fence_,
                                  .needs_latest_data = get.needs_latest_data};
  request.request_id = channel_.add_request(
      [this, get = std::move(get), fenced_data](bool has_succeeded, const Bytes& data) {
        if (store_.get_reader().is_stale(get.owner) ||
            find_value(get.owner, kRankDataKey).data() != fenced_data) {
          // `data` may be older than what a fence has brought meanwhile, and the client also uses
          // it for the gets that it has started since.
          start_get(get);
        } else if (!has_succeeded) {
          get.completion(PMIX_ERR_TIMEOUT, {});
        } else {
          get.completion(data.empty() ? PMIX_ERR_NOT_FOUND : PMIX_SUCCESS, data.get_span());
        }
      });
  channel_.send_frame(make_frame(request));
}

}  // namespace banyan::pmi
