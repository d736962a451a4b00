// The processes of one node:
//
//   starter     what the spawner executed. Waits for release_starter, then exits, which ends ssh.
//   watchdog    leads a new session and outlives the starter. When the daemon exits, the
//    |          lease expires, or on SIGTERM, SIGINT or SIGHUP, it kills all descendants and exits.
//    |          Inside a Slurm job it ignores these signals. During the kill delay, or if it was
//    |          suspended itself, it only stops the ranks, and continues them at a renewal.
//    `- daemon  kills its descendants on its own way out too, in case the watchdog is dead.
//
// The watchdog's and the daemon's stdin, stdout and stderr are /dev/null. If one of the two is
// stopped, the kernel continues it when the other exits, so that it can clean up. Both remove
// the files of every TemporaryPath once the descendants are gone. The watchdog then completes the
// file of every PipeSpool.
#pragma once

#include <chrono>
#include <string>
#include <string_view>

#include "os/io/file_descriptor.hpp"
#include "os/watchdog/exit_message.hpp"

namespace banyan::os {

struct StarterRelease {
  int exit_status = 0;
  std::string message;
};

// The starter's side of Watchdog::release_starter. Blocks until `socket` is readable.
StarterRelease receive_release(int socket);

// The daemon's handle to its watchdog and its starter.
class Watchdog {
 public:
  using Deadline = std::chrono::steady_clock::time_point;  // CLOCK_MONOTONIC

  struct Options {
    // The starter may be a descendant of another node's daemon. Costs one more fork.
    bool may_descend_from_daemon = true;
    // The daemon may execute the starters of other nodes. Makes `become_subreapers` wait for the
    // watchdog.
    bool may_execute_starters = true;
  };

  // Forks the watchdog and the daemon, and returns only in the daemon. The caller must have one
  // thread, no io_context yet, and have read what it needs from stdin. Calls
  // raise_descriptor_limit. Throws std::system_error, in the starter only.
  static Watchdog start(Options options);
  // As start, but the caller, which must lead a session, becomes the watchdog. Another process has
  // the starter's role, at the other end of the SOCK_SEQPACKET `starter_socket`. The watchdog is
  // armed at once, so the daemon must not spawn other nodes.
  static Watchdog start_in_caller(FileDescriptor starter_socket);

  Watchdog(const Watchdog&) = delete;
  Watchdog& operator=(const Watchdog&) = delete;
  // Calls kill_descendants.
  ~Watchdog();

  // The starter prints `message`, unless it is empty, as a line on its stderr and exits with
  // `exit_status`. Later calls do nothing. If the daemon exits first, the status is 125.
  void release_starter(int exit_status, std::string_view message = {});
  // Returns once the daemon and the watchdog (unless it is dead) are both subreapers.
  void become_subreapers();
  // Replaces the deadline, also by an earlier one. The first is 20 s after the start.
  // Thread-safe and non-blocking; extending an unexpired lease makes no system call.
  void extend_lease(Deadline deadline);
  // For this long after the deadline, the descendants are only stopped. Thread-safe.
  void set_kill_delay(std::chrono::microseconds delay);
  // Replaces what the watchdog sends after it has killed all descendants, unless the lease has
  // expired. Non-blocking, and for one thread.
  void set_exit_messages(const ExitMessages& messages);
  // Thread-safe and final: the node is about to end for a cause that needs no message.
  void suppress_exit_messages();
  // A new descriptor that becomes readable when the watchdog has died.
  FileDescriptor open_death_descriptor() const;
  // Cleans up as exit_daemon does, and lets the watchdog exit without waiting for the daemon. The
  // daemon must exit next, and none of its threads may start another process.
  void dismiss();
  // Calls kill_descendants, then _exit: for a daemon that exits without running destructors.
  [[noreturn]] static void exit_daemon(int exit_status);
  // As exit_daemon, after the watchdog's death. Sends the exit messages in its place.
  [[noreturn]] void exit_without_watchdog(int exit_status);

 private:
  struct SharedState;

  Watchdog(FileDescriptor starter_socket, FileDescriptor watchdog_socket,
           FileDescriptor watchdog_pidfd, SharedState* shared_state, bool is_armed);
  static Watchdog fork_daemon(FileDescriptor& starter_socket, bool is_armed);

  FileDescriptor starter_socket_;
  FileDescriptor watchdog_socket_;
  FileDescriptor watchdog_pidfd_;
  SharedState* shared_state_;  // in memory shared with the watchdog
  bool is_armed_;
};

}  // namespace banyan::os
