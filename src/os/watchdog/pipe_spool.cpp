#include "os/watchdog/pipe_spool.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <algorithm>
#include <mutex>
#include <string>
#include <vector>

#include "os/io/descriptor_passing.hpp"
#include "os/io/io.hpp"

namespace banyan::os {
namespace {

// For room in the socket of a watchdog that is stopped.
constexpr timeval kSendTimeout{.tv_sec = 1};
// A terminal returns no more at once, and splice allocates pages for the requested size.
constexpr size_t kTerminalReadSize = 4096;
// Pages are freed in steps of this size.
constexpr loff_t kReleaseSize = loff_t{64} << 10;

// Never destroyed, because threads use it until the process exits.
struct Spool {
  FileDescriptor socket;
  std::atomic<bool> has_send_failed = false;  // the latest; the next one then does not wait
  std::mutex mutex;
  FileDescriptor memory_file;
  Pipe relay;
  SpoolStates* states = nullptr;
  std::vector<uint32_t> free_indexes;
  uint32_t used_index_count = 0;
  uint64_t last_stream_id = 0;
};

Spool* spool = nullptr;

bool send_message(SpoolMessage message, int descriptor) {
  const bool is_sent = send_descriptor(spool->socket.get(), descriptor,
                                       {reinterpret_cast<char*>(&message), sizeof(message)},
                                       spool->has_send_failed ? MSG_DONTWAIT : 0);
  spool->has_send_failed = !is_sent;
  return is_sent;
}

// If the socket is full, the watchdog reads the states after the queued messages.
void report_changed_state() {
  const SpoolMessage message{.type = SpoolMessage::Type::kStatesChanged};
  ::send(spool->socket.get(), &message, sizeof(message), MSG_DONTWAIT | MSG_NOSIGNAL);
}

bool create_memory_file() {
  FileDescriptor file(::memfd_create("banyan-spool", MFD_CLOEXEC));
  if (!file || ::ftruncate(file.get(), sizeof(SpoolStates)) != 0) return false;
  void* memory =
      ::mmap(nullptr, sizeof(SpoolStates), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (memory == MAP_FAILED) return false;
  ::setsockopt(spool->socket.get(), SOL_SOCKET, SO_SNDTIMEO, &kSendTimeout, sizeof(kSendTimeout));
  if (!send_message({.type = SpoolMessage::Type::kSpool}, file.get())) {
    ::munmap(memory, sizeof(SpoolStates));
    return false;
  }
  spool->memory_file = std::move(file);
  spool->states = static_cast<SpoolStates*>(memory);
  return true;
}

bool create_relay() {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK) != 0) return false;
  Pipe relay{FileDescriptor(ends[0]), FileDescriptor(ends[1])};
  if (!send_message({.type = SpoolMessage::Type::kRelay}, relay.read_end.get())) return false;
  spool->relay = std::move(relay);
  return true;
}

loff_t get_range_offset(uint32_t state_index) { return (state_index + 1) * kSpoolRangeSize; }

void release_pages(loff_t begin_offset, loff_t end_offset) {
  if (begin_offset == end_offset) return;
  ::fallocate(spool->memory_file.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, begin_offset,
              end_offset - begin_offset);
}

}  // namespace

void PipeSpool::set_watchdog_socket(FileDescriptor socket) {
  spool = new Spool{.socket = std::move(socket)};
}

std::shared_ptr<PipeSpool> PipeSpool::create(int pipe, int file, const Options& options) {
  if (spool == nullptr) return nullptr;
  // Unlike `file`, it can be closed without a write-back.
  const FileDescriptor reference(
      ::open(("/proc/self/fd/" + std::to_string(file)).c_str(), O_PATH | O_CLOEXEC));
  std::unique_lock lock(spool->mutex);
  if (!reference || (spool->states == nullptr && !create_memory_file())) return nullptr;
  if (spool->free_indexes.empty()) {
    if (spool->used_index_count == spool->states->size()) return nullptr;
    spool->free_indexes.push_back(spool->used_index_count++);
  }
  const uint32_t index = spool->free_indexes.back();
  spool->free_indexes.pop_back();
  const uint64_t stream_id = ++spool->last_stream_id;
  const bool uses_relay = ::isatty(pipe) != 0 && (spool->relay.read_end || create_relay());
  lock.unlock();
  const std::shared_ptr<PipeSpool> result(new PipeSpool(index, options));
  result->uses_relay_ = uses_relay;
  result->state_.stream_id = stream_id;
  const bool is_sent =
      send_message({SpoolMessage::Type::kFile, index, stream_id}, reference.get()) &&
      send_message({SpoolMessage::Type::kPipe, index, stream_id}, pipe);
  return is_sent ? result : nullptr;
}

PipeSpool::PipeSpool(uint32_t state_index, const Options& options)
    : state_index_(state_index), state_((*spool->states)[state_index]) {
  const loff_t offset = get_range_offset(state_index);
  rlimit size_limit{};
  ::getrlimit(RLIMIT_FSIZE, &size_limit);
  state_.is_pipe_open = true;
  state_.has_spooled_bytes = size_limit.rlim_cur == RLIM_INFINITY;
  state_.read_offset = offset;
  state_.written_offset = offset;
  state_.write_end_offset = offset;
  state_.max_offset =
      offset + static_cast<loff_t>(std::min<uint64_t>(options.max_size_bytes, kSpoolRangeSize));
  state_.may_be_truncated = options.may_be_truncated;
}

PipeSpool::~PipeSpool() {
  abandon_stream();
  release_pages(get_range_offset(state_index_), get_range_offset(state_index_ + 1));
  const std::lock_guard lock(spool->mutex);
  spool->free_indexes.push_back(state_index_);
}

ssize_t PipeSpool::read_pipe(int pipe, std::span<uint8_t> buffer) {
  if (!uses_relay_) return read_source(pipe, buffer);
  state_.is_relaying = true;
  const ssize_t size =
      TEMP_FAILURE_RETRY(::splice(pipe, nullptr, spool->relay.write_end.get(), nullptr,
                                  std::min(buffer.size(), kTerminalReadSize), 0));
  uses_relay_ = size >= 0 || errno != EINVAL;  // before Linux 5.11
  for (auto rest = buffer.first(std::max<ssize_t>(size, 0)); !rest.empty();) {
    const ssize_t part_size = read_source(spool->relay.read_end.get(), rest);
    if (part_size <= 0) break;
    rest = rest.subspan(part_size);
  }
  state_.is_relaying = false;
  return uses_relay_ ? size : read_source(pipe, buffer);
}

ssize_t PipeSpool::read_source(int source, std::span<uint8_t> buffer) {
  const int memory_file = spool->memory_file.get();
  const loff_t offset = state_.read_offset;
  if (can_splice_ && state_.has_spooled_bytes) {
    // The kernel advances read_offset in the same call, so no kill can separate the two.
    const ssize_t size = TEMP_FAILURE_RETRY(::splice(
        source, nullptr, memory_file, &state_.read_offset, buffer.size(), SPLICE_F_NONBLOCK));
    if (size > 0) return ::pread(memory_file, buffer.data(), size, offset);
    if (size == 0 || errno == EAGAIN) return size;
    can_splice_ = false;
  }
  state_.is_reading = true;
  const ssize_t size = TEMP_FAILURE_RETRY(::read(source, buffer.data(), buffer.size()));
  if (size > 0) {
    if (state_.has_spooled_bytes && ::pwrite(memory_file, buffer.data(), size, offset) != size) {
      state_.has_spooled_bytes = false;
    }
    state_.read_offset = offset + size;
  }
  state_.is_reading = false;
  return size;
}

void PipeSpool::close_pipe() {
  state_.is_pipe_open = false;
  report_changed_state();
}

// Unlike fstat, lseek does not make NFS write back.
void PipeSpool::begin_append(int file, size_t byte_count) {
  state_.previous_file_size = ::lseek(file, 0, SEEK_END);
  state_.write_end_offset = state_.written_offset + static_cast<loff_t>(byte_count);
}

void PipeSpool::end_append() {
  const loff_t end_offset = state_.write_end_offset;
  const loff_t begin_offset = state_.written_offset.exchange(end_offset);
  release_pages(begin_offset - (begin_offset % kReleaseSize),
                end_offset - (end_offset % kReleaseSize));
}

void PipeSpool::abandon_stream() {
  if (state_.stream_id.exchange(0) != 0) report_changed_state();
}

}  // namespace banyan::os
