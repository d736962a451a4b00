// The watchdog's side of PipeSpool. It holds each stream's pipe and a reference to its file, and
// after the daemon's end appends what the file lacks. A file system can block, so all of that
// happens on a thread, which exists only once the daemon has a stream.
#pragma once

#include <chrono>
#include <functional>
#include <future>
#include <map>

#include "os/io/file_descriptor.hpp"
#include "os/watchdog/spool_layout.hpp"

namespace banyan::os {

// Must exist until the process exits.
class SpoolRecovery {
 public:
  // The thread calls has_lease.
  SpoolRecovery(FileDescriptor socket, std::function<bool()> has_lease)
      : socket_(std::move(socket)), has_lease_(std::move(has_lease)) {}

  // Call start_receiving once this is readable.
  int get_socket() const { return socket_.get(); }
  void start_receiving();
  // Call it once, after the daemon and the pipes' writers have been killed.
  void finish_recovery();
  void wait_for_recovery(std::chrono::milliseconds timeout) const;

 private:
  struct Stream {
    uint64_t id = 0;
    FileDescriptor pipe;
    FileDescriptor file;           // O_PATH
    FileDescriptor writable_file;  // stays open, because a close can wait for a file server
  };

  // Returns when every thread of the daemon has exited.
  void receive_messages();
  void remove_ended_streams();
  void recover_streams();
  // Returns false if no later byte may be appended, because the file would have a gap.
  bool append_missing_bytes(SpoolState& state, Stream& stream) const;

  FileDescriptor socket_;
  std::function<bool()> has_lease_;
  std::promise<void> writers_killed_;
  std::future<void> completion_;
  // The thread's.
  FileDescriptor memory_file_;
  FileDescriptor relay_;
  SpoolStates* states_ = nullptr;
  std::map<uint32_t, Stream> streams_;  // by the index of their state
};

}  // namespace banyan::os
