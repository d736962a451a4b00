// PMIx_Spawn. If Open MPI would tell only one rank that it has failed, the job is ended with the
// cause.
#pragma once

#include "pmi/open_mpi_handshakes.hpp"

namespace banyan::pmi {

class PmixSpawner {
 public:
  PmixSpawner(JobContext& context, OpenMpiHandshakes& handshakes)
      : context_(context), handshakes_(handshakes) {}

  // Starts the child job of a PMIx_Spawn. `completion` gets its name, or an empty one after a
  // failure, unless that ends the job. It runs like the callback of JobContext::spawn_job.
  void spawn_job(const wire::pmi::SpawnJobT& message,
                 std::function<void(std::string job_name)> completion);

 private:
  JobContext& context_;
  OpenMpiHandshakes& handshakes_;
};

}  // namespace banyan::pmi
