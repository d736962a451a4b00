#include "daemon/ranks/input_front_end.hpp"

#include <fmt/format.h>
#include <poll.h>

#include <asio/posix/stream_descriptor.hpp>
#include <asio/steady_timer.hpp>
#include <asio/write.hpp>

#include "os/io/io.hpp"
#include "os/process/process_info.hpp"

namespace banyan {
namespace {

constexpr uint64_t kMaxBacklogBytes = uint64_t{16} << 20;
constexpr std::chrono::seconds kStallTimeout{10};
constexpr std::chrono::milliseconds kStallPollInterval{250};

bool has_read_end(asio::posix::stream_descriptor& write_end) {
  pollfd request{.fd = write_end.native_handle()};
  return write_end.is_open() && ::poll(&request, 1, 0) <= 0;  // otherwise POLLERR
}

}  // namespace

// The stdin of one job's local ranks.
class InputFrontEnd::JobInput : public std::enable_shared_from_this<JobInput> {
 public:
  JobInput(asio::io_context& context, JobRunner& runner, const Job& job)
      : context_(context),
        runner_(runner),
        job_id_(job.id),
        is_for_all_ranks_(job.spec.has_input_for_all_ranks),
        is_redirected_(job.spec.is_input_redirected),
        stall_timer_(context) {}

  void add_reader(Rank rank, os::FileDescriptor write_end) {
    readers_.try_emplace(rank, Reader{{context_, write_end.release()}});
  }

  // Returns whether a reader is left.
  bool handle_exit(Rank rank) {
    const auto entry = readers_.find(rank);
    if (entry != readers_.end() && !(is_redirected_ && has_read_end(entry->second.write_end))) {
      readers_.erase(entry);
      update_backlog();
    }
    return !readers_.empty();
  }

  // Pending writes keep this object alive.
  void close_pipes() { readers_.clear(); }

  void add_chunk(const Bytes& data) {
    if (data.empty()) {
      has_ended_ = true;
    } else {
      chunks_.emplace(received_bytes_, Bytes::copy_from(data.get_span()));
      received_bytes_ += data.size();
    }
    for (auto& [rank, reader] : readers_) write_next_chunk(rank, reader);
    update_backlog();
  }

 private:
  struct Reader {
    asio::posix::stream_descriptor write_end;
    uint64_t offset = 0;
    std::chrono::milliseconds stall_time{};  // at stalled_offset_, while it was not stopped
    bool is_writing = false;
    bool is_abandoned = false;  // the input beyond its current chunk is discarded
  };

  void write_next_chunk(Rank rank, Reader& reader) {
    if (reader.is_writing || !reader.write_end.is_open()) return;
    const auto chunk = chunks_.find(reader.offset);
    if (chunk == chunks_.end()) {
      if (has_ended_) reader.write_end.close();
      return;
    }
    reader.is_writing = true;
    const std::function on_written = [self = shared_from_this(), rank, data = chunk->second](
                                         std::error_code error, size_t /*size*/) {
      self->finish_write(rank, error ? 0 : data.size());
    };
    asio::async_write(reader.write_end, asio::buffer(chunk->second.data(), chunk->second.size()),
                      on_written);
  }

  // size_bytes is 0 if the rank has closed the pipe.
  void finish_write(Rank rank, size_t size_bytes) {
    const auto entry = readers_.find(rank);
    if (entry == readers_.end()) return;
    Reader& reader = entry->second;
    if (size_bytes == 0) {
      reader.write_end.close();
    } else if (reader.is_abandoned) {
      runner_.abort_job(job_id_, kLaunchFailureStatus,
                        fmt::format("rank {} lost part of its stdin: it read none for {} s while "
                                    "another rank was {} MiB ahead",
                                    rank, kStallTimeout.count(), kMaxBacklogBytes >> 20));
      return;
    } else {
      reader.is_writing = false;
      reader.offset += size_bytes;
      consumed_bytes_ = std::max(consumed_bytes_, reader.offset);
      if (!is_for_all_ranks_) runner_.get_stdio_relay().report_input_consumed(job_id_, size_bytes);
      write_next_chunk(rank, reader);
    }
    update_backlog();
  }

  void update_backlog() {
    uint64_t min_offset = received_bytes_;
    for (const auto& [rank, reader] : readers_) {
      if (reader.write_end.is_open() && !reader.is_abandoned) {
        min_offset = std::min(min_offset, reader.offset);
      }
    }
    chunks_.erase(chunks_.begin(), chunks_.lower_bound(min_offset));
    const uint64_t backlog_bytes = received_bytes_ - min_offset;
    const uint64_t excess_bytes = backlog_bytes - std::min(backlog_bytes, kMaxBacklogBytes);
    runner_.get_stdio_relay().report_input_progress(job_id_, consumed_bytes_, excess_bytes);
    if (excess_bytes == 0 || has_ended_) {
      stalled_offset_.reset();
    } else if (std::exchange(stalled_offset_, min_offset) != min_offset) {
      for (auto& [rank, reader] : readers_) reader.stall_time = {};
      schedule_stall_poll();
    }
  }

  void schedule_stall_poll() {
    stall_timer_.expires_after(kStallPollInterval);
    stall_timer_.async_wait([weak_self = weak_from_this()](std::error_code error) {
      if (const auto self = weak_self.lock(); self && !error) self->abandon_stalled_readers();
    });
  }

  void abandon_stalled_readers() {
    if (!stalled_offset_) return;
    schedule_stall_poll();
    for (auto& [rank, reader] : readers_) {
      if (reader.offset != stalled_offset_ ||
          os::read_process_state(runner_.find_rank_pid(job_id_, rank)).letter == 'T') {
        continue;
      }
      reader.stall_time += kStallPollInterval;
      reader.is_abandoned |= reader.stall_time >= kStallTimeout;
    }
    update_backlog();
  }

  asio::io_context& context_;
  JobRunner& runner_;
  JobId job_id_;
  bool is_for_all_ranks_;
  bool is_redirected_;
  std::map<Rank, Reader> readers_;
  std::map<uint64_t, Bytes> chunks_;  // by offset, from that of the slowest reader
  uint64_t received_bytes_ = 0;
  uint64_t consumed_bytes_ = 0;  // by the fastest reader
  bool has_ended_ = false;
  std::optional<uint64_t> stalled_offset_;  // while the backlog is too large
  asio::steady_timer stall_timer_;
};

InputFrontEnd::InputFrontEnd(asio::io_context& context, JobRunner& runner, JobTable& job_table)
    : context_(context), runner_(runner) {
  job_table.add_observer(*this);
  runner.get_stdio_relay().set_input_handler([this](JobId job_id, const Bytes& data) {
    if (const auto entry = jobs_.find(job_id); entry != jobs_.end()) {
      entry->second->add_chunk(data);
    } else {
      // A node whose ranks have exited must not hold up the others.
      runner_.get_stdio_relay().report_input_progress(job_id, 0, 0);
    }
  });
}

void InputFrontEnd::attach_rank(const Job& job, Rank rank, RankInheritance& inheritance) {
  if (!job.spec.has_input || (rank != 0 && !job.spec.has_input_for_all_ranks)) return;
  os::Pipe pipe = os::create_pipe();
  inheritance.standard_input = std::make_shared<os::FileDescriptor>(std::move(pipe.read_end));
  std::shared_ptr<JobInput>& input = jobs_[job.id];
  if (!input) input = std::make_shared<JobInput>(context_, runner_, job);
  input->add_reader(rank, std::move(pipe.write_end));
}

void InputFrontEnd::detach_rank(JobId job_id, Rank rank) {
  const auto entry = jobs_.find(job_id);
  if (entry != jobs_.end() && !entry->second->handle_exit(rank)) jobs_.erase(entry);
}

void InputFrontEnd::on_job_removed(const Job& job) {
  if (const auto entry = jobs_.extract(job.id)) entry.mapped()->close_pipes();
}

}  // namespace banyan
