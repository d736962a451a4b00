#include "pmi/pmix/direct_gets.hpp"

#include "pmi/pmix/pmix_limits.hpp"
#include "pmi/pmix/rank_data.hpp"
#include "rank_abi/store_reader.hpp"

namespace banyan::pmi {
namespace {

constexpr std::chrono::milliseconds kRetryInterval{50};

bool has_requested_key(const wire::pmi::GetRankDataT& request, const Bytes& data) {
  return RankDataView(data.get_span(), request.min_program_index)
      .has_packed_key(request.packed_key);
}

}  // namespace

void DirectGets::start_get(const wire::pmi::GetRankDataT& request, Completion completion) {
  if (context_.continues_after_deaths() && context_.get_job().dead_ranks.contains(request.owner)) {
    completion(Bytes());
    return;
  }
  if (!request.needs_latest_data) {
    const auto cached = cached_data_.find(request.owner);
    if (cached != cached_data_.end() && has_requested_key(request, cached->second)) {
      completion(cached->second);
      return;
    }
    for (auto& [id, get] : gets_) {
      if (get.request.owner != request.owner || get.request.packed_key != request.packed_key ||
          get.request.min_program_index != request.min_program_index ||
          get.request.waits_for_commit != request.waits_for_commit || get.request.timeout_s != 0 ||
          request.timeout_s != 0 || get.first_response_time) {  // its kDefaultKeyTimeout has begun
        continue;
      }
      get.completions.push_back(std::move(completion));
      return;
    }
  }
  Get& get = gets_.try_emplace(request.request_id, context_.get_scheduler()).first->second;
  get.request = request;
  get.completions.push_back(std::move(completion));
  if (request.timeout_s != 0) {
    get.timeout_timer.start(std::chrono::seconds(request.timeout_s),
                            [this, &get] { complete_get(get, std::nullopt); });
  }
  send_request(get);
}

void DirectGets::send_request(Get& get) {
  get.request_time = context_.get_scheduler().get_time();
  const Job& job = context_.get_job();
  const NodeIndex owner_node = job.map.get_node(get.request.owner);
  const wire::pmi::RankDataRequestT request{.job_id = job.id,
                                            .request_id = get.request.request_id,
                                            .owner = get.request.owner,
                                            .waits_for_commit = get.request.waits_for_commit,
                                            .min_program_index = get.request.min_program_index};
  if (owner_node == context_.get_node_index()) {
    handle_request(owner_node, request);
  } else {
    context_.send_to_node(owner_node, make_frame(request));
  }
}

void DirectGets::handle_response(const wire::pmi::RankDataResponseT& response, const Bytes& data) {
  const auto entry = gets_.find(response.request_id);
  if (entry == gets_.end()) return;
  Get& get = entry->second;
  if (!get.first_response_time) get.first_response_time = context_.get_scheduler().get_time();
  // A paused banyan-pmix may respond before it reads a commit, so the request's time counts.
  if (response.is_final || has_requested_key(get.request, data) ||
      (get.request.timeout_s == 0 &&
       get.request_time - *get.first_response_time >= kDefaultKeyTimeout)) {
    complete_get(get, cached_data_[get.request.owner] = Bytes::copy_from(data.get_span()));
  } else {
    get.retry_timer.start(kRetryInterval, [this, &get] { send_request(get); });
  }
}

void DirectGets::fail_gets(const IndexSet& dead_owners) {
  for (auto entry = gets_.begin(); entry != gets_.end();) {
    const Get& get = (entry++)->second;
    if (dead_owners.contains(get.request.owner)) complete_get(get, Bytes());
  }
}

void DirectGets::complete_get(const Get& get, const std::optional<Bytes>& data) {
  const auto entry = gets_.extract(get.request.request_id);
  for (const Completion& completion : entry.mapped().completions) completion(data);
}

void DirectGets::handle_request(NodeIndex reader, const wire::pmi::RankDataRequestT& request) {
  const Rank owner = request.owner;
  if (!context_.get_job().local_ranks.contains(owner)) return;
  requests_[owner].emplace_back(reader, request);
  if (exited_ranks_.contains(owner) || !request_storage_(owner)) answer_requests(owner);
}

void DirectGets::answer_requests(Rank owner) {
  const auto entry = requests_.find(owner);
  if (entry == requests_.end()) return;
  const StoreReader store(context_.get_segment().get_memory().data(), owner);
  const StoredRankData stored = read_rank_data([&](std::string_view key) {
    const StoredValue value = store.find_value(owner, key);
    return ByteSpan(value.data, value.size);
  });
  const bool is_final = exited_ranks_.contains(owner);
  const Bytes data = Bytes::copy_from(stored.data.get_span());
  std::erase_if(entry->second, [&](const auto& item) {
    const auto& [reader, request] = item;
    const bool has_commit = RankDataView(data.get_span(), request.min_program_index).has_commit();
    if (request.waits_for_commit && !has_commit && !is_final) return false;
    const wire::pmi::RankDataResponseT response{
        .job_id = request.job_id, .request_id = request.request_id, .is_final = is_final};
    if (reader == context_.get_node_index()) {
      handle_response(response, data);
    } else {
      context_.send_to_node(reader, make_frame(response, data));
    }
    return true;
  });
  if (entry->second.empty()) requests_.erase(entry);
}

void DirectGets::repeat_store_requests() {
  for (const auto& [owner, readers] : requests_) request_storage_(owner);
}

void DirectGets::handle_rank_exit(Rank rank) {
  exited_ranks_.insert(rank);
  answer_requests(rank);
}

}  // namespace banyan::pmi
