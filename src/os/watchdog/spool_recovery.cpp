#include "os/watchdog/spool_recovery.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <string>

#include "os/io/descriptor_passing.hpp"
#include "os/io/io.hpp"
#include "os/process/resources.hpp"

namespace banyan::os {
namespace {

constexpr loff_t kBufferSize = loff_t{64} << 10;

// Appends the results of read_bytes up to end_offset, or until it has none. Returns false if a
// write fails.
template <typename ReadBytes>
bool append_bytes(SpoolState& state, loff_t end_offset, int file, ReadBytes read_bytes) {
  std::array<char, kBufferSize> buffer;
  while (state.written_offset < end_offset) {
    const ssize_t size =
        read_bytes(buffer.data(), std::min(kBufferSize, end_offset - state.written_offset));
    if (size <= 0) break;
    if (write_fully(file, {buffer.data(), static_cast<size_t>(size)}) != 0) return false;
    state.written_offset += size;
  }
  return true;
}

// The file's growth tells how far the daemon's last write has got.
bool resolve_interrupted_write(SpoolState& state, int file) {
  const loff_t size = state.write_end_offset.exchange(0) - state.written_offset;
  if (size <= 0) return true;
  struct stat status {};
  if (state.previous_file_size < 0 || ::fstat(file, &status) != 0) return false;
  state.written_offset += std::clamp<loff_t>(status.st_size - state.previous_file_size, 0, size);
  return true;
}

}  // namespace

void SpoolRecovery::start_receiving() {
  char byte = 0;
  if (completion_.valid() || ::recv(socket_.get(), &byte, 1, MSG_PEEK | MSG_DONTWAIT) <= 0) return;
  try {
    raise_descriptor_limit();
    completion_ =
        std::async(std::launch::async, [this, writers_killed = writers_killed_.get_future()] {
          receive_messages();
          // The job can end while the killed ranks are still releasing their memory.
          recover_streams();
          writers_killed.wait();
          recover_streams();
        });
  } catch (const std::system_error&) {
    socket_.reset();  // this closes the queued pipes, and the daemon's further messages fail
  }
}

void SpoolRecovery::finish_recovery() {
  start_receiving();
  if (completion_.valid()) writers_killed_.set_value();
}

void SpoolRecovery::wait_for_recovery(std::chrono::milliseconds timeout) const {
  if (completion_.valid()) completion_.wait_for(timeout);
}

void SpoolRecovery::receive_messages() {
  using enum SpoolMessage::Type;
  while (true) {
    if (!wait_until_readable(socket_.get(), {})) remove_ended_streams();
    SpoolMessage message;
    FileDescriptor descriptor = receive_descriptor(
        socket_.get(), {reinterpret_cast<char*>(&message), sizeof(message)}, /*flags=*/0);
    if (message.type == kNone) return;
    if (message.type == kSpool) {
      memory_file_ = std::move(descriptor);
      void* memory = ::mmap(nullptr, sizeof(SpoolStates), PROT_READ | PROT_WRITE, MAP_SHARED,
                            memory_file_.get(), 0);
      if (memory != MAP_FAILED) states_ = static_cast<SpoolStates*>(memory);
    } else if (message.type == kRelay) {
      relay_ = std::move(descriptor);
    } else if (message.type == kFile && states_ != nullptr) {
      streams_[message.state_index] = {.id = message.stream_id, .file = std::move(descriptor)};
    } else if (message.type == kPipe && streams_.contains(message.state_index)) {
      streams_[message.state_index].pipe = std::move(descriptor);
    }
  }
}

void SpoolRecovery::remove_ended_streams() {
  for (auto entry = streams_.begin(); entry != streams_.end();) {
    const SpoolState& state = (*states_)[entry->first];
    if (!state.is_pipe_open) entry->second.pipe.reset();
    entry = state.stream_id == entry->second.id ? std::next(entry) : streams_.erase(entry);
  }
}

bool SpoolRecovery::append_missing_bytes(SpoolState& state, Stream& stream) const {
  const int pipe = stream.pipe.get();
  const bool has_pipe_data =
      ::fcntl(pipe, F_SETFL, O_NONBLOCK) == 0 && wait_until_readable(pipe, {});
  if (state.written_offset >= state.read_offset && !has_pipe_data && !state.is_relaying) {
    return true;
  }
  if (!stream.writable_file) {
    const std::string path = "/proc/self/fd/" + std::to_string(stream.file.get());
    stream.writable_file.reset(::open(path.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC));
  }
  const int file = stream.writable_file.get();
  const auto read_spool = [&](char* buffer, size_t size) -> ssize_t {
    if (!state.has_spooled_bytes) return 0;
    return ::pread(memory_file_.get(), buffer, size, state.written_offset);
  };
  const auto read_pipe = [&](char* buffer, size_t size) {
    const ssize_t relayed_size = state.is_relaying ? ::read(relay_.get(), buffer, size) : 0;
    return relayed_size > 0 ? relayed_size : ::read(pipe, buffer, size);
  };
  const loff_t spool_end_offset = std::min(state.read_offset, state.max_offset);
  return append_bytes(state, spool_end_offset, file, read_spool) &&
         state.written_offset >= spool_end_offset && !state.is_reading &&
         append_bytes(state, state.max_offset, file, read_pipe);
}

void SpoolRecovery::recover_streams() {
  remove_ended_streams();
  // Several streams can have one file, so all sizes are read before the first write.
  std::erase_if(streams_, [this](const auto& entry) {
    return !resolve_interrupted_write((*states_)[entry.first], entry.second.file.get());
  });
  for (auto& [index, stream] : streams_) {
    SpoolState& state = (*states_)[index];
    if ((state.may_be_truncated && !has_lease_()) || !append_missing_bytes(state, stream)) {
      state.stream_id = 0;
    }
  }
}

}  // namespace banyan::os
