// Gives ranks their own part of the GPU lists that their environment has on a node. Jobs that share
// the node get disjoint parts, by one reservation per use of a GPU (os/io/abstract_name.hpp).
#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "core/base/index_set.hpp"
#include "core/base/types.hpp"
#include "os/io/file_descriptor.hpp"
#include "wire/job_spec_generated.h"

namespace banyan {

class GpuAssignment {
 public:
  // Binds the local `ranks` of `program`, if it has a gpu_binding. The first of `local_ranks` takes
  // the first entry of listed_gpus. Throws std::runtime_error if the node lacks a listed GPU.
  void add_program(const wire::ProgramT& program, const IndexSet& ranks,
                   const IndexSet& local_ranks, std::span<const std::string> job_environment,
                   std::span<const std::string> explicit_variable_names);
  // Empty if every rank has the GPUs that it should have.
  const std::string& get_warning() const { return warning_; }
  void append_rank_variables(Rank rank, std::vector<std::string>& environment) const;
  void release_gpus() { reservations_.clear(); }

 private:
  // Returns indexes into `gpus`. `scope` identifies the numbering of the GPUs.
  std::vector<size_t> reserve_gpus(const wire::GpuBindingT& binding,
                                   std::span<const std::string> gpus, const std::string& scope);

  std::map<Rank, std::vector<std::string>> rank_variables_;
  std::map<std::string, os::FileDescriptor> reservations_;
  size_t shared_use_count_ = 0;  // of GPUs that ranks have got without a reservation
  std::string warning_;
};

}  // namespace banyan
