#include "pmi/pmix/helper/data_exchange.hpp"

#include <fmt/format.h>

#include "pmi/job_layout.hpp"
#include "pmi/pmix/rank_data.hpp"
#include "wire/pmi_generated.h"

namespace banyan::pmi {
namespace {

std::string get_part_key(std::string_view key, size_t part_index) {
  return fmt::format("{}/{}", key, part_index);
}

// The library releases `data` when it has read it.
void pass_data(DataExchange::Callback callback, pmix_status_t status, Bytes data) {
  auto* owner = new Bytes(std::move(data));
  callback.function(
      status, owner->empty() ? nullptr : reinterpret_cast<const char*>(owner->data()),
      owner->size(), callback.argument, [](void* bytes) { delete static_cast<Bytes*>(bytes); },
      owner);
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

std::string DataExchange::allocate_fence_key(const IndexSet& participants) {
  const uint64_t set_hash = store_layout::hash_key(participants.to_string());
  return fmt::format("{}{}.{}", kRankDataKey, set_hash, fence_counts_[participants]++);
}

void DataExchange::start_fence(const IndexSet& participants, Bytes collected_data,
                               Callback callback) {
  const auto return_updates = [this, callback](const Fence& fence, bool has_succeeded) {
    const std::lock_guard lock(mutex_);
    has_completed_fence_ = true;
    if (has_succeeded) {
      pass_data(callback, PMIX_SUCCESS, Bytes::move_from(collect_updates(fence)));
    } else {
      pass_data(callback, PMIX_ERR_PROC_TERM_WO_SYNC, {});
    }
  };
  prepare_fence(
      {participants, std::move(collected_data), allocate_fence_key(participants), return_updates});
}

void DataExchange::start_allgather(const IndexSet& participants, std::string_view contribution,
                                   std::function<void(const Gathered&)> on_gathered) {
  std::string fence_key = allocate_fence_key(participants);
  const std::string key = fence_key + ".contribution";
  put_node_value(participants, key, contribution);
  auto gather_contributions = [this, key, on_gathered = std::move(on_gathered)](
                                  const Fence& fence, bool has_succeeded) {
    Gathered gathered{.has_succeeded = has_succeeded,
                      .fence_hash = store_layout::hash_key(fence.key)};
    for (const NodeIndex node : map_.get_nodes(fence.participants).to_vector()) {
      gathered.contributions.push_back(find_node_value(fence, node, key));
    }
    on_gathered(gathered);
  };
  prepare_fence({participants, {}, std::move(fence_key), std::move(gather_contributions)});
}

void DataExchange::prepare_fence(Fence fence) {
  for (const Rank rank : (local_rank_set_ & fence.participants).to_vector()) {
    store_rank_data(rank);
  }
  run_after_pending_calls([this, prepared = std::make_shared<const Fence>(std::move(fence))] {
    enter_fence(prepared);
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
  local.has_changed = local.stored_data.has_value();
  local.stored_data = data;
  channel_.send_frame(
      make_frame(wire::pmi::PutValueT{.rank = local.rank, .key = std::string(kRankDataKey)},
                 Bytes(nullptr, as_byte_span(data))));
}

void DataExchange::put_node_value(const IndexSet& participants, const std::string& key,
                                  std::string_view value) {
  const Rank owner = *(local_rank_set_ & participants).find_next(0);
  for (size_t index = 0; index * kMaxValueSize < value.size(); ++index) {
    const std::string_view part = value.substr(index * kMaxValueSize, kMaxValueSize);
    channel_.send_frame(
        make_frame(wire::pmi::PutValueT{.rank = owner, .key = get_part_key(key, index)},
                   Bytes(nullptr, as_byte_span(part))));
  }
}

void DataExchange::enter_fence(const std::shared_ptr<const Fence>& fence) {
  const std::vector<Rank> ranks = (local_rank_set_ & fence->participants).to_vector();
  const auto has_changed = [this](Rank rank) { return local_ranks_.at(rank).has_changed; };
  if (!fence->collected_data.empty() &&
      (is_small_job(map_) || std::ranges::any_of(ranks, has_changed))) {
    put_node_value(fence->participants, fence->key,
                   as_string_view(fence->collected_data.get_span()));
    if (fence->participants == map_.get_all_ranks()) {
      for (auto& [rank, local] : local_ranks_) local.has_changed = false;
    }
  }
  const uint64_t request_id = channel_.add_request(
      [fence](bool has_succeeded, const Bytes&) { fence->on_completed(*fence, has_succeeded); });
  channel_.send_frame(make_frame(wire::pmi::EnterFenceT{
      .request_id = request_id, .participants = fence->participants.to_wire()}));
}

ByteSpan DataExchange::find_value(Rank owner, std::string_view key) {
  const StoredValue value = store_.find_value(owner, key);
  if (value.required_mapping_size != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot map the store");
  }
  return {value.data, value.size};
}

std::string DataExchange::find_node_value(const Fence& fence, NodeIndex node,
                                          std::string_view key) {
  std::string value;
  const auto owner = (map_.get_ranks(node) & fence.participants).find_next(0);
  for (size_t index = 0; owner && value.size() == index * kMaxValueSize; ++index) {
    value += as_string_view(find_value(*owner, get_part_key(key, index)));
  }
  return value;
}

std::string DataExchange::collect_updates(const Fence& fence) {
  std::string updates;
  if (fence.collected_data.empty()) return updates;
  if (is_small_job(map_)) {
    for (const NodeIndex node : map_.get_all_nodes().to_vector()) {
      if (node != node_) cached_nodes_.insert(node);
    }
  }
  for (const NodeIndex node : cached_nodes_) updates += find_node_value(fence, node, fence.key);
  return updates;
}

void DataExchange::start_get(Get get) {
  std::unique_lock lock(mutex_);
  cached_nodes_.insert(map_.get_node(get.owner));
  const ByteSpan value = find_value(get.owner, kRankDataKey);
  if (!get.needs_latest_data && has_packed_key(value, get.packed_key)) {
    get.callback.function(PMIX_SUCCESS, reinterpret_cast<const char*>(value.data()), value.size(),
                          get.callback.argument, nullptr, nullptr);
    return;
  }
  // A rank that never commits would otherwise block its reader until the job ends.
  wire::pmi::GetRankDataT request{.owner = get.owner,
                                  .packed_key = get.packed_key,
                                  .timeout_s = get.timeout_s,
                                  .waits_for_commit = !has_completed_fence_};
  lock.unlock();
  request.request_id = channel_.add_request(
      [this, get = std::move(get), value](bool has_succeeded, const Bytes& data) {
        finish_direct_get(get, value.data(), has_succeeded, data);
      });
  channel_.send_frame(make_frame(request));
}

void DataExchange::finish_direct_get(const Get& get, const uint8_t* fenced_data, bool has_succeeded,
                                     const Bytes& data) {
  std::unique_lock lock(mutex_);
  if (find_value(get.owner, kRankDataKey).data() != fenced_data) {
    // `data` may be older than what a fence has brought meanwhile, and the library would also give
    // it to readers that asked after that fence.
    lock.unlock();
    start_get(get);
  } else if (has_succeeded && !data.empty()) {
    pass_data(get.callback, PMIX_SUCCESS, data);
  } else {
    pass_data(get.callback, has_succeeded ? PMIX_ERR_NOT_FOUND : PMIX_ERR_TIMEOUT, {});
  }
}

}  // namespace banyan::pmi
