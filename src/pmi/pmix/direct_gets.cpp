#include "pmi/pmix/direct_gets.hpp"

#include "pmi/pmix/pmix_limits.hpp"

namespace banyan::pmi {
namespace {

bool has_requested_key(const DirectGets::Request& request, const Bytes& data) {
  const EntryList list(data);
  return list.get_version().has_commit(request.min_program_index) &&
         list.find_entry(request.key) != nullptr;
}

Bytes encode_node_rank(const Job& job, Rank rank) {
  const auto node_rank =
      static_cast<uint16_t>(job.first_node_rank + (job.local_ranks & IndexSet({0, rank})).size());
  const EntryView entry{.key = kNodeRankKey,
                        .type = kNodeRankType,
                        .bytes = {reinterpret_cast<const char*>(&node_rank), sizeof(node_rank)}};
  return encode_entries({&entry, 1});
}

}  // namespace

Bytes DirectGets::get_known_data(Rank owner) const {
  if (commits_.contains(owner)) return commits_.at(owner).encode_data(CommittedData::Scope::Local);
  const auto entry = cached_data_.find(owner);
  return entry == cached_data_.end() ? Bytes() : entry->second;
}

void DirectGets::start_get(const Request& request, Completion completion) {
  const Bytes known_data = get_known_data(request.owner);
  if ((context_.continues_after_deaths() &&
       context_.get_job().dead_ranks.contains(request.owner)) ||
      (!request.needs_latest_data && has_requested_key(request, known_data))) {
    completion(known_data);
    return;
  }
  if (!request.needs_latest_data && request.timeout_s == 0) {
    for (auto& [id, get] : gets_) {
      // After its first response, the kDefaultKeyTimeout of a get has begun.
      if (get.request != request || get.first_response_time) continue;
      get.completions.push_back(std::move(completion));
      return;
    }
  }
  Get& get = gets_.try_emplace(get_count_, context_.get_scheduler()).first->second;
  get.id = get_count_++;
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
                                            .request_id = get.id,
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
    const Rank owner = get.request.owner;
    if (!commits_.contains(owner)) cached_data_[owner] = Bytes::copy_from(data.get_span());
    complete_get(get, data);
  } else {
    get.retry_timer.start(kGetRetryInterval, [this, &get] { send_request(get); });
  }
}

void DirectGets::handle_deaths(const IndexSet& dead_owners) {
  for (auto entry = gets_.begin(); entry != gets_.end();) {
    const Get& get = (entry++)->second;
    if (dead_owners.contains(get.request.owner)) {
      complete_get(get, get_known_data(get.request.owner));
    }
  }
}

void DirectGets::complete_get(const Get& get, const std::optional<Bytes>& data) {
  const auto entry = gets_.extract(get.id);
  const bool is_obsolete =
      data && !EntryList(*data).get_version().has_commit(get.request.min_program_index);
  for (const Completion& completion : entry.mapped().completions) {
    completion(is_obsolete ? Bytes() : data);
  }
}

void DirectGets::handle_request(NodeIndex reader, const wire::pmi::RankDataRequestT& request) {
  const Rank owner = request.owner;
  if (!commits_.contains(owner)) return;
  if (request.is_for_node_rank) {
    const wire::pmi::RankDataResponseT response{.job_id = request.reader_job_id,
                                                .request_id = request.request_id,
                                                .is_final = true,
                                                .is_from_other_job = true};
    context_.send_to_node(reader,
                          make_frame(response, encode_node_rank(context_.get_job(), owner)));
    return;
  }
  requests_[owner].emplace_back(reader, request);
  if (exited_ranks_.contains(owner) || !flush_commits_(owner)) answer_requests(owner);
}

void DirectGets::answer_requests(Rank owner) {
  const auto entry = requests_.find(owner);
  if (entry == requests_.end()) return;
  const CommittedData& data = commits_.at(owner);
  const bool is_final = exited_ranks_.contains(owner);
  std::erase_if(entry->second, [&](const auto& item) {
    const auto& [reader, request] = item;
    const bool has_commit = data.get_version().has_commit(request.min_program_index);
    if (request.waits_for_commit && !has_commit && !is_final) return false;
    const bool is_other_job = request.reader_job_id != 0;
    const wire::pmi::RankDataResponseT response{
        .job_id = is_other_job ? request.reader_job_id : request.job_id,
        .request_id = request.request_id,
        .is_final = is_final,
        .is_from_other_job = is_other_job};
    const bool is_local = reader == context_.get_node_index();
    const Bytes payload =
        data.encode_data(is_local ? CommittedData::Scope::Local : CommittedData::Scope::Remote);
    if (is_local && !is_other_job) {
      handle_response(response, payload);
    } else {
      context_.send_to_node(reader, make_frame(response, payload));
    }
    return true;
  });
  if (entry->second.empty()) requests_.erase(entry);
}

void DirectGets::handle_commit(Rank owner) {
  answer_requests(owner);
  for (auto& [id, get] : gets_) {
    if (get.request.owner != owner || !get.retry_timer.is_pending()) continue;
    get.retry_timer.start(Duration::zero(), [this, &get = get] { send_request(get); });
  }
}

void DirectGets::handle_rank_exit(Rank rank) {
  exited_ranks_.insert(rank);
  answer_requests(rank);
}

}  // namespace banyan::pmi
