#include "core/job/stdio_relay.hpp"

namespace banyan {

StdioRelay::StdioRelay(ControlTree& tree, JobTable& job_table, Callbacks callbacks)
    : mesh_(tree.mesh), reporter_(tree.reporter), callbacks_(std::move(callbacks)) {
  job_table.add_observer(*this);
  auto& announcements = tree.announcer.get_dispatcher();
  announcements.add_handler<wire::OutputConsumedT>([this](const wire::OutputConsumedT& consumed) {
    for (const wire::OutputPosition& position : consumed.positions) {
      if (position.node() == mesh_.get_self()) {
        release_output(position.job_id(), position.sequence());
      }
    }
  });
  announcements.add_handler<wire::ResendOutput>(
      [this](const wire::ResendOutput& request) { resend_output(request.job_id()); });
  announcements.add_handler<wire::DiscardOutput>([this](const wire::DiscardOutput& request) {
    if (Streams* streams = find_streams(request.job_id())) streams->is_discarding = true;
    release_output(request.job_id(), UINT64_MAX);
  });
  announcements.add_handler<wire::RankInput>(
      [this](const wire::RankInput& input, const Frame& frame) {
        handle_input(input, frame.payload);
      });
  mesh_.get_dispatcher().add_handler<wire::RankInput>(
      [this](const Sender&, const wire::RankInput& input, const Frame& frame) {
        handle_input(input, frame.payload);
      });
}

void StdioRelay::on_job_added(const Job& job) {
  jobs_[job.id].window_bytes = job.spec.output_window_bytes;
  jobs_[job.id].has_input_for_all_ranks = job.spec.has_input_for_all_ranks;
}

StdioRelay::Streams* StdioRelay::find_streams(JobId job_id) {
  const auto entry = jobs_.find(job_id);
  return entry == jobs_.end() ? nullptr : &entry->second;
}

void StdioRelay::send_output(JobId job_id, Rank rank, bool is_stderr, Bytes data) {
  Streams* streams = find_streams(job_id);
  if (streams == nullptr || streams->is_discarding) return;
  streams->unended_source = data.empty() ? std::nullopt : std::optional(std::pair(rank, is_stderr));
  wire::RankOutputT header{.job_id = job_id, .rank = rank, .is_stderr = is_stderr};
  if (streams->window_bytes == 0) {
    callbacks_.report_output(job_id, make_frame(header, std::move(data)));
    return;
  }
  header.node = mesh_.get_self();
  header.sequence = streams->consumed_sequence + streams->unconsumed_output.size() + 1;
  const Frame& frame = streams->unconsumed_output.emplace_back(make_frame(header, std::move(data)));
  streams->unconsumed_bytes += get_encoded_size(frame);
  callbacks_.report_output(job_id, frame);
  if (streams->unconsumed_bytes >= streams->window_bytes) {
    callbacks_.on_window_changed(job_id, true);
  }
}

void StdioRelay::end_output(JobId job_id) {
  const Streams* streams = find_streams(job_id);
  if (streams == nullptr || !streams->unended_source) return;
  const auto [rank, is_stderr] = *streams->unended_source;
  send_output(job_id, rank, is_stderr, {});
}

bool StdioRelay::has_unconsumed_output(JobId job_id) const {
  const auto entry = jobs_.find(job_id);
  return entry != jobs_.end() && !entry->second.unconsumed_output.empty();
}

void StdioRelay::release_output(JobId job_id, uint64_t sequence) {
  Streams* streams = find_streams(job_id);
  if (streams == nullptr || streams->unconsumed_output.empty()) return;
  for (; streams->consumed_sequence < sequence && !streams->unconsumed_output.empty();
       ++streams->consumed_sequence) {
    streams->unconsumed_bytes -= get_encoded_size(streams->unconsumed_output.front());
    streams->unconsumed_output.pop_front();
  }
  callbacks_.on_window_changed(job_id, streams->unconsumed_bytes >= streams->window_bytes);
}

void StdioRelay::resend_output(JobId job_id) {
  const Streams* streams = find_streams(job_id);
  if (streams == nullptr) return;
  for (const Frame& frame : streams->unconsumed_output) callbacks_.report_output(job_id, frame);
  if (streams->consumed_input_bytes != 0) report_input_consumed(job_id, 0);
  if (streams->input_progress.job_id != 0) {
    reporter_.send_report(make_frame(streams->input_progress));
  }
}

void StdioRelay::handle_input(const wire::RankInput& input, const Bytes& data) {
  Streams* streams = find_streams(input.job_id());
  if (streams == nullptr) return;
  if (input.sequence() != 0 && input.sequence() != streams->input_sequence + 1) return;
  ++streams->input_sequence;
  streams->received_input_bytes += data.size();
  input_handler_(input.job_id(), data);
}

void StdioRelay::report_input_progress(JobId job_id, uint64_t consumed_bytes,
                                       uint64_t excess_bytes) {
  Streams* streams = find_streams(job_id);
  if (streams == nullptr || !streams->has_input_for_all_ranks) return;
  wire::InputProgressT& progress = streams->input_progress;
  const uint64_t accepted_bytes = streams->received_input_bytes - excess_bytes;
  if (accepted_bytes <= progress.accepted_bytes && consumed_bytes <= progress.consumed_bytes) {
    return;
  }
  progress = {.job_id = job_id,
              .accepted_bytes = std::max(accepted_bytes, progress.accepted_bytes),
              .consumed_bytes = std::max(consumed_bytes, progress.consumed_bytes)};
  reporter_.send_report(make_frame(progress));
}

void StdioRelay::report_input_consumed(JobId job_id, size_t size_bytes) {
  Streams* streams = find_streams(job_id);
  if (streams == nullptr) return;
  streams->consumed_input_bytes += size_bytes;
  mesh_.send_frame(kRootNode, Channel::kMessage,
                   make_frame(wire::InputConsumedT{.job_id = job_id,
                                                   .size_bytes = size_bytes,
                                                   .total_bytes = streams->consumed_input_bytes}));
}

}  // namespace banyan
