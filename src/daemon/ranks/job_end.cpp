// The part of JobProcesses that follows the exit of a job's last local rank.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "daemon/ranks/job_processes.hpp"

namespace banyan {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kGracePeriod{1000};
// Backpressure suspends the timeout of a background writer only until this much has been read,
// because its output may be endless. That of a filter ends with its input.
constexpr size_t kMaxLateOutputBytesPerRank = size_t{1} << 20;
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
    const bool is_held = is_suspended_ || context_.flow_control.is_paused(job_id_);
    if (is_killed() || !is_held) {
      waiting_time_ += delay;
    } else if (!is_suspended_ && late_output_bytes_ > kMaxLateOutputBytesPerRank * ranks_.size()) {
      blocked_time_ += delay;
      if (!descendants_->list_background_writers().empty()) writer_blocked_time_ += delay;
    }
    poll_descendants(std::min(2 * delay, kMaxPollDelay));
    if (state_ == State::kFlushingOutput) advance_state();
  }));
}

bool JobProcesses::await_descendants() {
  if (group_state_ == JobDescendants::GroupState::kEnding) descendants_->send_missed_signals();
  if (state_ == State::kAwaitingOutput) {
    if (!is_killed() && await_output()) return true;
    state_ = State::kAwaitingFilters;
  }
  return await_filters();
}

const JobProcesses::LocalRank* JobProcesses::find_rank_with_writer() const {
  const auto local = std::ranges::find_if(ranks_, [](const LocalRank& candidate) {
    return std::ranges::any_of(candidate.pipes, &OutputPipe::has_writer);
  });
  return local == ranks_.end() ? nullptr : &*local;
}

bool JobProcesses::await_output() {
  const milliseconds elapsed_time = waiting_time_ + blocked_time_;
  const bool is_in_grace_period =
      elapsed_time < std::min(last_writer_time_ + kGracePeriod, filter_timeout_);
  if (descendants_->list_orphans().empty()) return open_pipe_count_ > 0 && is_in_grace_period;
  if (descendants_->has_ending_orphan()) return true;
  const LocalRank* local = find_rank_with_writer();
  if (local == nullptr) return is_in_grace_period;
  // A process outside the job, such as an ssh connection master, may have received a pipe. One scan
  // can miss a descendant that forks and exits, so this grace period may exceed filter_timeout_.
  if (!descendants_->has_output_holder()) return elapsed_time < last_writer_time_ + kGracePeriod;
  last_writer_time_ = elapsed_time;
  if (waiting_time_ + writer_blocked_time_ < filter_timeout_) return true;
  if (waiting_time_ < filter_timeout_ && descendants_->list_background_writers().empty()) {
    return true;
  }
  reported_names_ = descendants_->read_orphan_names();
  report_timeout(local->rank, fmt::format("a descendant held it open, so '{}' was killed",
                                          fmt::join(reported_names_, "', '")));
  start_final_grace_period();
  return false;
}

bool JobProcesses::await_filters() {
  const JobDescendants::Survivors survivors =
      descendants_->kill_orphans(/*spares_ending_groups=*/!is_killed());
  for (const std::string& name : survivors.killed_writer_names) {
    report_kill(
        name, fmt::format("killed '{}', which the ranks left running with its output open", name));
  }
  if (survivors.has_ending_process) {
    waiting_time_ = {};  // it may still feed a filter
    return true;
  }
  if (!survivors.filter || job_ == nullptr) return false;
  if (waiting_time_ < filter_timeout_) return true;
  const auto& [name, rank] = *survivors.filter;
  if (is_in_final_grace_period_) {
    report_kill(name, fmt::format("killed the output filter '{}' before it finished", name));
  } else {
    report_timeout(rank.value_or(ranks_.front().rank),
                   fmt::format("its filter '{}' was killed", name));
  }
  return false;
}

// The grace period lets `save & exit 3` finish, although that exit ends the job.
void JobProcesses::schedule_writer_signal(int signal_number) {
  const bool has_exited_rank = last_exit_time_.has_value();
  writer_signal_timer_.expires_at(last_exit_time_.value_or(std::chrono::steady_clock::now()) +
                                  kGracePeriod);
  writer_signal_timer_.async_wait(
      bind_weakly([this, signal_number, has_exited_rank](const std::error_code& error) {
        if (error || job_ == nullptr || is_killed() || state_ > State::kAwaitingOutput) return;
        const std::set<std::string> names = descendants_->signal_background_writers(signal_number);
        if (names.empty()) return;
        const std::string text =
            fmt::format("sent signal {} to '{}', which the ranks left running with its output open",
                        signal_number, fmt::join(names, "', '"));
        if (has_exited_rank) context_.events.on_job_warning(job_id_, text);
        // The job's cause precedes this failure, which keeps a time limit from being withdrawn.
        context_.events.on_output_lost(job_id_, ranks_.front().rank, text);
      }));
}

// A filter's input may end only when the other processes are killed.
void JobProcesses::start_final_grace_period() {
  if (std::exchange(is_in_final_grace_period_, true)) return;
  waiting_time_ = {};
  filter_timeout_ = std::min(filter_timeout_, kGracePeriod);
}

void JobProcesses::report_kill(const std::string& name, const std::string& text) {
  if (job_ != nullptr && reported_names_.insert(name).second) {
    context_.events.on_job_warning(job_id_, text);
  }
}

void JobProcesses::report_timeout(Rank rank, const std::string& action) {
  context_.events.on_output_lost(
      job_id_, rank,
      fmt::format("{} after {} s (--filter-timeout)", action,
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
