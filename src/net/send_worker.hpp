// A thread that runs the send() of one buffer while the event loop encrypts the next one.
//
// It starts in the first fast transfer, and works only while half of the CPUs are idle: it polls,
// because a wake-up would cost the event loop nearly as much as the send().
#pragma once

#include <sys/types.h>

#include <atomic>
#include <chrono>
#include <functional>
#include <thread>
#include <vector>

#include "wire/bytes.hpp"

namespace banyan::net {

// Never blocks. Returns the number of bytes that `socket` accepted, or -1 if it has failed.
ssize_t send_available(int socket, ByteSpan bytes);
bool is_machine_half_idle();

// All methods are called from one thread.
class SendWorker {
 public:
  struct Result {
    ByteSpan bytes;      // valid until the next start_send
    ssize_t sent_count;  // of send_available
  };

  // can_poll is called from both threads.
  explicit SendWorker(std::function<bool()> can_poll) : can_poll_(std::move(can_poll)) {}
  SendWorker(const SendWorker&) = delete;
  SendWorker& operator=(const SendWorker&) = delete;
  ~SendWorker();

  // Returns false if the caller must send `buffer` itself. Otherwise it exchanges `buffer` for a
  // spare one, and finish_send must precede the next write to `socket` and its closing.
  bool start_send(int socket, std::vector<uint8_t>& buffer);
  // Runs the send() itself if the thread has not begun it.
  Result finish_send();

 private:
  enum class State : uint8_t { kEmpty, kSubmitted, kSending, kDone };

  void wake_if_useful();
  void run_thread();
  void poll_for_sends();
  // Returns false if no send is in the state kSubmitted.
  bool run_submitted_send();

  std::function<bool()> can_poll_;
  std::atomic<State> state_ = State::kEmpty;
  // These three belong to the thread that sets kSending, and otherwise to the caller.
  int socket_ = -1;
  std::vector<uint8_t> buffer_;
  ssize_t sent_count_ = 0;

  std::atomic<bool> is_polling_ = false;
  std::atomic<bool> is_stopping_ = false;
  uint64_t refused_count_ = 0;
  std::chrono::steady_clock::time_point check_time_;
  std::thread thread_;
};

}  // namespace banyan::net
