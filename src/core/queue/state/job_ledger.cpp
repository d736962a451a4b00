#include "core/queue/state/job_ledger.hpp"

#include "core/control/record_key.hpp"
#include "core/stored_queue/stored_queue.hpp"
#include "core/topology/job_map.hpp"

namespace banyan {
namespace {

constexpr size_t kMaxResultCount = 2 * kMaxQueuedJobCount;

std::string get_submission_key(SubmissionId id) { return make_record_key("submit/", id); }
std::string get_job_key(JobId job_id) { return make_record_key("entry/", job_id); }

}  // namespace

void JobLedger::attach_records(RecordStore& records, LogThrottle& throttle) {
  throttle_ = &throttle;
  records_ = &records;
  std::map<uint64_t, JobId> jobs_by_order;
  for (const auto& [key, record] : records.get_records()) {
    if (auto entry = unpack_header<wire::SubmissionEntryT>(record.frame)) {
      const SubmissionId submission_id = entry->options->submission_id;
      submissions_[submission_id].entry = std::move(*entry);
    } else if (auto job = unpack_header<wire::JobEntryT>(record.frame)) {
      const JobId job_id = job->job_id;
      jobs_by_order.emplace(job->order, job_id);
      jobs_.emplace(job_id, std::move(*job));
    }
  }
  std::map<SubmissionId, int64_t> end_times_ms;
  for (const auto& [order, job_id] : jobs_by_order) {
    const wire::JobEntryT& job = jobs_.at(job_id);
    Submission& submission = submissions_.at(job.submission_id);
    submission.job_ids.push_back(job_id);
    if (job.spec) ++submission.unfinished_count;
    end_times_ms[job.submission_id] = std::max(end_times_ms[job.submission_id], job.end_time_ms);
    last_order_ = order;
  }
  std::multimap<int64_t, Submission*> finished_submissions;
  for (auto& [id, submission] : submissions_) {
    if (submission.unfinished_count == 0) {
      finished_submissions.emplace(end_times_ms[id], &submission);
    }
  }
  for (const auto& [end_time_ms, submission] : finished_submissions) add_to_history(*submission);
}

void JobLedger::add_submission(const wire::SubmitOptionsT& options) {
  const auto [entry, is_new] = submissions_.try_emplace(options.submission_id);
  if (!is_new) return;
  entry->second.entry.options = std::make_unique<wire::SubmitOptionsT>(options);
}

void JobLedger::forget_old_results(SubmissionId submission_id) {
  trim_history(get_history(submissions_.at(submission_id)));
}

void JobLedger::set_expects_jobs(SubmissionId submission_id, bool expects_jobs) {
  const auto entry = submissions_.find(submission_id);
  if (entry != submissions_.end()) entry->second.expects_jobs = expects_jobs;
}

wire::JobEntryT& JobLedger::add_job(SubmissionId submission_id, wire::JobSpecT spec,
                                    int64_t time_ms) {
  Submission& submission = submissions_.at(submission_id);
  remove_from_history(submission);
  if (submission.unfinished_count++ == 0) {
    submission.entry.environment = spec.environment;
    save_submission(submission);
  }
  submission.job_ids.push_back(spec.job_id);

  wire::JobEntryT& job = jobs_[spec.job_id];
  job.job_id = spec.job_id;
  job.submission_id = submission_id;
  job.order = ++last_order_;
  job.member_index = spec.member_index;
  job.rank_count = JobMap::from_blocks(spec.map).value_or(JobMap{}).get_rank_count();
  if (!spec.programs.empty() && !spec.programs.front()->arguments.empty()) {
    job.program = spec.programs.front()->arguments.front();
  }
  job.submission_time_ms = time_ms;
  job.spec = std::make_unique<wire::JobSpecT>(std::move(spec));
  set_job_environment(job, std::move(job.spec->environment), submission.entry);
  save_job(job);
  return job;
}

std::vector<std::string> JobLedger::get_environment(const wire::JobEntryT& job) const {
  return get_job_environment(job, submissions_.at(job.submission_id).entry);
}

Duration JobLedger::get_age(JobId job_id) const { return records_->get_age(get_job_key(job_id)); }

void JobLedger::save_entry(RecordStore& records, const wire::SubmissionEntryT& entry) {
  records.set_record(get_submission_key(entry.options->submission_id), make_frame(entry));
}

void JobLedger::save_entry(RecordStore& records, const wire::JobEntryT& entry) {
  records.set_record(get_job_key(entry.job_id), make_frame(entry));
}

void JobLedger::save_job(const wire::JobEntryT& job) {
  if (records_ != nullptr) save_entry(*records_, job);
}

void JobLedger::save_submission(const Submission& submission) {
  if (records_ != nullptr) save_entry(*records_, submission.entry);
}

void JobLedger::finish_job(wire::JobEntryT& job, const wire::JobFinishedT& result,
                           int64_t time_ms) {
  job.spec.reset();
  job.variable_indexes = {};
  job.result = std::make_unique<wire::JobFinishedT>(result);
  job.end_time_ms = time_ms;
  save_job(job);
  Submission& submission = submissions_.at(job.submission_id);
  if (--submission.unfinished_count != 0) return;
  submission.entry.environment = std::vector<std::string>();
  save_submission(submission);
  add_to_history(submission);
}

void JobLedger::release_result(JobId job_id) {
  const wire::JobEntryT* job = find_job(job_id);
  if (job == nullptr || job->spec) return;
  Submission& submission = submissions_.at(job->submission_id);
  if (!submission.get_options().is_detached || submission.entry.is_released) return;
  if (delivered_jobs_.insert(job_id).second &&
      ++submission.delivered_count == submission.job_ids.size()) {
    release_submission(job->submission_id);
  }
}

void JobLedger::release_submission(SubmissionId submission_id) {
  const auto entry = submissions_.find(submission_id);
  if (entry == submissions_.end()) return;
  Submission& submission = entry->second;
  if (submission.job_ids.empty()) {
    erase_submission(submission_id);
    return;
  }
  // A new root that lacks this only keeps the results for longer.
  if (!std::exchange(submission.entry.is_released, true) && records_ != nullptr) {
    records_->set_record(get_submission_key(submission_id), make_frame(submission.entry),
                         Urgency::kNone);
  }
  for (const JobId job_id : submission.job_ids) delivered_jobs_.erase(job_id);
  History& history = get_history(submission);
  if (submission.result_index != 0) history.released_indexes.insert(submission.result_index);
  trim_history(history);
}

wire::JobEntryT* JobLedger::find_job(JobId job_id) {
  const auto entry = jobs_.find(job_id);
  return entry == jobs_.end() ? nullptr : &entry->second;
}

const JobLedger::Submission* JobLedger::find_submission(SubmissionId submission_id) const {
  const auto entry = submissions_.find(submission_id);
  return entry == submissions_.end() ? nullptr : &entry->second;
}

JobLedger::History& JobLedger::get_history(const Submission& submission) {
  return submission.get_options().is_detached ? detached_history_ : attached_history_;
}

void JobLedger::add_to_history(Submission& submission) {
  History& history = get_history(submission);
  history.result_count += submission.job_ids.size();
  // It re-enters the history with each member that finishes before the next one has arrived.
  history.last_result_index +=
      std::max<size_t>(submission.job_ids.size() -
                           std::exchange(submission.counted_job_count, submission.job_ids.size()),
                       1);
  submission.result_index = history.last_result_index;
  history.submissions.emplace(submission.result_index, submission.get_options().submission_id);
  if (submission.entry.is_released) history.released_indexes.insert(submission.result_index);
}

void JobLedger::remove_from_history(Submission& submission) {
  if (submission.result_index == 0) return;
  History& history = get_history(submission);
  history.result_count -= submission.job_ids.size();
  history.submissions.erase(submission.result_index);
  history.released_indexes.erase(std::exchange(submission.result_index, 0));
}

void JobLedger::trim_history(History& history) {
  const auto erase_if_complete = [this](SubmissionId submission_id) {
    if (!submissions_.at(submission_id).expects_jobs) erase_submission(submission_id);
  };
  for (auto index = history.released_indexes.begin();
       index != history.released_indexes.end() &&
       history.last_result_index - *index >= history.min_result_count;) {
    erase_if_complete(history.submissions.at(*index++));
  }
  // An attached submission is released soon after its launcher has left.
  if (&history != &detached_history_) return;
  for (auto entry = history.submissions.begin();
       entry != history.submissions.end() && history.result_count > kMaxResultCount;) {
    erase_if_complete((entry++)->second);
  }
}

void JobLedger::erase_submission(SubmissionId submission_id) {
  auto entry = submissions_.extract(submission_id);
  remove_from_history(entry.mapped());
  for (const JobId job_id : entry.mapped().job_ids) {
    jobs_.erase(job_id);
    delivered_jobs_.erase(job_id);
  }
  if (records_ == nullptr) return;
  // A submitter that reconnects may add the same ids again meanwhile.
  for (const JobId job_id : entry.mapped().job_ids) {
    throttle_->run_task([this, job_id] {
      if (!jobs_.contains(job_id)) records_->erase_record(get_job_key(job_id));
    });
  }
  throttle_->run_task([this, submission_id] {
    if (submissions_.contains(submission_id)) return;
    records_->erase_record(get_submission_key(submission_id));
  });
}

}  // namespace banyan
