#include "core/coordinator/launcher_reporter.hpp"

#include <fmt/format.h>

namespace banyan {
namespace {

constexpr size_t kMaxListedProgramSize = 256;

}  // namespace

std::string get_first_program(const wire::JobSpecT& spec) {
  return spec.programs.front()->arguments.front().substr(0, kMaxListedProgramSize);
}

std::string add_child_name(const wire::JobSpecT& spec, const std::string& text) {
  return fmt::format("child job {} ({}): {}", spec.child->index, get_first_program(spec), text);
}

void LauncherReporter::send_to_launcher(const JobRun& run, const Frame& frame) const {
  if (!is_spawned(run.job.spec)) {
    ports_.send_to_launcher(run.job.id, frame);
    return;
  }
  const JobId owner_id = get_owner_id(run.job);
  if (auto output = unpack_header<wire::RankOutputT>(frame)) {
    output->job_id = owner_id;
    output->child_job_id = run.job.id;
    output->child_index = run.job.spec.child->index;
    ports_.send_to_launcher(owner_id, make_frame(*output, frame.payload));
  } else if (const auto warning = unpack_header<wire::WarningT>(frame)) {
    ports_.send_to_launcher(
        owner_id, make_frame(wire::WarningT{.job_id = owner_id,
                                            .text = add_child_name(run.job.spec, warning->text)}));
  }
}

void LauncherReporter::report_phase(JobId job_id, wire::Phase phase,
                                    std::string fence_label) const {
  ports_.send_to_launcher(
      job_id, make_frame(wire::PhaseEndedT{
                  .job_id = job_id, .phase = phase, .fence_label = std::move(fence_label)}));
}

void LauncherReporter::report_failure(JobId job_id) {
  const JobRun* run = runs_.find_run(job_id);
  // A job that is preparing or refused may be queued again.
  if (run == nullptr || run->failures.empty() || run->phase == RunPhase::kPreparing ||
      run->result.node_job_capacity != 0) {
    return;
  }
  // The nodes of a NodeError are not all known yet.
  const bool has_reason = run->failures.get_cause().kind != wire::FailureKind::NodeError;
  ports_.send_to_launcher(job_id, make_frame(wire::JobFailedT{
                                      .job_id = job_id,
                                      .reason = has_reason ? results_.make_result(*run).reason : "",
                                      .failure_time = run->failures.get_failure_time()}));
}

// A core dump, a long kill timeout or blocked output can delay the result by minutes.
void LauncherReporter::report_slow_end(JobRun& run) const {
  run.slow_end_timer.cancel();
  if (run.is_end_requested || run.is_finish_deferred || run.failures.empty()) return;
  const wire::JobFinishedT result = results_.make_result(run);
  if (!result.has_started) return;  // a failed launch has no work to wait for
  const std::string text = result.reason + "; waiting for the job's processes and output";
  send_to_launcher(run, make_frame(wire::WarningT{.job_id = run.job.id, .text = text}));
}

void LauncherReporter::add_warning(JobRun& run, const std::string& text, const IndexSet& nodes) {
  if (!run.warnings.add_warning(text, nodes)) return;
  run.has_unsaved_failures = true;
  run.warning_timer.start(kMessageCollectionInterval, [this, &run] { send_warnings(run); });
}

void LauncherReporter::send_warnings(JobRun& run) {
  for (std::string& line : run.warnings.close_lines(results_.make_node_describer())) {
    send_to_launcher(run,
                     make_frame(wire::WarningT{.job_id = run.job.id, .text = std::move(line)}));
  }
}

}  // namespace banyan
