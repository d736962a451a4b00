#include "core/queue/input_router.hpp"

namespace banyan {

void InputRouter::send_input(JobId job_id, const Frame& frame) {
  QueuedJob* job = context_.jobs.find_job(job_id);
  auto input = unpack_header<wire::RankInputT>(frame);
  if (job == nullptr || !input) return;
  const bool has_retries = job->entry.spec->max_retry_count != 0;
  if (has_retries) input->sequence = job->input.add_chunk(input->sequence, frame.payload);
  input->job_id = job->get_run_id();
  // Before an attempt has started, its rank 0 has no pipe.
  if (!job->run_map || (has_retries && !context_.root->jobs.is_running(input->job_id))) {
    return;
  }
  deliver_input(*job, make_frame(*input, frame.payload));
}

// The launcher repeats its input to a new root, so the log needs no copy.
void InputRouter::deliver_input(const QueuedJob& job, const Frame& frame) const {
  if (job.run_map && job.entry.spec->has_input_for_all_ranks) {
    context_.root->control_tree.announcer.announce_frame(job.run_map->get_all_nodes(), frame,
                                                         Durability::kTransient);
  } else {
    context_.root->jobs.send_input(job.get_run_id(), frame);
  }
}

void InputRouter::replay_input(const QueuedJob& job) {
  wire::RankInputT input{.job_id = job.get_run_id()};
  for (const Bytes& data : job.input.get_chunks()) {
    ++input.sequence;
    deliver_input(job, make_frame(input, data));
  }
}

// A node repeats its report when the launcher has a new link, which may have missed the total.
void InputRouter::handle_input_progress(NodeIndex origin, const wire::InputProgressT& report) {
  QueuedJob* job = context_.jobs.find_running_job(report.job_id);
  if (job == nullptr || !job->run_map) return;
  if (!job->input_progress) job->input_progress.emplace(job->run_map->get_all_nodes());
  const IndexSet& dead_nodes = context_.root->control_tree.mesh.get_view().dead_nodes;
  const uint64_t previous_total = job->input_progress->get_total_bytes(dead_nodes);
  const bool is_new =
      job->input_progress->add_report(origin, report.accepted_bytes, report.consumed_bytes);
  const bool is_repeated = !is_new && report.consumed_bytes >= previous_total;
  if (is_repeated || job->input_progress->get_total_bytes(dead_nodes) != previous_total) {
    report_input_progress(*job);
  }
}

void InputRouter::report_input_progress(QueuedJob& job) {
  if (!job.input_progress) return;
  handle_input_consumed(job, {.total_bytes = job.input_progress->get_total_bytes(
                                  context_.root->control_tree.mesh.get_view().dead_nodes)});
}

void InputRouter::handle_input_consumed(QueuedJob& job, wire::InputConsumedT message) {
  message.job_id = job.entry.job_id;
  message.size_bytes = job.input.record_consumption(message.total_bytes);
  if (job.entry.spec->max_retry_count != 0 && !job.input.is_complete() &&
      !std::exchange(job.entry.has_long_input, true)) {
    context_.ledger.save_job(job.entry);
  }
  if (job.entry.has_long_input) {
    // The submitter then discards the input that a retry would need.
    notifier_.send_after_commit(job, make_frame(message));
  } else {
    context_.ports.send_to_submitter(job.entry.submission_id, job.entry.job_id,
                                     make_frame(message));
  }
}

}  // namespace banyan
