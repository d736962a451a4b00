#include "core/coordinator/run_records.hpp"

#include "core/control/record_key.hpp"

namespace banyan {
namespace {

std::string get_record_key(JobId job_id) { return make_record_key("job/", job_id); }
// The record has the spec, which never changes, without its environment and host names.
std::string get_spec_key(JobId job_id) { return make_record_key("spec/", job_id); }

std::optional<wire::JobSpecT> find_spec(const RecordStore& records, JobId job_id) {
  const Frame* frame = records.find_record(get_spec_key(job_id));
  return frame == nullptr ? std::nullopt : unpack_header<wire::JobSpecT>(*frame);
}

}  // namespace

void RunRecords::save_record(JobRun& run) {
  run.has_unsaved_failures = false;
  if (!tree_.mesh.get_node_table().is_resident()) return;
  wire::JobRecordT record;
  record.job_id = run.job.id;
  record.phase = static_cast<uint8_t>(run.phase);
  record.result = std::make_unique<wire::JobFinishedT>(run.result);
  record.result->dead_ranks = run.failed_ranks.to_wire();
  record.nodes_with_pending_exit = run.nodes_with_pending_exit.to_wire();
  record.killed_nodes = run.killed_nodes.to_wire();
  record.finished_ranks = run.job.finished_ranks.to_wire();
  record.failures = std::make_unique<wire::FailureRecordT>(run.failures.make_record());
  if (!run.tolerated_deaths.empty()) {
    record.tolerated_deaths =
        std::make_unique<wire::FailureRecordT>(run.tolerated_deaths.make_record());
  }
  record.warnings = std::make_unique<wire::WarningRecordT>(run.warnings.make_record());
  if (run.preparation_time) record.preparation_time_us = run.preparation_time->count();
  if (run.attempt_delay) record.attempt_delay_us = run.attempt_delay->count();
  run.has_recorded_hold |= run.result.is_start_withheld;
  record.rendezvous_port = run.rendezvous_port;
  record.is_suspended = run.is_suspended;
  record.family = run.family.make_record();
  record.end_signal_number = run.end_signal_number;
  record.is_end_requested = run.is_end_requested;
  record.launch_timeout_us = run.launch_timeout.count();
  tree_.records.set_record(get_record_key(run.job.id), make_frame(record));
  if (tree_.records.find_record(get_spec_key(run.job.id)) != nullptr) return;
  wire::JobSpecT spec = run.job.spec;
  spec.host_names.clear();
  tree_.records.set_record(get_spec_key(run.job.id), make_frame(spec));
  // No node may have a job that a new root would not know of.
  tree_.announcer.hold_until_commit(run.job.map.get_all_nodes());
}

// Runs once per commit, so failures on many nodes share one update of the record.
void RunRecords::save_failures() {
  for (auto& [job_id, run] : runs_.get_runs()) {
    if (run.has_unsaved_failures) save_record(run);
  }
}

void RunRecords::erase_record(JobId job_id) {
  tree_.records.erase_record(get_record_key(job_id));
  tree_.records.erase_record(get_spec_key(job_id));
}

std::optional<RecordedRun> RunRecords::find_recorded_run(JobId job_id) const {
  const auto spec = find_spec(tree_.records, job_id);
  auto map = spec ? JobMap::from_blocks(spec->reserves_slots ? spec->reserved_map : spec->map)
                  : std::nullopt;
  if (!map) return std::nullopt;
  const std::string key = get_record_key(job_id);
  const Duration age = tree_.records.get_age(key);
  const auto* record = get_header<wire::JobRecord>(*tree_.records.find_record(key));
  return RecordedRun{std::move(*map), age, age - Duration(record->attempt_delay_us().value_or(0))};
}

std::vector<std::pair<wire::JobRecordT, Duration>> RunRecords::list_records() const {
  std::map<JobId, std::pair<wire::JobRecordT, Duration>> records;
  std::set<JobId> child_ids;
  for (const auto& [key, record] : tree_.records.get_records()) {
    auto job_record = unpack_header<wire::JobRecordT>(record.frame);
    if (!job_record) continue;
    if (const auto& family = job_record->family) {
      child_ids.insert(family->child_ids.begin(), family->child_ids.end());
    }
    const JobId job_id = job_record->job_id;
    records.try_emplace(job_id, std::move(*job_record),
                        tree_.mesh.get_scheduler().get_time() - record.creation_time);
  }
  // Parents precede their children, and cannot finish before them.
  std::vector<JobId> job_ids;
  for (const auto& [job_id, entry] : records) {
    if (!child_ids.contains(job_id)) job_ids.push_back(job_id);
  }
  std::vector<std::pair<wire::JobRecordT, Duration>> sorted_records;
  for (size_t index = 0; index < job_ids.size(); ++index) {
    const auto& [record, age] = sorted_records.emplace_back(records.at(job_ids[index]));
    if (record.family) std::ranges::copy(record.family->child_ids, std::back_inserter(job_ids));
  }
  return sorted_records;
}

wire::JobSpecT RunRecords::get_spec(JobId job_id) const {
  return find_spec(tree_.records, job_id).value();
}

void RunRecords::restore_state(JobRun& run, const wire::JobRecordT& record) {
  run.result = *record.result;
  run.failed_ranks = IndexSet::from_wire(run.result.dead_ranks);
  run.nodes_with_pending_exit = IndexSet::from_wire(record.nodes_with_pending_exit);
  run.killed_nodes = IndexSet::from_wire(record.killed_nodes);
  job_table_.add_finished_ranks(run.job.id, IndexSet::from_wire(record.finished_ranks));
  run.failures.restore_record(*record.failures);
  if (record.tolerated_deaths) run.tolerated_deaths.restore_record(*record.tolerated_deaths);
  run.warnings.restore_record(*record.warnings);
  if (record.preparation_time_us) {
    run.preparation_time = Duration(*record.preparation_time_us);
    run.failures.set_sync_point(/*id=*/0, run.creation_time + *run.preparation_time);
  }
  run.has_recorded_hold = run.result.is_start_withheld;
  run.rendezvous_port = record.rendezvous_port;
  run.is_suspended = record.is_suspended;
  if (record.family) run.family.restore_record(*record.family);
}

}  // namespace banyan
