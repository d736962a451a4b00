#include "pmi/pmix/remote_gets.hpp"

#include "pmi/pmix/pmix_limits.hpp"

namespace banyan::pmi {
namespace {

// A node keeps the data of its exited ranks until all ranks of the job have ended.
bool has_owner_node(const RemoteJob& job, Rank owner) {
  const IndexSet all_ranks = job.map.get_all_ranks();
  return all_ranks.contains(owner) && !job.unreachable_ranks.contains(owner) &&
         job.get_lost_ranks(all_ranks) != all_ranks;
}

Bytes find_fenced_data(const RemoteJob& job, Rank owner) {
  Bytes data = job.find_value(owner, std::string(kRankDataKey));
  const Bytes local_data = job.find_value(owner, std::string(kLocalDataKey));
  if (local_data.empty()) return data;
  EntryList list(std::move(data));
  list.append_list(local_data.get_span());
  return encode_entries(list.get_entries(), list.get_version());
}

}  // namespace

void RemoteGets::start_get(const wire::pmi::GetRemoteDataT& request, Completion completion) {
  context_.watch_job(request.job_id,
                     [this, request, completion = std::move(completion)](const RemoteJob& job) {
                       read_job(job, request, completion);
                     });
}

void RemoteGets::read_job(const RemoteJob& job, const wire::pmi::GetRemoteDataT& request,
                          const Completion& completion) {
  if (request.context_id) {
    const Bytes data = job.find_value(request.owner, make_group_data_key(*request.context_id));
    if (EntryList(data).find_entry(request.key) != nullptr) {
      completion({.is_group_data = true, .data = data});
      return;
    }
  }
  const Bytes data = find_fenced_data(job, request.owner);
  // Only the owner's node has its node rank and its later keys of the local scope.
  const bool is_final =
      EntryList(data).find_entry(request.key) != nullptr ||
      (request.is_immediate && request.key != kNodeRankKey && has_owner_node(job, request.owner) &&
       job.map.get_node(request.owner) != context_.get_node_index());
  if (!has_owner_node(job, request.owner) || (is_final && !request.needs_latest_data)) {
    completion({.data = data});
    return;
  }
  const uint64_t id = get_count_++;
  Get& get = gets_.try_emplace(id, context_.get_scheduler()).first->second;
  get.request = request;
  get.completion = completion;
  get.owner_node = job.map.get_node(request.owner);
  if (request.timeout_s != 0) {
    get.timeout_timer.start(std::chrono::seconds(request.timeout_s),
                            [this, id] { complete_get(id, {.has_timed_out = true}); });
  }
  send_request(id);
}

void RemoteGets::send_request(uint64_t id) {
  const Get& get = gets_.at(id);
  context_.send_to_node(get.owner_node, make_frame(wire::pmi::RankDataRequestT{
                                            .job_id = get.request.job_id,
                                            .request_id = id,
                                            .owner = get.request.owner,
                                            .reader_job_id = context_.get_job().id,
                                            .is_for_node_rank = get.request.key == kNodeRankKey}));
}

void RemoteGets::handle_response(const wire::pmi::RankDataResponseT& response, const Bytes& data) {
  const uint64_t id = response.request_id;
  const auto entry = gets_.find(id);
  if (entry == gets_.end()) return;
  Get& get = entry->second;
  const TimePoint now = context_.get_scheduler().get_time();
  if (!get.first_response_time) get.first_response_time = now;
  if (response.is_final || get.request.is_immediate ||
      EntryList(data).find_entry(get.request.key) != nullptr ||
      (get.request.timeout_s == 0 && now - *get.first_response_time >= kDefaultKeyTimeout)) {
    complete_get(id, {.data = Bytes::copy_from(data.get_span())});
  } else {
    get.retry_timer.start(kGetRetryInterval, [this, id] { send_request(id); });
  }
}

void RemoteGets::handle_job_state(const RemoteJob& job) {
  for (auto entry = gets_.begin(); entry != gets_.end();) {
    const auto& [id, get] = *entry++;
    if (get.request.job_id == job.id && !has_owner_node(job, get.request.owner)) {
      complete_get(id, {.data = find_fenced_data(job, get.request.owner)});
    }
  }
}

void RemoteGets::complete_get(uint64_t id, Result result) {
  gets_.extract(id).mapped().completion(std::move(result));
}

}  // namespace banyan::pmi
