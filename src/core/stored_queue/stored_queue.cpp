#include "core/stored_queue/stored_queue.hpp"

#include <fmt/format.h>

#include <stdexcept>

#include "core/job/result_message.hpp"
#include "core/stored_queue/records.hpp"

namespace banyan {
namespace {

// nullopt if the record has another type.
template <typename Message>
std::optional<Message> unpack_record(const Frame& record) {
  if (record.type != kFrameType<typename Message::TableType>) return std::nullopt;
  auto message = unpack_header<Message>(record);
  if (message) return message;
  throw std::runtime_error(
      fmt::format("a record of type {} is malformed", Message::TableType::GetFullyQualifiedName()));
}

void check_job(const wire::JobEntryT& job) {
  const bool is_valid =
      job.spec ? job.variable_indexes.size() == job.spec->environment.size() &&
                     std::ranges::all_of(job.variable_indexes,
                                         [&](uint32_t index) { return index < job.variable_count; })
               : job.result != nullptr;
  if (!is_valid) {
    throw std::runtime_error(fmt::format("the record of job {} is malformed", job.job_id));
  }
}

// Maps the nodes of one tree to those of another that have the same host.
class NodeTranslator {
 public:
  NodeTranslator(std::span<const std::string> old_hosts, std::span<const std::string> new_hosts) {
    for (NodeIndex node = 0; node < new_hosts.size(); ++node) {
      nodes_by_host_[new_hosts[node]].push_back(node);
    }
    std::map<std::string_view, size_t> node_counts;
    for (const std::string& host : old_hosts) {
      old_nodes_.emplace_back(&nodes_by_host_[host], node_counts[host]++);
    }
  }

  // A host's nth node becomes its nth node. One that has replaced a dead node counts from the
  // first.
  void translate_nodes(std::vector<wire::IndexRange>& ranges) const {
    IndexSet nodes;
    const IndexSet old_nodes({0, static_cast<uint32_t>(old_nodes_.size())});
    for (const NodeIndex node : (IndexSet::from_wire(ranges) & old_nodes).to_vector()) {
      const auto& [host_nodes, index] = old_nodes_[node];
      if (!host_nodes->empty()) nodes.insert((*host_nodes)[index % host_nodes->size()]);
    }
    ranges = nodes.to_wire();
  }

 private:
  std::map<std::string_view, std::vector<NodeIndex>> nodes_by_host_;
  // The new nodes of its host, and its index among the host's old ones.
  std::vector<std::pair<const std::vector<NodeIndex>*, size_t>> old_nodes_;
};

// Converts the record of an earlier release. Its node indexes are those of `hosts`.
void name_excluded_nodes(wire::SubmitOptionsT& options, std::span<const std::string> hosts) {
  const IndexSet nodes = IndexSet::from_wire(std::exchange(options.excluded_nodes, {})) &
                         IndexSet({0, static_cast<uint32_t>(hosts.size())});
  for (const NodeIndex node : nodes.to_vector()) options.excluded_hosts.push_back(hosts[node]);
}

}  // namespace

void collect_outcomes(const Frame& record, const std::function<bool(JobId)>& is_selected,
                      StoredOutcomes& outcomes) {
  if (const auto* job = get_header<wire::JobEntry>(record)) {
    if (job->spec() != nullptr || job->result() == nullptr || !is_selected(job->job_id())) return;
    wire::JobFinishedT result;
    job->result()->UnPackTo(&result);
    outcomes[job->job_id()] = {result.exit_status, describe_result(result)};
  } else if (const auto results = unpack_record<wire::StoredResultsT>(record)) {
    if (results->statuses.size() != results->messages.size()) {
      throw std::runtime_error("a record of results is malformed");
    }
    for (size_t index = 0; index < results->statuses.size(); ++index) {
      const wire::StoredStatus& status = results->statuses[index];
      if (!is_selected(status.job_id())) continue;
      outcomes[status.job_id()] = {status.exit_status(), results->messages[index]};
    }
  }
}

void append_result(JobId job_id, const StoredOutcome& outcome, wire::StoredResultsT& results,
                   std::string& records) {
  constexpr size_t kMaxResultsPerRecord = 1024;
  constexpr size_t kMaxMessageSize = 2048;
  results.statuses.emplace_back(job_id, outcome.exit_status);
  results.messages.push_back(outcome.message.substr(0, kMaxMessageSize));
  if (results.statuses.size() >= kMaxResultsPerRecord) flush_results(results, records);
}

void flush_results(wire::StoredResultsT& results, std::string& records) {
  if (!results.statuses.empty()) append_record(records, make_frame(std::exchange(results, {})));
}

std::string describe_failed_dependency(JobId job_id, std::optional<int> exit_status) {
  return fmt::format("its dependency, job {}, {}", job_id,
                     exit_status ? fmt::format("has failed with status {}", *exit_status)
                                 : "has ended with its tree");
}

std::vector<std::string> get_job_environment(const wire::JobEntryT& job,
                                             const wire::SubmissionEntryT& submission) {
  std::vector<std::string> variables = submission.environment;
  variables.resize(job.variable_count);
  for (size_t index = 0; index < job.variable_indexes.size(); ++index) {
    variables.at(job.variable_indexes[index]) = job.spec->environment.at(index);
  }
  return variables;
}

void set_job_environment(wire::JobEntryT& job, std::vector<std::string> variables,
                         const wire::SubmissionEntryT& submission) {
  const std::vector<std::string>& shared_variables = submission.environment;
  job.variable_count = variables.size();
  job.variable_indexes = {};
  job.spec->environment = std::vector<std::string>();
  for (uint32_t index = 0; index < variables.size(); ++index) {
    if (index < shared_variables.size() && variables[index] == shared_variables[index]) continue;
    job.variable_indexes.push_back(index);
    job.spec->environment.push_back(std::move(variables[index]));
  }
}

void StoredQueue::add_record(const Frame& record) {
  if (auto job = unpack_record<wire::JobEntryT>(record)) {
    check_job(*job);
    const JobId job_id = job->job_id;
    if (!submissions.contains(job->submission_id)) {
      throw std::runtime_error(fmt::format("job {} has no submission", job_id));
    }
    last_order = std::max(last_order, job->order);
    jobs[job_id] = std::move(*job);
  } else if (auto submission = unpack_record<wire::SubmissionEntryT>(record)) {
    const uint64_t submission_id = submission->options->submission_id;
    submissions[submission_id] = std::move(*submission);
  } else if (auto nodes = unpack_record<wire::StoredNodesT>(record)) {
    hosts = std::move(nodes->hosts);
    dead_nodes = IndexSet::from_wire(nodes->dead_nodes);
  } else if (const auto order = unpack_record<wire::StoredOrderT>(record)) {
    last_order = std::max(last_order, order->last_order);
  } else if (record.type == kFrameType<wire::StoredResults>) {
    collect_outcomes(
        record, [](JobId) { return true; }, outcomes);
  } else {
    throw std::runtime_error(fmt::format("a record has the unknown type {:08x}", record.type));
  }
}

void StoredQueue::add_records(const Bytes& records) {
  const size_t size = visit_records(records, std::bind_front(&StoredQueue::add_record, this));
  if (size != records.size()) throw std::runtime_error("a record has a wrong checksum");
}

void StoredQueue::append_jobs(StoredQueue other) {
  for (auto& [submission_id, submission] : other.submissions) {
    name_excluded_nodes(*submission.options, other.hosts);
  }
  if (hosts.empty()) hosts = other.hosts;
  for (auto& [job_id, job] : other.jobs) {
    if (jobs.contains(job_id)) continue;
    const wire::SubmissionEntryT& submission = other.submissions.at(job.submission_id);
    const auto [entry, is_new] = submissions.try_emplace(job.submission_id, submission);
    // The two records of the submission may share different variables.
    if (job.spec && !is_new && entry->second.environment != submission.environment) {
      set_job_environment(job, get_job_environment(job, submission), entry->second);
    }
    job.order += last_order;
    jobs.emplace(job_id, std::move(job));
  }
  last_order += other.last_order;
}

size_t StoredQueue::count_unfinished_jobs() const {
  return std::ranges::count_if(jobs, [](const auto& job) { return job.second.spec != nullptr; });
}

std::vector<JobId> StoredQueue::list_jobs_without_outcome() const {
  std::vector<JobId> job_ids;
  for (const auto& [job_id, job] : jobs) {
    if (job.spec) job_ids.push_back(job_id);
  }
  for (const auto& [submission_id, submission] : submissions) {
    std::ranges::copy_if(submission.options->dependency_ids, std::back_inserter(job_ids),
                         [this](JobId job_id) { return !jobs.contains(job_id); });
  }
  return job_ids;
}

void StoredQueue::apply_outcomes(const StoredOutcomes& other_outcomes) {
  outcomes.insert(other_outcomes.begin(), other_outcomes.end());
  for (const auto& [job_id, outcome] : outcomes) {
    const auto entry = jobs.find(job_id);
    if (entry == jobs.end() || !entry->second.spec) continue;
    wire::JobEntryT& job = entry->second;
    job.spec.reset();
    job.variable_indexes = {};
    job.end_time_ms = std::max(job.submission_time_ms, job.start_time_ms);
    job.result = std::make_unique<wire::JobFinishedT>(
        wire::JobFinishedT{.job_id = job_id,
                           .exit_status = outcome.exit_status,
                           .reason = outcome.exit_status == 0 ? "" : outcome.message,
                           .rank_count = job.rank_count,
                           .attempt_count = job.retry_count + 1});
  }
  for (auto& [submission_id, submission] : submissions) {
    wire::SubmitOptionsT& options = *submission.options;
    std::erase_if(options.dependency_ids, [&](JobId job_id) {
      if (jobs.contains(job_id)) return false;
      const auto outcome = outcomes.find(job_id);
      const auto exit_status =
          outcome == outcomes.end() ? std::nullopt : std::optional(outcome->second.exit_status);
      if (exit_status != 0 && options.dependency_failure.empty()) {
        options.dependency_failure = describe_failed_dependency(job_id, exit_status);
      }
      return true;
    });
  }
}

void StoredQueue::convert_environments(
    const std::function<void(std::vector<std::string>&, std::span<const std::string>)>& convert) {
  const auto old_submissions = submissions;
  for (auto& [submission_id, submission] : submissions) convert(submission.environment, {});
  for (auto& [job_id, job] : jobs) {
    if (!job.spec) continue;
    auto variables = get_job_environment(job, old_submissions.at(job.submission_id));
    convert(variables, job.spec->explicit_variable_names);
    set_job_environment(job, std::move(variables), submissions.at(job.submission_id));
  }
}

void StoredQueue::move_to_tree(std::span<const std::string> new_hosts, int64_t time_ms) {
  const NodeTranslator translator(hosts, new_hosts);
  std::map<uint64_t, bool> has_unfinished_job;  // by submission
  for (auto& [job_id, job] : jobs) {
    has_unfinished_job[job.submission_id] |= job.spec != nullptr;
    job.previous_age_ms = std::max<int64_t>(time_ms - job.submission_time_ms, 0);
    translator.translate_nodes(job.attempted_nodes);
    translator.translate_nodes(job.cause_nodes);
    if (!job.result) continue;
    translator.translate_nodes(job.result->nodes);
    translator.translate_nodes(job.result->cause_nodes);
    job.result->may_have_live_ranks = false;
  }
  std::erase_if(submissions,
                [&](const auto& entry) { return !has_unfinished_job.contains(entry.first); });
  for (auto& [submission_id, submission] : submissions) {
    name_excluded_nodes(*submission.options, hosts);
    if (!has_unfinished_job.at(submission_id)) submission.environment = {};
  }
  hosts = std::vector(new_hosts.begin(), new_hosts.end());
  dead_nodes = {};
}

std::string StoredQueue::encode_records() const {
  std::string records;
  append_record(records,
                make_frame(wire::StoredNodesT{.hosts = hosts, .dead_nodes = dead_nodes.to_wire()}));
  append_record(records, make_frame(wire::StoredOrderT{.last_order = last_order}));
  for (const auto& [id, submission] : submissions) append_record(records, make_frame(submission));
  for (const auto& [id, job] : jobs) append_record(records, make_frame(job));
  return records;
}

}  // namespace banyan
