#include "cli/stdio/job_inputs.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>

#include "os/io/io.hpp"
#include "os/io/system_error.hpp"

namespace banyan::cli {
namespace {

constexpr size_t kChunkBytes = size_t{64} << 10;
// Unacknowledged input, of all jobs and of one.
constexpr size_t kTotalWindowBytes = size_t{16} << 20;
constexpr size_t kMinWindowBytes = size_t{4} << 10;
constexpr size_t kMaxWindowBytes = size_t{512} << 10;
// Of piped input that an unfinished job has not read.
constexpr uint64_t kMaxCopyBytes = uint64_t{1} << 30;
constexpr uint64_t kTrimIntervalBytes = uint64_t{16} << 20;

// Throws std::system_error.
os::FileDescriptor create_unnamed_file() {
  std::string path = std::filesystem::temp_directory_path() / "banyan-stdin-XXXXXX";
  os::FileDescriptor file(os::check_result(::mkostemp(path.data(), O_CLOEXEC), path.c_str()));
  ::unlink(path.c_str());
  return file;
}

}  // namespace

bool has_redirected_input() {
  struct stat status {};
  if (::fstat(STDIN_FILENO, &status) != 0) return false;
  if (S_ISREG(status.st_mode)) return status.st_size > ::lseek(STDIN_FILENO, 0, SEEK_CUR);
  pollfd request{.fd = STDIN_FILENO, .events = POLLIN};
  ::poll(&request, 1, 0);
  return S_ISFIFO(status.st_mode) && request.revents != POLLHUP;
}

JobInputs::JobInputs(asio::io_context& context, std::span<const JobPlan> jobs, Callbacks callbacks)
    : context_(context), callbacks_(std::move(callbacks)) {
  const size_t window_bytes = std::clamp(kTotalWindowBytes / std::max<size_t>(jobs.size(), 1),
                                         kMinWindowBytes, kMaxWindowBytes);
  for (const JobPlan& job : jobs) {
    if (job.spec.has_input) readers_[job.spec.job_id].window_bytes = window_bytes;
  }
  is_streamed_ = readers_.size() == 1;
}

void JobInputs::start_job(JobId job_id) {
  const auto entry = readers_.find(job_id);
  if (entry == readers_.end()) return;
  if (!forwarder_ && !file_start_offset_) open_source();
  if (is_streamed_) return;
  entry->second.is_active = true;
  send_chunks(job_id, entry->second);
}

void JobInputs::open_source() {
  if (!is_streamed_ && os::is_regular_file(STDIN_FILENO)) {
    file_start_offset_ = std::max<off_t>(::lseek(STDIN_FILENO, 0, SEEK_CUR), 0);
    return;
  }
  forwarder_.emplace(
      context_,
      [this, job_id = readers_.begin()->first](Bytes data) {
        is_streamed_ ? send_input(job_id, std::move(data)) : copy_input(data);
      },
      [this](int error_number) { fail_input(std::generic_category().message(error_number)); });
}

void JobInputs::acknowledge_bytes(JobId job_id, size_t size_bytes) {
  const auto entry = readers_.find(job_id);
  if (entry == readers_.end()) return;
  if (is_streamed_) {
    if (forwarder_) forwarder_->acknowledge_bytes(size_bytes);
    return;
  }
  Reader& reader = entry->second;
  reader.unacknowledged_bytes -= std::min(size_bytes, reader.unacknowledged_bytes);
  send_chunks(job_id, reader);
}

void JobInputs::remove_job(JobId job_id) { readers_.erase(job_id); }

void JobInputs::copy_input(const Bytes& data) {
  if (has_copy_ended_) return;
  try {
    if (!data.empty()) {
      if (!copy_) copy_ = create_unnamed_file();
      if (const int error_number = os::write_fully(copy_.get(), as_string_view(data.get_span()))) {
        throw std::system_error(error_number, std::generic_category());
      }
      copied_bytes_ += data.size();
      if (copied_bytes_ % kTrimIntervalBytes < data.size()) trim_copy();
    }
  } catch (const std::system_error& error) {
    fail_input(fmt::format("cannot keep a copy for the members in TMPDIR: {}", error.what()));
  }
  has_copy_ended_ = data.empty() || failure_cause_;
  for (auto& [job_id, reader] : readers_) send_chunks(job_id, reader);
}

void JobInputs::trim_copy() {
  uint64_t min_offset = copied_bytes_;
  for (const auto& [job_id, reader] : readers_) min_offset = std::min(min_offset, reader.offset);
  // Without support for holes, the copy only takes more space.
  ::fallocate(copy_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0,
              static_cast<off_t>(min_offset));
  if (copied_bytes_ - min_offset <= kMaxCopyBytes) return;
  fail_input(fmt::format("one member is over {} GiB ahead of another; redirect stdin from a file",
                         kMaxCopyBytes >> 30));
}

void JobInputs::send_chunks(JobId job_id, Reader& reader) {
  while (reader.is_active && reader.unacknowledged_bytes < reader.window_bytes) {
    std::vector<uint8_t> chunk(std::min(kChunkBytes, reader.window_bytes));
    ssize_t size = 0;
    if (file_start_offset_ || reader.offset < copied_bytes_) {
      size = TEMP_FAILURE_RETRY(
          ::pread(file_start_offset_ ? STDIN_FILENO : copy_.get(), chunk.data(), chunk.size(),
                  static_cast<off_t>(file_start_offset_.value_or(0) + reader.offset)));
    } else if (!has_copy_ended_) {
      return;
    }
    if (size < 0) callbacks_.on_error(job_id, std::generic_category().message(errno));
    chunk.resize(std::max<ssize_t>(size, 0));
    reader.is_active = !chunk.empty();
    reader.offset += chunk.size();
    reader.unacknowledged_bytes += chunk.size();
    send_input(job_id, Bytes::copy_from(chunk));
    if (forwarder_ && reader.offset > requested_bytes_) {
      forwarder_->acknowledge_bytes(reader.offset - std::exchange(requested_bytes_, reader.offset));
    }
  }
}

void JobInputs::fail_input(const std::string& cause) {
  if (!failure_cause_) failure_cause_ = cause;
}

void JobInputs::send_input(JobId job_id, Bytes data) const {
  if (data.empty() && failure_cause_) callbacks_.on_error(job_id, *failure_cause_);
  callbacks_.send_input(job_id, std::move(data));
}

}  // namespace banyan::cli
