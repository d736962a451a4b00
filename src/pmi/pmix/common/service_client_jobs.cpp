// The part of ServiceClient that concerns the ranks of other jobs.
#include "pmi/job_name.hpp"
#include "pmi/pmix/common/service_client.hpp"
#include "pmi/pmix/common/value_codec.hpp"

namespace banyan::pmi {

bool ServiceClient::is_other_job(std::string_view name) const {
  const auto job_id = parse_job_id(name);
  return job_id && *job_id != keys_.get_job().job_id;
}

void ServiceClient::describe_job(const std::string& name, DescriptionCompletion completion) {
  if (const auto entry = remote_keys_.find(name); entry != remote_keys_.end()) {
    completion(entry->second.get());
    return;
  }
  if (name == get_job_name() || !is_other_job(name)) {
    completion(name == get_job_name() ? &keys_ : nullptr);
    return;
  }
  send_request(
      wire::pmi::DescribeJobT{.job_id = parse_job_id(name).value_or(0)}, {},
      [this, name, completion = std::move(completion)](const Response*, const Bytes& data) {
        auto job = unpack_payload<wire::pmi::JobDescriptionT>(data);
        if (!job || job->job_name != name) {
          completion(nullptr);
          return;
        }
        auto& keys = remote_keys_[name];
        if (!keys) keys = std::make_unique<const JobKeys>(std::move(*job));
        completion(keys.get());
      });
}

pmix_proc_t ServiceClient::translate_name(const Program& caller, const pmix_proc_t& process) {
  const auto group = caller.cross_job_groups.find(process.nspace);
  if (group == caller.cross_job_groups.end()) return process;
  size_t index = process.rank;
  for (const auto& [job_name, ranks] : group->second) {
    if (index < ranks.size()) return make_process_name(job_name, ranks.to_vector()[index]);
    index -= ranks.size();
  }
  return process;
}

void ServiceClient::resolve_members(const Program& caller, ProcessSpan processes,
                                    MembersCompletion completion) {
  if (const auto ranks = convert_to_ranks(caller, processes)) {
    completion(NamedMembers{{get_job_name(), *ranks}});
    return;
  }
  std::map<std::string, std::vector<IndexRange>> ranges;  // by job name
  const auto add_ranks = [&](const std::string& job_name, const IndexSet& ranks) {
    std::ranges::copy(ranks.get_ranges(), std::back_inserter(ranges[job_name]));
  };
  for (const pmix_proc_t& name : processes) {
    const pmix_proc_t process = translate_name(caller, name);
    const bool is_wildcard = process.rank == PMIX_RANK_WILDCARD;
    const auto group = caller.cross_job_groups.find(process.nspace);
    if (is_wildcard && group != caller.cross_job_groups.end()) {
      for (const auto& [job_name, ranks] : group->second) add_ranks(job_name, ranks);
    } else if (const auto ranks = convert_to_ranks(caller, {&process, 1})) {
      add_ranks(get_job_name(), *ranks);
    } else if (is_other_job(process.nspace) && (is_wildcard || process.rank < PMIX_RANK_VALID)) {
      ranges[process.nspace].push_back(is_wildcard ? kAllRanks
                                                   : IndexRange{process.rank, process.rank + 1});
    } else {
      completion(std::nullopt);
      return;
    }
  }
  struct Resolution {
    NamedMembers members;
    size_t pending_count = 0;
    bool is_valid = true;
    MembersCompletion completion;
  };
  const auto resolution = std::make_shared<Resolution>(
      Resolution{.pending_count = ranges.size(), .completion = std::move(completion)});
  for (auto& [job_name, job_ranges] : ranges) {
    describe_job(job_name, [resolution, job_name = job_name,
                            ranks =
                                IndexSet::from_ranges(std::move(job_ranges))](const JobKeys* keys) {
      // Without a description the job has ended, and the daemon fails a fence with it.
      IndexSet& members = resolution->members[job_name] = ranks;
      if (keys != nullptr && ranks == IndexSet(kAllRanks)) {
        members = keys->get_map().get_all_ranks();
      }
      resolution->is_valid &= keys == nullptr || keys->get_map().get_all_ranks().contains(members);
      if (--resolution->pending_count != 0) return;
      resolution->completion(resolution->is_valid ? std::optional(resolution->members)
                                                  : std::nullopt);
    });
  }
}

void ServiceClient::start_remote_get(const std::string& job_name, const Get& get,
                                     InfoSpan directives, const GetCompletion& completion) {
  if (!JobKeys::has_key(get.key)) {
    request_remote_data(job_name, get, completion);
    return;
  }
  describe_job(job_name, [this, job_name, get, completion,
                          qualifiers = JobKeys::read_qualifiers(directives)](const JobKeys* keys) {
    const auto subject =
        keys == nullptr ? std::nullopt : keys->select_subject(/*reader=*/0, get.owner, qualifiers);
    if (const auto entry = subject ? keys->find_entry(*subject, get.key) : std::nullopt) {
      completion({.owner = get.owner, .data = EntryList(encode_entries({&*entry, 1}))});
    } else {
      request_remote_data(job_name, get, completion);
    }
  });
}

void ServiceClient::request_remote_data(const std::string& job_name, const Get& get,
                                        const GetCompletion& completion) {
  if (get.owner >= PMIX_RANK_VALID) {
    completion({.owner = get.owner});
    return;
  }
  wire::pmi::GetRemoteDataT request{
      .job_id = parse_job_id(job_name).value_or(0),
      .owner = get.owner,
      .key = get.key,
      .context_id = get.context_id,
      .timeout_s = get.timeout_s,
      .is_immediate = get.is_immediate,
      .needs_latest_data = get.needs_latest_data,
      .extent = get.key.empty() ? wire::pmi::GetExtent::OwnerData : get.extent};
  send_request(std::move(request), {},
               [owner = get.owner, completion](const Response* response, const Bytes& payload) {
                 completion({.status = get_status(response, PMIX_ERROR),
                             .owner = owner,
                             .data = EntryList(Bytes::copy_from(payload.get_span())),
                             .is_group_data = response != nullptr && response->is_group_data});
               });
}

}  // namespace banyan::pmi
