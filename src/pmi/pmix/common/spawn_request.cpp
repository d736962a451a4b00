#include "pmi/pmix/common/spawn_request.hpp"

#include "pmi/job_name.hpp"

namespace banyan::pmi {
namespace {

void append_strings(char** strings, std::vector<std::string>& list) {
  for (; strings != nullptr && *strings != nullptr; ++strings) list.emplace_back(*strings);
}

// A program's directive replaces the job's.
void add_directives(InfoSpan directives, wire::pmi::SpawnDirectivesT& result,
                    wire::SpawnProgramT& program) {
  if (const char* hosts = find_string(directives, PMIX_HOST)) result.hosts = hosts;
  if (const char* path = find_string(directives, PMIX_HOSTFILE)) result.host_file = path;
  if (const char* path = find_string(directives, PMIX_WDIR)) program.working_directory = path;
  for (const pmix_info_t& directive : directives) {
    if (std::string_view(directive.key) != PMIX_SET_ENVAR || directive.value.type != PMIX_ENVAR) {
      continue;
    }
    const pmix_envar_t& variable = directive.value.data.envar;
    if (variable.envar == nullptr || variable.value == nullptr) continue;
    program.environment.push_back(std::string(variable.envar) + '=' + variable.value);
  }
}

}  // namespace

std::optional<wire::pmi::SpawnJobT> make_spawn_request(InfoSpan directives,
                                                       std::span<const pmix_app_t> programs) {
  wire::pmi::SpawnJobT message;
  message.request = std::make_unique<wire::SpawnRequestT>();
  for (const pmix_app_t& source : programs) {
    auto& program =
        *message.request->programs.emplace_back(std::make_unique<wire::SpawnProgramT>());
    append_strings(source.argv, program.arguments);
    if (source.cmd != nullptr) {
      program.arguments.resize(std::max<size_t>(program.arguments.size(), 1));
      program.arguments.front() = source.cmd;
    }
    if (program.arguments.empty()) return std::nullopt;
    // The daemon must see this refusal, because other ranks may wait for the caller.
    if (source.maxprocs <= 0) {
      message.request->error =
          "maxprocs is " + std::to_string(source.maxprocs) + ", and must be at least 1";
    }
    program.rank_count = std::max(source.maxprocs, 0);
    append_strings(source.env, program.environment);
    if (source.cwd != nullptr) program.working_directory = source.cwd;
    auto& result =
        *message.directives.emplace_back(std::make_unique<wire::pmi::SpawnDirectivesT>());
    add_directives(directives, result, program);
    add_directives({source.info, source.info == nullptr ? 0 : source.ninfo}, result, program);
  }
  if (programs.empty()) return std::nullopt;
  const char* personality = find_string(directives, PMIX_PERSONALITY);
  message.is_open_mpi_4 = personality != nullptr && std::string_view(personality) == "ompi";
  return message;
}

void send_spawn_request(ServiceClient& service, const ProgramHandle& caller,
                        wire::pmi::SpawnJobT request,
                        std::function<void(SpawnOutcome)> completion) {
  request.request->rank = caller->rank;
  if (make_frame(request).header.size() > kMaxValueSize) {  // no frame can carry it
    completion({PMIX_ERR_OUT_OF_RESOURCE});
    return;
  }
  service.send_request(
      std::move(request), {},
      [completion = std::move(completion)](const auto* response, const Bytes& name) {
        const std::string job_name(as_string_view(name.get_span()));
        if (!parse_job_id(job_name)) {
          completion({response == nullptr ? PMIX_ERR_UNREACH : PMIX_ERR_JOB_FAILED_TO_LAUNCH});
          return;
        }
        completion({PMIX_SUCCESS, job_name});
      });
}

}  // namespace banyan::pmi
