#include "core/queue/run_starter.hpp"

#include <fmt/format.h>

#include "core/job/output_stream.hpp"

namespace banyan {
namespace {

// Output that a launcher has not consumed, over all nodes of its jobs and on one of them.
constexpr size_t kSubmissionOutputWindowBytes = size_t{16} << 20;
constexpr size_t kMinOutputWindowBytes = size_t{4} << 10;
constexpr size_t kMaxOutputWindowBytes = size_t{4} << 20;

}  // namespace

std::vector<std::string> RunStarter::make_run_environment(const QueuedJob& job) const {
  static constexpr std::string_view kRetryCountPrefix = "BANYAN_RETRY_COUNT=";
  std::vector<std::string> variables = context_.ledger.get_environment(job.entry);
  // A step without retries of its own has its member's count.
  if (job.entry.spec->is_step && job.entry.spec->max_retry_count == 0) return variables;
  // The submitter may be a rank of another job.
  std::erase_if(variables, [](const std::string& variable) {
    return variable.starts_with(kRetryCountPrefix);
  });
  if (job.entry.spec->max_retry_count != 0) {
    variables.push_back(fmt::format("{}{}", kRetryCountPrefix, job.entry.retry_count));
  }
  return variables;
}

void RunStarter::set_run_time_limit(const QueuedJob& job, wire::JobSpecT& spec) const {
  reduce_time_limit(spec, context_.scheduler.get_time() - job.submission_time);
  if (spec.time_limit_ms != 0 && spec.time_limit_ms <= spec.attempt_time_limit_ms) {
    spec.attempt_time_limit_ms = 0;
  }
}

void RunStarter::start_run(QueuedJob& job, std::vector<wire::MapBlock> blocks) {
  const wire::SubmitOptionsT& options = context_.get_options(job);
  const bool has_client = !context_.is_cold || job.entry.spec->is_step;
  const bool is_first_cold_run = !has_client && job.entry.run_index == 0;
  wire::JobSpecT spec = *job.entry.spec;
  spec.job_id = job.get_run_id();
  spec.map = std::move(blocks);
  spec.environment = make_run_environment(job);
  spec.is_detached = options.is_detached;
  if (has_client && !options.is_detached) {
    const size_t stream_count =
        size_t{job.shape.get_all_nodes().size()} * std::max(options.job_count, 1U);
    spec.output_window_bytes = std::clamp(kSubmissionOutputWindowBytes / stream_count,
                                          kMinOutputWindowBytes, kMaxOutputWindowBytes);
  }
  spec.output_suffix = get_retry_suffix(job.entry.retry_count);
  set_run_time_limit(job, spec);

  const JobMap map = JobMap::from_blocks(spec.map).value_or(JobMap{});
  if (spec.reserves_slots) spec.reserved_map = std::exchange(spec.map, {{map.get_node(0), 1, 1}});
  if (spec.is_step) {
    spec.child = std::make_unique<wire::ChildJobT>();
    spec.child->parent_run_id = spec.parent_job_id;
    spec.child->has_launcher = true;
  }
  job.entry.start_time_ms = context_.ports.get_wall_time_ms();
  add_run(job, map);
  context_.recorder.record_job(job.entry);
  context_.rank_limits.start_preparation(spec.job_id, spec.resource_class, map.get_all_nodes());
  notifier_.log_job_event(
      job.entry, "job_started", map.get_all_nodes(),
      fmt::format("attempt {} with {} rank(s)", job.entry.retry_count + 1, map.get_rank_count()));
  if (has_client) {
    context_.root->jobs.get_launcher_reporter().report_phase(spec.job_id, wire::Phase::Admitted);
  }
  context_.root->jobs.submit_job(std::move(spec),
                                 std::chrono::milliseconds(options.launch_timeout_ms) -
                                     (is_first_cold_run ? tree_launch_duration_ : Duration()));
}

void RunStarter::add_run(QueuedJob& job, JobMap map, Duration attempt_age) {
  context_.jobs.dequeue_job(job);
  context_.jobs.running_jobs.emplace(job.get_run_id(), &job);
  ++context_.jobs.run_counts[job.entry.submission_id];
  context_.get_pool(job).add_job(map);
  job.run_map = std::move(map);
  if (job.entry.spec->reserves_slots) open_reservation(job);
  job.has_freed_slots = false;
  job.input_progress.reset();
  signals_.schedule_warning_signal(job, attempt_age);
}

void RunStarter::open_reservation(QueuedJob& job) {
  const JobMap& map = job.run_map.value();
  job.reservation = std::make_shared<SlotReservation>(SlotReservation{
      .pool =
          NodePool(context_.root->control_tree, context_.decision_log, context_.rank_limits, map),
      .nodes = map.get_all_nodes()});
}

}  // namespace banyan
