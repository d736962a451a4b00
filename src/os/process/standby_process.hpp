// spawn_process in two steps, of which the first needs no program.
//
// The child shares its parent's memory, so it costs a kernel task and a small stack. It blocks on a
// control socket, with default signal dispositions and no other descriptor of its parent than those
// that it was given. One message on that socket carries further descriptors and starts the program.
// execve closes the socket, which tells the parent that the child has left its memory.
#pragma once

#include <csignal>
#include <memory>

#include "os/process/descriptor_slots.hpp"

namespace banyan::os {

class StandbyProcess {
 public:
  // Between stderr and this number, the child's descriptors cannot be mapped.
  static constexpr int kFirstFreeDescriptor = 10;
  static constexpr size_t kMaxLateDescriptorCount = 6;

  static bool is_supported();

  // `descriptors` is as in ProcessOptions. The child is killed when the calling thread exits.
  // With `slots`, the call waits until the child has taken its descriptors, and its cost does not
  // grow with the caller's descriptor table. Throws std::system_error.
  explicit StandbyProcess(std::vector<DescriptorMapping> descriptors,
                          DescriptorSlots* slots = nullptr);
  // Kills and reaps the child, unless poll_execution has returned it.
  ~StandbyProcess();

  pid_t get_pid() const { return process_->get_pid(); }
  void kill_child() const { process_->signal_group(SIGKILL); }
  bool has_exited() { return process_->poll_exit().has_value(); }
  // Does not block. options.descriptors, at most kMaxLateDescriptorCount, add to or replace the
  // constructor's. options.shared_environment must stay valid until poll_execution has a result.
  void start_program(ProcessOptions options);
  // Readable once poll_execution has a result.
  int get_control_descriptor() const { return control_socket_.get(); }
  // Returns the child once it has executed the program. Throws as spawn_process does.
  std::optional<Process> poll_execution();
  // As poll_execution, but blocks.
  Process wait_for_execution();

 private:
  struct ChildState;

  void clone_child(std::vector<DescriptorMapping> descriptors, bool shares_descriptors);
  // Throws std::system_error after it has reaped the child.
  void wait_for_preparation();

  std::unique_ptr<ChildState> state_;
  FileDescriptor control_socket_;
  int send_error_number_ = 0;
  std::optional<Process> process_;
};

}  // namespace banyan::os
