// PMIx_Spawn, as a request for a child job.
#pragma once

#include "pmi/pmix/common/service_client.hpp"

namespace banyan::pmi {

struct SpawnOutcome {
  pmix_status_t status = PMIX_SUCCESS;
  std::string job_name;
};

// Returns nullopt if there is no program, or one lacks a command.
std::optional<wire::pmi::SpawnJobT> make_spawn_request(InfoSpan directives,
                                                       std::span<const pmix_app_t> programs);
void send_spawn_request(ServiceClient& service, const ProgramHandle& caller,
                        wire::pmi::SpawnJobT request, std::function<void(SpawnOutcome)> completion);

}  // namespace banyan::pmi
