#include "pmi/pmix/helper/data_exchange.hpp"

#include <fmt/format.h>

#include "wire/pmi_generated.h"

namespace banyan::pmi {
namespace {

using namespace std::string_view_literals;

// The NUL keeps it apart from every key of banyan_put.
constexpr std::string_view kDataKey = "pmix\0"sv;

}  // namespace

DataExchange::DataExchange(DaemonChannel& channel, const void* segment, std::string job_name,
                           JobMap map, NodeIndex node)
    : channel_(channel),
      reader_(segment, UINT32_MAX),
      job_name_(std::move(job_name)),
      map_(std::move(map)),
      local_rank_set_(map_.get_ranks(node)) {
  for (const Rank rank : local_rank_set_.to_vector()) local_ranks_[rank] = {this, rank};
}

std::string DataExchange::allocate_fence_key(const IndexSet& participants) {
  const uint64_t set_hash = store_layout::hash_key(participants.to_string());
  return fmt::format("{}{}.{}", kDataKey, set_hash, fence_counts_[participants]++);
}

void DataExchange::start_fence(const IndexSet& participants, Bytes collected_data,
                               Callback callback) {
  const auto return_updates = [this, callback](const Fence& fence) {
    auto* updates = new std::string(collect_updates(fence));
    callback.function(
        PMIX_SUCCESS, updates->empty() ? nullptr : updates->data(), updates->size(),
        callback.argument, [](void* data) { delete static_cast<std::string*>(data); }, updates);
  };
  prepare_fence({this, participants, std::move(collected_data), allocate_fence_key(participants),
                 return_updates});
}

void DataExchange::start_allgather(const IndexSet& participants, std::string_view contribution,
                                   std::function<void(const Gathered&)> on_gathered) {
  std::string fence_key = allocate_fence_key(participants);
  const std::string key = fence_key + ".contribution";
  channel_.send_frame(make_frame(
      wire::pmi::PutValueT{.rank = *(local_rank_set_ & participants).find_next(0), .key = key},
      Bytes(nullptr, as_byte_span(contribution))));
  auto gather_contributions = [this, key,
                               on_gathered = std::move(on_gathered)](const Fence& fence) {
    Gathered gathered{.fence_hash = store_layout::hash_key(fence.key)};
    for (const NodeIndex node : map_.get_nodes(fence.participants).to_vector()) {
      gathered.contributions.push_back(find_node_value(fence, node, key));
    }
    on_gathered(gathered);
  };
  prepare_fence({this, participants, {}, std::move(fence_key), std::move(gather_contributions)});
}

void DataExchange::prepare_fence(Fence fence) {
  {
    const std::lock_guard lock(mutex_);
    ++pending_fence_count_;
  }
  for (const Rank rank : (local_rank_set_ & fence.participants).to_vector()) {
    request_rank_data(local_ranks_.at(rank));
  }
  // The library handles calls in order, so this empty one completes after the requests above.
  const auto on_data_stored = [](pmix_status_t /*status*/, void* argument) {
    const std::shared_ptr<const Fence> prepared(static_cast<Fence*>(argument));
    prepared->exchange->enter_fence(prepared);
  };
  check_status(
      PMIx_server_deregister_resources(nullptr, 0, on_data_stored, new Fence(std::move(fence))),
      "PMIx_server_deregister_resources");
}

void DataExchange::request_rank_data(LocalRank& local) {
  if (std::exchange(local.is_requested, true)) return;
  const auto on_data = [](pmix_status_t status, char* data, size_t size, void* argument) {
    LocalRank& local = *static_cast<LocalRank*>(argument);
    local.is_requested = false;
    if (status == PMIX_SUCCESS) local.exchange->store_rank_data(local, {data, size});
  };
  const pmix_proc_t process = make_process_name(job_name_, local.rank);
  check_status(PMIx_server_dmodex_request(&process, on_data, &local), "PMIx_server_dmodex_request");
}

void DataExchange::store_rank_data(LocalRank& local, std::string_view data) {
  if (local.stored_data == data) return;
  local.has_changed = local.stored_data.has_value();
  local.stored_data = data;
  channel_.send_frame(
      make_frame(wire::pmi::PutValueT{.rank = local.rank, .key = std::string(kDataKey)},
                 Bytes(nullptr, as_byte_span(data))));
}

void DataExchange::enter_fence(const std::shared_ptr<const Fence>& fence) {
  const std::vector<Rank> ranks = (local_rank_set_ & fence->participants).to_vector();
  const auto has_changed = [this](Rank rank) { return local_ranks_.at(rank).has_changed; };
  if (!fence->collected_data.empty() && std::ranges::any_of(ranks, has_changed)) {
    channel_.send_frame(make_frame(wire::pmi::PutValueT{.rank = ranks.front(), .key = fence->key},
                                   fence->collected_data));
    if (fence->participants == map_.get_all_ranks()) {
      for (auto& [rank, local] : local_ranks_) local.has_changed = false;
    }
  }
  channel_.send_frame(make_frame(wire::pmi::EnterFenceT{
      .request_id = channel_.add_request([this, fence] { finish_fence(*fence); }),
      .participants = fence->participants.to_wire()}));
}

std::string_view DataExchange::find_node_value(const Fence& fence, NodeIndex node,
                                               std::string_view key) const {
  const auto owner = (map_.get_ranks(node) & fence.participants).find_next(0);
  if (!owner) return {};
  const StoredValue value = reader_.find_value(*owner, key);
  return as_string_view({value.data, value.size});
}

std::string DataExchange::collect_updates(const Fence& fence) {
  std::string updates;
  if (fence.collected_data.empty()) return updates;
  const std::lock_guard lock(mutex_);
  for (const NodeIndex node : cached_nodes_) updates += find_node_value(fence, node, fence.key);
  return updates;
}

void DataExchange::finish_fence(const Fence& fence) {
  fence.on_completed(fence);
  std::unique_lock lock(mutex_);
  --pending_fence_count_;
  const auto gets = std::exchange(deferred_gets_, {});
  lock.unlock();
  for (const auto& [owner, callback] : gets) start_get(owner, callback);
}

void DataExchange::start_get(Rank owner, Callback callback) {
  std::unique_lock lock(mutex_);
  const StoredValue value = reader_.find_value(owner, kDataKey);
  if (value.data == nullptr && pending_fence_count_ > 0) {
    deferred_gets_.emplace_back(owner, callback);
    return;
  }
  if (value.data != nullptr) cached_nodes_.insert(map_.get_node(owner));
  lock.unlock();
  callback.function(value.data == nullptr ? PMIX_ERR_NOT_FOUND : PMIX_SUCCESS,
                    reinterpret_cast<const char*>(value.data), value.size, callback.argument,
                    nullptr, nullptr);
}

}  // namespace banyan::pmi
