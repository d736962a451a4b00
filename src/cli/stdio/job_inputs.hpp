// Gives each job of a command the launcher's stdin from its start. Several jobs start at different
// times and read at different rates, so each has its own offset in a file: stdin itself if that is
// regular, and otherwise a temporary copy, which grows only as the fastest job reads.
#pragma once

#include <map>
#include <optional>
#include <span>

#include "cli/request/job_request.hpp"
#include "cli/stdio/input_forwarder.hpp"
#include "os/io/file_descriptor.hpp"

namespace banyan::cli {

// Whether stdin is a file or pipe that may have data.
bool has_redirected_input();

class JobInputs {
 public:
  struct Callbacks {
    // Empty `data` ends the job's input.
    std::function<void(JobId, Bytes data)> send_input;
    // Precedes the end of each input that an error has cut short.
    std::function<void(JobId, const std::string& cause)> on_error;
  };

  // `context` must not run after the destruction.
  JobInputs(asio::io_context& context, std::span<const JobPlan> jobs, Callbacks callbacks);

  // These three ignore a job without input.
  void start_job(JobId job_id);
  void acknowledge_bytes(JobId job_id, size_t size_bytes);
  void remove_job(JobId job_id);

 private:
  struct Reader {
    uint64_t offset = 0;
    size_t window_bytes = 0;
    size_t unacknowledged_bytes = 0;
    bool is_active = false;  // from the job's start to the end of its input
  };

  void open_source();
  void copy_input(const Bytes& data);
  void trim_copy();
  void send_chunks(JobId job_id, Reader& reader);
  void send_input(JobId job_id, Bytes data) const;
  void fail_input(const std::string& cause);

  asio::io_context& context_;
  Callbacks callbacks_;
  std::map<JobId, Reader> readers_;  // of the unfinished jobs
  bool is_streamed_ = false;         // the only reader gets the data of forwarder_ directly
  std::optional<InputForwarder> forwarder_;
  std::optional<uint64_t> file_start_offset_;  // if stdin is a regular file
  os::FileDescriptor copy_;
  uint64_t copied_bytes_ = 0;
  uint64_t requested_bytes_ = 0;  // the highest offset of any reader
  bool has_copy_ended_ = false;
  std::optional<std::string> failure_cause_;  // of the forwarded input
};

}  // namespace banyan::cli
