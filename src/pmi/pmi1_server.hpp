// Serves PMI-1.1 to one job's local ranks, each over an inherited socket. Until a rank initializes,
// the sockets are its only cost.
#pragma once

#include "os/file_descriptor.hpp"
#include "pmi/job_context.hpp"

namespace banyan::pmi {

class Pmi1KeySpace;

class Pmi1Server {
 public:
  // is_oversubscribed: the machine has more ranks than CPUs.
  Pmi1Server(JobContext& context, bool is_oversubscribed);
  ~Pmi1Server();

  // Appends the rank's variables except PMI_FD, and returns the socket for that one. Throws
  // std::system_error.
  os::FileDescriptor attach_rank(Rank rank, std::vector<std::string>& environment);
  // Handles the requests that the rank has written, and closes its socket.
  void detach_rank(Rank rank);

 private:
  class Connection;

  // Does nothing after the first call.
  void start_service();

  JobContext& context_;
  std::vector<std::string> job_variables_;
  std::optional<std::string> process_mapping_;
  std::unique_ptr<Pmi1KeySpace> key_space_;
  std::map<Rank, std::shared_ptr<Connection>> connections_;
};

}  // namespace banyan::pmi
