// The part of JobProcesses that follows the exit of a job's last local rank.
#include <fmt/format.h>

#include <algorithm>

#include "daemon/ranks/job_processes.hpp"

namespace banyan {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kOutputGracePeriod{1000};
// Backpressure extends the grace period, but not for a descendant that writes without end.
constexpr size_t kMaxLateOutputSizePerRank = size_t{1} << 20;
// The delays double.
constexpr milliseconds kFirstPollDelay{1};
constexpr milliseconds kMaxPollDelay{64};
// A descendant that outlasts it does not respond to SIGKILL.
constexpr milliseconds kMaxKillRetryDelay{2048};

}  // namespace

void JobProcesses::advance_state() {
  if (state_ == State::kRunning && !completion_ && spawning_count_ == 0 && running_count_ == 0) {
    state_ = State::kAwaitingOutput;
    poll_descendants(kFirstPollDelay);
  } else if ((state_ == State::kAwaitingOutput || state_ == State::kAwaitingFilters) &&
             !await_descendants()) {
    kill_descendants(kFirstPollDelay);
  }
  if (state_ != State::kFlushingOutput || open_pipe_count_ > 0) return;
  if (file_writer_) file_writer_->flush_files();
  if (!file_writer_ || file_writer_->is_idle()) {
    state_ = State::kDrained;
    // The job stays until its launcher has consumed the output, which must hold up no other job.
    for (LocalRank& local : ranks_) local.group_killer.reset();
    spawner_->release_cpus();
    remove_descriptor_load();
    // The launcher may return before the job is removed.
    if (broadcast_directory_) broadcast_directory_->owner.remove_files();
    std::erase(context_.removed_jobs, shared_from_this());
    if (job_ != nullptr) context_.events.on_job_drained(job_id_);
  }
}

void JobProcesses::poll_descendants(milliseconds delay) {
  if (!await_descendants()) {
    kill_descendants(kFirstPollDelay);
    return;
  }
  timer_.expires_after(delay);
  timer_.async_wait(bind_weakly([this, delay](const std::error_code& error) {
    if (error || state_ > State::kAwaitingFilters) return;
    const bool is_extended = state_ == State::kAwaitingFilters ||
                             late_output_size_ < kMaxLateOutputSizePerRank * ranks_.size();
    const bool is_held = is_suspended_ || (is_extended && context_.flow_control.is_paused(job_id_));
    if (is_killed() || !is_held) waiting_time_ += delay;
    poll_descendants(std::min(2 * delay, kMaxPollDelay));
    if (state_ == State::kFlushingOutput) advance_state();
  }));
}

bool JobProcesses::await_descendants() {
  if (group_state_ == JobDescendants::GroupState::kEnding) descendants_->repeat_missed_signals();
  if (state_ == State::kAwaitingOutput) {
    if (!is_killed() && waiting_time_ < std::min(kOutputGracePeriod, filter_timeout_)) {
      return open_pipe_count_ > 0 || !descendants_->list_orphans().empty();
    }
    state_ = State::kAwaitingFilters;
  }
  const JobDescendants::Leftovers leftovers = descendants_->kill_leftovers(!is_killed());
  for (const std::string& name : leftovers.killed_writer_names) {
    if (job_ == nullptr) break;
    context_.events.on_job_warning(
        job_id_,
        fmt::format("killed '{}', which the ranks left running with its output open", name));
  }
  if (leftovers.has_ending_process) {
    waiting_time_ = {};  // it may still feed a filter
    return true;
  }
  if (!leftovers.filter) return false;
  if (waiting_time_ < filter_timeout_) return true;
  report_killed_filter(*leftovers.filter);
  return false;
}

void JobProcesses::report_killed_filter(const JobDescendants::Filter& filter) {
  if (job_ == nullptr) return;
  if (is_killed()) {
    context_.events.on_job_warning(
        job_id_, fmt::format("killed the output filter '{}' before it finished", filter.name));
    return;
  }
  context_.events.on_output_lost(
      job_id_, filter.rank.value_or(ranks_.front().rank),
      fmt::format("its filter '{}' was killed after {} s (--filter-timeout)", filter.name,
                  std::chrono::duration<double>(filter_timeout_).count()));
}

void JobProcesses::kill_descendants(milliseconds retry_delay) {
  state_ = State::kKillingDescendants;
  if (descendants_->kill_all() > 0 && retry_delay <= kMaxKillRetryDelay) {
    timer_.expires_after(retry_delay);
    timer_.async_wait(bind_weakly([this, retry_delay](const std::error_code& /*error*/) {
      kill_descendants(2 * retry_delay);
      advance_state();
    }));
    return;
  }
  descendants_.reset();
  for (const LocalRank& local : ranks_) {
    for (const auto& pipe : local.pipes) pipe->close_after_buffered_data();
  }
  state_ = State::kFlushingOutput;
}

}  // namespace banyan
