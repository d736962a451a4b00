// The environment variables, directories and description that one job's PMIx clients need on a
// node.
#pragma once

#include <set>

#include "pmi/job_context.hpp"
#include "wire/pmi_generated.h"

namespace banyan::pmi {

struct MachineProperties {
  bool is_oversubscribed = false;  // it has more ranks than CPUs
  bool is_loopback_only = false;   // it has all nodes, and no IPv4 address except loopback
};

class JobSetup {
 public:
  JobSetup(JobContext& context, MachineProperties machine) : context_(context), machine_(machine) {}

  // Call it once. `client_socket_name` is empty if the job does not use banyan's own client.
  void build_job_variables(uint16_t port, std::string_view client_socket_name);
  std::span<const std::string> get_job_variables() const { return job_variables_; }
  // Returns variables that replace each of the user's Open MPI backing directories with a
  // subdirectory for this node.
  std::vector<std::string> separate_backing_directories(Rank rank);
  // Indexed by local rank; empty if the ranks are not bound. Call it before a rank runs.
  void set_cpu_masks(std::span<const std::vector<uint32_t>> masks);
  // Creates the job's directories, and describes the job. Throws std::system_error.
  wire::pmi::JobDescriptionT prepare_job();

 private:
  void create_job_files();

  JobContext& context_;
  MachineProperties machine_;
  std::set<std::string> backing_directories_;
  std::vector<std::string> job_variables_;
  std::vector<std::string> cpu_lists_;
  bool has_job_files_ = false;
};

}  // namespace banyan::pmi
