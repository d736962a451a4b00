#include "pmi/pmix/job_setup.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/stat.h>

#include <filesystem>

#include "os/process/environment.hpp"
#include "pmi/job_description.hpp"
#include "pmi/job_layout.hpp"
#include "pmi/mpich_files.hpp"
#include "pmi/pmix/client_files.hpp"
#include "pmi/pmix/client_listener.hpp"
#include "pmi/pmix/open_mpi_parameters.hpp"
#include "pmi/pmix/pmix_limits.hpp"
#include "pmi/pmix/pmix_listener.hpp"

namespace banyan::pmi {
namespace {

constexpr std::array kBackingDirectoryVariables{
    "OMPI_MCA_btl_vader_backing_directory", "OMPI_MCA_btl_sm_backing_directory",
    "OMPI_MCA_osc_sm_backing_directory", "OMPI_MCA_osc_rdma_backing_directory"};

bool has_interface_list(const wire::JobSpecT& spec) {
  return find_job_parameter(spec, "opal_btl_tcp_if_include") ||
         find_job_parameter(spec, "opal_btl_tcp_if_exclude");
}

}  // namespace

void JobSetup::build_job_variables(uint16_t port, std::string_view client_socket_name) {
  // With any other schizo component, Open MPI 4 does not look for a PMIx server.
  job_variables_ = {"PMIX_NAMESPACE=" + context_.get_job_name(), "PMIX_SECURITY_MODE=native",
                    "PMIX_GDS_MODULE=hash", "OMPI_MCA_schizo=ompi"};
  // Otherwise a client of release 3 assumes a server of 3.0, and takes the values of all ranks of
  // another job for job keys. Later clients infer this release from the variables below.
  job_variables_.emplace_back("PMIX_VERSION=4.1.0");
  for (const char* version : {"41", "4", "3", "21"}) {
    job_variables_.push_back(
        fmt::format("PMIX_SERVER_URI{}={}.0;tcp4://127.0.0.1:{}", version, kServerNamespace, port));
  }
  job_variables_.push_back(fmt::format("{}={}", kClientSocketVariable, client_socket_name));
  // From 5.0.12 on, libpmix would otherwise continue without a server after 60 s.
  job_variables_.emplace_back("PMIX_MCA_ptl_base_handshake_wait_time=0");
  for (const char* name : kBackingDirectoryVariables) {
    context_.add_default_variable(name, context_.get_session_directory());
  }
  // The treematch component exits when it cannot get the PMIX_NODEID of a remote rank, which is not
  // registered in a large job and which OpenPMIx 4.2.2 never returns.
  const bool has_remote_ranks = context_.get_job().map.get_all_nodes().size() > 1;
  if (has_remote_ranks) context_.add_default_variable("OMPI_MCA_topo", "basic");
  if (machine_.is_oversubscribed) context_.add_default_variable("OMPI_MCA_mpi_oversubscribe", "1");
  // The TCP transport excludes loopback by default, and refuses to have both interface lists. Ranks
  // of different jobs use it even on one node.
  if (machine_.is_loopback_only && !has_interface_list(context_.get_job().spec)) {
    context_.add_default_variable("OMPI_MCA_btl_tcp_if_include", "lo");
  }
}

// Open MPI names its files by host, job and local rank, which nodes of one machine have in common.
std::vector<std::string> JobSetup::separate_backing_directories(Rank rank) {
  const wire::JobSpecT& spec = context_.get_job().spec;
  const wire::ProgramT& program = *spec.programs.at(get_program_index(spec.programs, rank));
  std::vector<std::string> variables;
  for (const char* name : kBackingDirectoryVariables) {
    auto parent = os::find_variable(program.environment, name);
    if (!parent) parent = os::find_variable(spec.environment, name);
    if (!parent) continue;
    const auto directory = std::filesystem::path(spec.working_directory) /
                           program.working_directory / *parent /
                           std::filesystem::path(context_.get_session_directory()).filename();
    backing_directories_.insert(directory);
    variables.push_back(fmt::format("{}={}", name, directory.string()));
  }
  return variables;
}

void JobSetup::set_cpu_masks(std::span<const std::vector<uint32_t>> masks) {
  if (!cpu_lists_.empty()) return;
  for (const auto& mask : masks) cpu_lists_.push_back(fmt::to_string(fmt::join(mask, ",")));
}

void JobSetup::create_job_files() {
  if (has_job_files_) return;
  context_.create_session_directory();
  const Job& job = context_.get_job();
  for (const Rank rank : job.local_ranks.to_vector()) {
    const std::string directory = fmt::format("{}/{}", context_.get_session_directory(), rank);
    if (::mkdir(directory.c_str(), S_IRWXU) != 0 && errno != EEXIST) {
      throw std::system_error(errno, std::generic_category(), "cannot create " + directory);
    }
  }
  for (const std::string& directory : backing_directories_) {
    // After a failure, Open MPI reports the directory if it needs it.
    if (::mkdir(directory.c_str(), S_IRWXU) == 0) context_.add_temporary_path(directory);
  }
  // MPICH can be built for PMIx.
  const uint32_t node_id = get_mpich_node_id(job.map, *job.local_ranks.find_next(0));
  for (const std::string& path : get_named_files(context_.get_job_name(), node_id)) {
    context_.add_temporary_path(path);
  }
  has_job_files_ = true;
}

wire::pmi::JobDescriptionT JobSetup::prepare_job() {
  create_job_files();
  const Job& job = context_.get_job();
  wire::pmi::JobDescriptionT message = describe_job(job.spec, job.map, context_.get_node_index());
  message.is_oversubscribed = machine_.is_oversubscribed;
  message.first_node_rank = job.first_node_rank;
  message.cpu_lists = cpu_lists_;
  message.session_directory = context_.get_session_directory();
  return message;
}

}  // namespace banyan::pmi
