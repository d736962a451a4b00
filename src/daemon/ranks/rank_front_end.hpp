// A protocol over which ranks talk to their daemon.
#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "core/job/job_table.hpp"
#include "os/io/file_descriptor.hpp"

namespace banyan {

// What the front ends pass to a rank's process. The variables have distinct names, which are the
// same for all ranks of a job.
struct RankInheritance {
  struct Descriptor {
    std::string variable_name;  // set to the descriptor's number in the rank
    std::shared_ptr<const os::FileDescriptor> descriptor;
  };

  // Passes a stream socket to the rank, and returns its peer. Throws std::system_error.
  os::FileDescriptor add_socket(const char* variable_name);

  // For the front ends: the CPUs of all local ranks, by local rank; empty if they are not bound.
  std::span<const std::vector<uint32_t>> cpu_masks;
  std::vector<Descriptor> descriptors;
  // Variables that are equal for all local ranks. They are copied before attach_rank's caller
  // returns.
  std::vector<std::span<const std::string>> shared_environments;
  // Likewise, but a variable of the job or of the rank's program takes precedence.
  std::span<const std::string> default_environment;
  std::string hook_entry;                                    // for pmi::update_loader_variables
  std::vector<std::string> environment;                      // NAME=VALUE
  std::shared_ptr<const os::FileDescriptor> standard_input;  // nullptr: /dev/null
};

class RankFrontEnd {
 public:
  virtual ~RankFrontEnd() = default;
  // Called before the rank is executed. Throws std::system_error.
  virtual void attach_rank(const Job& job, Rank rank, RankInheritance& inheritance) = 0;
  // Called when the rank has exited with 0. Returns true if another process must first handle its
  // last requests; `on_handled` then runs once from the event loop, and the result becomes false.
  // The confirmation of a fence that includes the rank calls detach_rank without waiting for that.
  virtual bool defer_detachment(JobId /*job_id*/, Rank /*rank*/,
                                const std::function<void()>& /*on_handled*/) {
    return false;
  }
  // Called when the process that has called banyan_init has terminated. As detach_rank, which
  // follows later, but only for that session.
  virtual void close_libbanyan_session(JobId /*job_id*/, Rank /*rank*/) {}
  // Called when the rank's process has terminated, before its exit is reported: handles, before it
  // returns, every request that the rank has written, and closes the rank's session.
  virtual void detach_rank(JobId job_id, Rank rank) = 0;
};

}  // namespace banyan
