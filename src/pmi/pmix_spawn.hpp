// PMIx_Spawn, and the lookups with which Open MPI connects a parent and its child. If Open MPI
// would tell only one rank that a spawn has failed, the job is ended with the cause.
#pragma once

#include "pmi/job_context.hpp"
#include "wire/pmi_generated.h"

namespace banyan::pmi {

class PmixSpawner {
 public:
  explicit PmixSpawner(JobContext& context) : context_(context) {}

  // Starts the child job of a PMIx_Spawn. `completion` gets its name, or an empty one after a
  // failure, unless that ends the job. It runs like the callback of JobContext::spawn_job.
  void spawn_job(const wire::pmi::SpawnJobT& message,
                 std::function<void(std::string job_name)> completion);
  // As in JobContext, for any request. A lookup between a parent and its child may end the job.
  void access_names(Rank rank, const wire::NameRequestT& request,
                    NameClient::Completion completion);

 private:
  JobContext& context_;
  bool is_open_mpi_4_ = false;  // as in the latest SpawnJob
};

}  // namespace banyan::pmi
