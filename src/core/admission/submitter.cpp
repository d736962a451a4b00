#include "core/admission/submitter.hpp"

#include <fmt/format.h>

#include "core/admission/client_timing.hpp"
#include "core/admission/unknown_outcome.hpp"
#include "core/queue/state/input_history.hpp"
#include "wire/job_spec_generated.h"

namespace banyan {
namespace {

// A JobSpec waits while the unconfirmed ones reach this size, so the root can slow an ensemble.
constexpr size_t kMaxUnconfirmedSpecBytes = size_t{256} << 10;
constexpr size_t kMinSpecBytes = 512;
// The root records the variables that members share only once, but still has to receive them.
constexpr size_t kSharedBytesDivisor = 32;

size_t count_shared_variable_bytes(const wire::JobSpec& spec, const wire::JobSpec& first_spec) {
  const auto* variables = spec.environment();
  const auto* first_variables = first_spec.environment();
  if (variables == nullptr || first_variables == nullptr) return 0;
  size_t byte_count = 0;
  for (uint32_t index = 0; index < std::min(variables->size(), first_variables->size()); ++index) {
    const std::string_view variable = variables->Get(index)->string_view();
    if (variable != first_variables->Get(index)->string_view()) continue;
    byte_count += 2 * sizeof(flatbuffers::uoffset_t) + variable.size();
  }
  return byte_count;
}

}  // namespace

Submitter::Submitter(Scheduler& scheduler, RootConnection& connection, wire::SubmitOptionsT options,
                     Callbacks callbacks)
    : connection_(connection),
      options_(std::move(options)),
      callbacks_(std::move(callbacks)),
      commit_timer_(scheduler),
      receipt_timer_(scheduler) {
  const auto on_failed = [this](const RootConnection::Failure& failure) {
    const std::string& host = connection_.get_description().root_host;
    const bool may_be_hidden =
        !failure.is_stop_confirmed && connection_.get_description().queue_id != 0;
    fail_jobs(
        failure.is_tree_gone
            ? fmt::format("the root daemon on {} and all nodes have terminated{}", host,
                          may_be_hidden ? ", or a firewall rejects this host's connections" : "")
            : fmt::format("the root daemon on {} was silent for {} s, and no other answered", host,
                          client_timing::kClientTimeout.count()),
        /*may_jobs_continue=*/options_.is_detached ||
            (!failure.is_tree_gone && connection_.get_description().queue_id != 0));
  };
  connection.set_callbacks({.on_connected = [this] { open_session(); },
                            .on_frame = [this](const Frame& frame) { handle_frame(frame); },
                            .on_failed = on_failed});
  connection.send_frame(make_frame(options_));
  connection.connect_to_root();
}

void Submitter::open_session() {
  output_frame_count_ = 0;
  acknowledged_frame_count_ = 0;
  connection_.send_frame(make_frame(options_));
  for (const Request& request : uncommitted_requests_) {
    if (request.job_id == 0 || jobs_.contains(request.job_id)) {
      connection_.send_frame(request.frame);
    }
  }
  for (const auto& [job_id, job] : jobs_) {
    for (const InputChunk& chunk : job.unconsumed_input) connection_.send_frame(chunk.frame);
  }
  request_commit();
}

void Submitter::send_request(const Frame& frame) {
  if (const auto* input = get_header<wire::RankInput>(frame)) {
    send_input(input->job_id(), frame.payload);
    return;
  }
  if (frame.type == kFrameType<wire::OutputReceipt>) {
    connection_.send_frame(
        make_frame(wire::OutputReceiptT{.frame_count = acknowledged_frame_count_}));
    return;
  }
  if (const auto* spec = get_header<wire::JobSpec>(frame)) {
    jobs_[spec->job_id()].has_retries = spec->max_retry_count() != 0;
    const size_t shared_bytes =
        first_spec_ ? count_shared_variable_bytes(*spec, *get_header<wire::JobSpec>(*first_spec_))
                    : 0;
    const size_t spec_bytes =
        get_encoded_size(frame) - shared_bytes + shared_bytes / kSharedBytesDivisor;
    unsent_specs_.push_back(
        {copy_frame(frame), spec->job_id(), std::max(spec_bytes, kMinSpecBytes)});
    if (!first_spec_) first_spec_ = unsent_specs_.back().frame;
    submit_next_jobs();
  } else if (auto signal = unpack_header<wire::SignalJobT>(frame)) {
    signal->request_id =
        options_.submission_id + committed_request_count_ + uncommitted_requests_.size();
    submit_request({.frame = make_frame(*signal)});
  } else if (const auto abort = unpack_header<wire::AbortJobT>(frame);
             !abort || !abort_unsent_job(*abort)) {
    submit_request({.frame = copy_frame(frame)});
  }
  if (failure_) {
    fail_jobs(std::string(*failure_));
    return;
  }
  connection_.connect_to_root();
  commit_timer_.start_unless_pending({}, [this] { request_commit(); });
}

void Submitter::submit_request(Request request) {
  unconfirmed_spec_bytes_ += request.spec_bytes;
  connection_.send_frame(request.frame);
  uncommitted_requests_.push_back(std::move(request));
}

bool Submitter::submit_next_jobs() {
  const size_t previous_bytes = unconfirmed_spec_bytes_;
  for (; !unsent_specs_.empty() && unconfirmed_spec_bytes_ < kMaxUnconfirmedSpecBytes;
       unsent_specs_.pop_front()) {
    const auto job = jobs_.find(unsent_specs_.front().job_id);
    if (job == jobs_.end()) continue;
    job->second.is_submitted = true;
    submit_request(std::move(unsent_specs_.front()));
  }
  return unconfirmed_spec_bytes_ != previous_bytes;
}

bool Submitter::abort_unsent_job(const wire::AbortJobT& request) {
  const auto job = jobs_.find(request.job_id);
  if (job == jobs_.end() || job->second.is_submitted) return false;
  jobs_.erase(job);
  callbacks_.on_frame(make_frame(wire::JobFinishedT{
      .job_id = request.job_id, .exit_status = request.exit_status, .reason = request.reason}));
  return true;
}

void Submitter::send_input(JobId job_id, const Bytes& data) {
  const auto entry = jobs_.find(job_id);
  if (entry == jobs_.end()) return;
  JobState& job = entry->second;
  const Frame frame =
      make_frame(wire::RankInputT{.job_id = job_id, .sequence = ++job.input_sequence},
                 Bytes::copy_from(data.get_span()));
  job.sent_input_bytes += data.size();
  // Nothing acknowledges the end of the input.
  job.unconsumed_input.push_back({frame, data.empty() ? UINT64_MAX : job.sent_input_bytes});
  connection_.send_frame(frame);
}

void Submitter::request_commit() {
  connection_.send_frame(make_frame(
      wire::CommitRequestT{.request_count = committed_request_count_ + uncommitted_requests_.size(),
                           .has_more = !unsent_specs_.empty()}));
}

void Submitter::handle_commit(const wire::RequestsCommittedT& answer) {
  for (; committed_request_count_ < answer.request_count && !uncommitted_requests_.empty();
       ++committed_request_count_) {
    unconfirmed_spec_bytes_ -= uncommitted_requests_.front().spec_bytes;
    uncommitted_requests_.pop_front();
    options_.is_resumed = true;
  }
  if (submit_next_jobs()) request_commit();
  if (!uncommitted_requests_.empty()) return;
  callbacks_.on_final_answer(answer);
  callbacks_.on_committed();
}

void Submitter::handle_frame(const Frame& frame) {
  if (const auto* output = get_header<wire::RankOutput>(frame)) {
    if (accept_output(*output)) callbacks_.on_frame(frame);
  } else if (const auto committed = unpack_header<wire::RequestsCommittedT>(frame)) {
    handle_commit(*committed);
  } else if (const auto consumed = unpack_header<wire::InputConsumedT>(frame)) {
    handle_input_consumed(*consumed);
  } else if (const auto* result = get_header<wire::JobFinished>(frame)) {
    if (jobs_.erase(result->job_id()) != 0) callbacks_.on_frame(frame);
  } else if (const auto phase = unpack_header<wire::PhaseEndedT>(frame)) {
    const auto job = jobs_.find(phase->job_id);
    // A new root, or a retry, repeats the phases of the launch.
    const bool is_launch_phase = phase->phase <= wire::Phase::Started;
    if (job == jobs_.end() || (is_launch_phase && job->second.has_started)) return;
    job->second.has_started |= phase->phase == wire::Phase::Started;
    callbacks_.on_frame(frame);
  } else if (const auto refusal = unpack_header<wire::SubmissionRefusedT>(frame)) {
    connection_.close_links();
    fail_jobs(refusal->reason);
  } else if (frame.type == kFrameType<wire::TreeStopped>) {
    connection_.close_links();
    fail_jobs("the tree was stopped", /*may_jobs_continue=*/options_.is_detached);
  } else {
    callbacks_.on_frame(frame);
  }
}

bool Submitter::accept_output(const wire::RankOutput& output) {
  ++output_frame_count_;
  receipt_timer_.start_unless_pending({}, [this] { send_receipt(); });
  const auto job = jobs_.find(output.job_id());
  if (job == jobs_.end()) return false;
  const JobId run_id = output.job_id() + output.run_index();
  const std::pair stream(output.child_job_id() != 0 ? output.child_job_id() : run_id,
                         output.node());
  uint64_t& sequence = job->second.output_sequences[stream];
  const bool is_next = output.sequence() == sequence + 1;
  if (is_next) ++sequence;
  // A duplicate shows that its receipt may have been lost.
  unacknowledged_sequences_[stream] = sequence;
  return is_next;
}

void Submitter::set_output_paused(bool is_paused) {
  if (std::exchange(is_output_paused_, is_paused) && !is_paused) send_receipt();
}

void Submitter::send_receipt() {
  receipt_timer_.cancel();
  if (is_output_paused_) return;
  acknowledged_frame_count_ = output_frame_count_;
  wire::OutputReceiptT receipt{.frame_count = output_frame_count_};
  for (const auto& [stream, sequence] : std::exchange(unacknowledged_sequences_, {})) {
    receipt.positions.emplace_back(stream.first, sequence, stream.second);
  }
  connection_.send_frame(make_frame(receipt));
}

void Submitter::handle_input_consumed(wire::InputConsumedT message) {
  const auto entry = jobs_.find(message.job_id);
  if (entry == jobs_.end() || message.total_bytes <= entry->second.consumed_input_bytes) return;
  JobState& job = entry->second;
  message.size_bytes =
      message.total_bytes - std::exchange(job.consumed_input_bytes, message.total_bytes);
  const bool may_be_replayed = job.has_retries && message.total_bytes <= kMaxReplayedInputBytes;
  while (!may_be_replayed && !job.unconsumed_input.empty() &&
         job.unconsumed_input.front().end_offset <= message.total_bytes) {
    job.unconsumed_input.pop_front();
  }
  callbacks_.on_frame(make_frame(message));
}

void Submitter::fail_jobs(const std::string& reason, bool may_jobs_continue) {
  failure_ = reason;
  uncommitted_requests_.clear();
  unsent_specs_.clear();
  unconfirmed_spec_bytes_ = 0;
  for (const auto& [job_id, job] : std::exchange(jobs_, {})) {
    callbacks_.on_frame(make_frame(wire::JobFinishedT{
        .job_id = job_id,
        .exit_status = may_jobs_continue ? kUnknownOutcomeStatus : kLaunchFailureStatus,
        .reason = may_jobs_continue ? reason + "; the job's outcome is unknown" : reason}));
  }
}

}  // namespace banyan
