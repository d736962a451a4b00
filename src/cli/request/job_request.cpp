#include "cli/request/job_request.hpp"

#include <paths.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <asio/ip/host_name.hpp>
#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <memory>
#include <system_error>

#include "cli/request/gpu_lists.hpp"
#include "cli/request/launcher_environment.hpp"
#include "cli/request/resource_class.hpp"
#include "cli/text/member_placeholder.hpp"
#include "cli/text/output_keywords.hpp"
#include "cli/text/usage_error.hpp"
#include "core/base/listed_indexes.hpp"
#include "core/base/placeholders.hpp"
#include "core/job/job_protocol.hpp"
#include "core/job/reservation.hpp"
#include "core/topology/job_map.hpp"
#include "os/io/random.hpp"
#include "os/io/temporary_path.hpp"
#include "os/process/environment.hpp"
#include "os/process/resources.hpp"
#include "spawn/step_variables.hpp"
#include "wire/frame.hpp"

namespace banyan::cli {
namespace {

constexpr auto kIdentityVariables = std::to_array<std::string_view>({"BANYAN_RANK",
                                                                     "BANYAN_SIZE",
                                                                     "BANYAN_LOCAL_RANK",
                                                                     "BANYAN_LOCAL_SIZE",
                                                                     "BANYAN_NODE_INDEX",
                                                                     "BANYAN_MEMBER_INDEX",
                                                                     "BANYAN_JOB_ID",
                                                                     "BANYAN_DAEMON_PID",
                                                                     kReservationVariable,
                                                                     os::kOriginsVariable,
                                                                     "BANYAN_SESSION_INODE",
                                                                     "BANYAN_SESSION_TOKEN",
                                                                     "BANYAN_SLURM_JOB_ID",
                                                                     "PMI_FD",
                                                                     "PMI_PORT",
                                                                     "PMI_ID",
                                                                     "PMI_RANK",
                                                                     "PMI_SIZE",
                                                                     "PMI_JOBID",
                                                                     "PMI_KVSNAME",
                                                                     "PMI_SPAWNED",
                                                                     "OMPI_MCA_ess",
                                                                     "OMPI_MCA_pmix"});
// With these, mpirun, mpirun_rsh and Intel's Hydra describe an enclosing job or rank.
constexpr auto kEnclosingJobPatterns = std::to_array<std::string_view>(
    {"OMPI_COMM_WORLD_*", "OMPI_APP_CTX_NUM_PROCS", "OMPI_NUM_APP_CTX", "OMPI_FIRST_RANKS",
     "OMPI_PARENT_PORT", "OMPI_COMMAND", "OMPI_ARGV", "OMPI_MCA_orte_ess_*", "MV2_COMM_WORLD_*",
     "I_MPI_PIN_INFO", "I_MPI_PIN_MAPPING"});
// mpirun sets these in its ranks. Elsewhere they are the user's settings.
constexpr auto kOpenMpiRankPatterns =
    std::to_array<std::string_view>({"OMPI_MCA_ess_*", "OMPI_MCA_orte_*", "OMPI_UNIVERSE_SIZE"});

// Prefers $PWD to the physical path, because a mount point may differ between nodes.
std::string get_working_directory() {
  const std::unique_ptr<char, decltype(&std::free)> path(::get_current_dir_name(), &std::free);
  if (!path) {
    throw std::system_error(errno, std::generic_category(), "cannot get the working directory");
  }
  return path.get();
}

std::vector<wire::ResourceLimit> get_soft_limits() {
  std::vector<wire::ResourceLimit> limits;
  for (const os::NamedResource& entry : os::kPropagatedResources) {
    if (rlimit limit{}; ::getrlimit(entry.resource, &limit) == 0) {
      limits.emplace_back(entry.resource, limit.rlim_cur);
    }
  }
  return limits;
}

int get_file_mode_mask() {
  const mode_t mask = ::umask(0);
  ::umask(mask);
  return static_cast<int>(mask);
}

bool is_stdin_null_device() {
  struct stat input {};
  struct stat null_device {};
  return ::fstat(STDIN_FILENO, &input) == 0 && ::stat("/dev/null", &null_device) == 0 &&
         S_ISCHR(input.st_mode) && input.st_rdev == null_device.st_rdev;
}

bool is_stdin_file_or_pipe() {
  struct stat input {};
  return ::fstat(STDIN_FILENO, &input) == 0 && (S_ISREG(input.st_mode) || S_ISFIFO(input.st_mode));
}

// The nodes replace only the name of launch_host, so a rank's own host name is changed to that.
void rename_rank_host(const JobRequest& request, const std::string& launch_host,
                      std::vector<std::string>& environment) {
  for (const char* name : {"HOSTNAME", "HOST"}) {
    if (std::ranges::count(request.member_variable_names, name) != 0) continue;
    const auto value = os::find_variable(environment, name);
    if (value && !launch_host.starts_with(*value) && asio::ip::host_name().starts_with(*value)) {
      os::set_variable(environment, fmt::format("{}={}", name, launch_host));
    }
  }
}

// A cold launch in a rank has that rank's part of the user's GPU lists.
std::vector<std::string> list_user_variables(const JobRequest& request) {
  const os::UserEnvironment& user = get_user_environment();
  std::vector<std::string> environment = user.variables;
  if (user.launch_host) rename_rank_host(request, *user.launch_host, environment);
  if (request.is_queued) return environment;
  for (const std::string& name :
       find_user_gpu_lists(user.variables, request.has_site_task_prolog)) {
    if (const auto value = os::find_variable(user.node_changes, name)) {
      os::set_variable(environment, fmt::format("{}={}", name, *value));
    }
  }
  return environment;
}

// Inherited settings that describe the ranks of steps. A bound script would hold their resources.
void remove_step_settings(wire::JobSpecT& script) {
  script.binding.reset();
  // These have placed the slots, which give a step its size.
  os::remove_variable(script.environment, "PALS_NRANKS");
  os::remove_variable(script.environment, "PALS_PPN");
  script.programs.front()->gpu_binding.reset();
  script.has_input_for_all_ranks = false;
}

// Builds the JobPlan of one member.
class JobPlanner {
 public:
  JobPlanner(const JobRequest& request, uint32_t member_index)
      : request_(request), member_index_(member_index) {}

  JobPlan make_plan(const RankMap& map) const {
    JobPlan plan;
    wire::JobSpecT& job = plan.spec;
    job.job_id = job_id_;
    job.name_secret.resize(16);
    os::fill_random_bytes(job.name_secret);
    job.map = map;
    job.member_index = member_index_;
    job.environment = get_inherited_environment();
    job.explicit_variable_names =
        find_user_gpu_lists(job.environment, request_.has_site_task_prolog);
    job.working_directory = launcher_directory_;
    apply_overrides(request_, job);
    for (const std::string& variable : request_.environment) {
      job.explicit_variable_names.emplace_back(os::get_variable_name(variable));
    }
    job.slurm_job_id = os::find_variable(os::get_environment(), "SLURM_JOB_ID").value_or("");
    job.launch_host = get_user_environment().launch_host.value_or(asio::ip::host_name());
    job.reserves_slots = request_.reserved_slot_count.has_value();
    const uint32_t rank_count =
        job.reserves_slots ? 1 : JobMap::from_blocks(map).value().get_rank_count();
    for (const ProgramRequest& program : assign_program_ranks(request_.programs, rank_count)) {
      job.programs.push_back(make_program(program));
    }
    job.failure_policy = request_.failure_policy;
    job.has_mpi_world = request_.has_mpi_world;
    job.task_prolog = request_.task_prolog;
    job.fence_data = request_.fence_data;
    job.framework = request_.framework;
    job.pmix_client = request_.pmix_client;
    job.store_limit_bytes = request_.store_limit_bytes;
    job.time_limit_ms = std::chrono::ceil<std::chrono::milliseconds>(request_.time_limit).count();
    job.attempt_time_limit_ms =
        std::chrono::ceil<std::chrono::milliseconds>(request_.attempt_time_limit).count();
    if (const auto& warning = request_.warning_signal) {
      job.warning_signal_number = warning->signal_number;
      job.warning_lead_time_ms =
          std::chrono::ceil<std::chrono::milliseconds>(warning->lead_time).count();
    }
    job.resource_limits = get_soft_limits();
    job.file_mode_mask = get_file_mode_mask();
    const auto has_cpu_count = [](const auto& program) {
      return program.cpus_per_rank.has_value();
    };
    job.binding =
        make_binding(request_.binding, std::ranges::any_of(request_.programs, has_cpu_count));
    for (const auto& [host, task_cpus] : request_.binding.assigned_cpus) {
      job.assigned_cpus.push_back(std::make_unique<wire::AssignedCpusT>(
          wire::AssignedCpusT{.host = host, .task_cpus = pack_listed_indexes(task_cpus)}));
    }
    job.reports_cpu_masks = request_.binding.is_verbose;
    // What is typed at a terminal is meant for one job.
    job.has_input = request_.input_ranks != InputRanks::kNone && !is_stdin_null_device() &&
                    (member_index_ == 0 || ::isatty(STDIN_FILENO) == 0);
    job.has_input_for_all_ranks = job.has_input && request_.input_ranks == InputRanks::kAll;
    job.is_input_redirected = job.has_input && is_stdin_file_or_pipe();
    if (const char* parent_id = ::secure_getenv("BANYAN_JOB_ID")) {
      job.parent_job_id = std::strtoull(parent_id, nullptr, 10);
    }
    // A parent would hold its CPUs until the job has ended.
    if (job.binding) job.binding->waits_for_cpus = request_.is_queued && job.parent_job_id == 0;
    if (job.reserves_slots) remove_step_settings(job);
    job.resource_class = compute_resource_class(job);
    job.is_unbuffered = request_.is_unbuffered;
    job.filter_timeout_ms =
        std::chrono::ceil<std::chrono::milliseconds>(request_.filter_timeout).count();
    job.kill_timeout_ms =
        std::chrono::ceil<std::chrono::milliseconds>(request_.kill_timeout).count();
    route_output(request_.stdout_pattern, job.stdout_path, plan.stdout_path);
    route_output(
        request_.stderr_pattern.empty() ? request_.stdout_pattern : request_.stderr_pattern,
        job.stderr_path, plan.stderr_path);
    return plan;
  }

 private:
  std::string expand_text(const std::string& text) const {
    return request_.is_ensemble ? expand_member_index(text, member_index_) : text;
  }

  // Whether Slurm's variable describes CPUs or GPUs of a task that an option has changed.
  bool is_overridden_request(std::string_view name) const {
    constexpr auto kGpuPatterns = std::to_array<std::string_view>(
        {"SLURM_GPU_BIND", "SLURM_TRES_BIND", "SLURM_GPUS_PER_TASK", "SLURM_NTASKS_PER_GPU",
         "SLURM_NTASKS_PER_TRES", "SLURM_TRES_PER_TASK"});
    if (request_.has_gpu_option && os::match_variable_name(name, kGpuPatterns)) return true;
    if (name != "SLURM_TRES_PER_TASK") return false;
    const auto cpu_count =
        os::find_variable(get_user_environment().variables, "SLURM_CPUS_PER_TASK");
    return cpu_count && std::ranges::any_of(request_.programs, [&](const ProgramRequest& program) {
             const auto count =
                 program.cpus_per_rank ? program.cpus_per_rank : request_.binding.cpus_per_rank;
             return count && std::to_string(*count) != *cpu_count;
           });
  }

  std::vector<std::string> get_inherited_environment() const {
    std::vector<std::string> environment = list_user_variables(request_);
    std::erase_if(environment, [this](std::string_view variable) {
      const std::string_view name = os::get_variable_name(variable);
      // srun always exports its own variables.
      if (!request_.inherits_environment && !name.starts_with("SLURM_")) return name != "PATH";
      if (is_overridden_request(name)) return true;
      // An enclosing job's directory need not exist, and is absent on other nodes.
      return is_identity_variable(name) ||
             ((name.starts_with("OMPI_MCA_") || name.starts_with("I_MPI_")) &&
              os::is_mpi_directory_path(variable.substr(variable.find('=') + 1)));
    });
    if (request_.exported_ranks_per_node) {
      os::set_variable(environment,
                       fmt::format("SLURM_NTASKS_PER_NODE={}", *request_.exported_ranks_per_node));
    }
    return environment;
  }

  // Applies the working directory and the variables of a job's or program's request to its spec.
  template <typename Request, typename Spec>
  void apply_overrides(const Request& request, Spec& spec) const {
    if (!request.working_directory.empty()) {
      spec.working_directory =
          std::filesystem::path(launcher_directory_) / expand_text(request.working_directory);
      os::set_variable(spec.environment, "PWD=" + spec.working_directory);
    }
    for (const std::string& variable : request.environment) {
      os::set_variable(spec.environment, expand_text(variable));
    }
  }

  std::unique_ptr<wire::ProgramT> make_program(const ProgramRequest& request) const {
    auto program = std::make_unique<wire::ProgramT>();
    program->ranks = IndexSet::from_ranges(request.ranks).to_wire();
    for (const std::string& argument : request.arguments) {
      program->arguments.push_back(expand_text(argument));
    }
    program->has_placeholders = request.has_placeholders;
    program->cpus_per_rank = request_.get_cpus_per_rank(request);
    if (const auto& binding = request.gpu_binding ? request.gpu_binding : request_.gpu_binding) {
      program->gpu_binding = std::make_unique<wire::GpuBindingT>(*binding);
      // PyTorch programs use LOCAL_RANK as the index of their device.
      program->gpu_binding->shows_job_gpus |=
          binding->is_exclusive && request_.framework == wire::Framework::Torch;
    }
    // Daemons replace the variable only for counts above 1, because 1 is also the default.
    constexpr std::string_view kCpuCountVariable = "SLURM_CPUS_PER_TASK";
    if (request.cpus_per_rank.value_or(request_.binding.cpus_per_rank.value_or(0)) == 1 &&
        os::find_variable(get_inherited_environment(), kCpuCountVariable) &&
        !os::find_variable(request_.environment, kCpuCountVariable)) {
      program->environment.push_back(fmt::format("{}=1", kCpuCountVariable));
    }
    apply_overrides(request, *program);
    return program;
  }

  // Ranks write a file of their own themselves. The launcher writes one that they share, because
  // appends from several nodes overwrite each other on NFS.
  void route_output(const std::string& pattern, std::string& rank_path,
                    std::string& launcher_path) const {
    if (pattern.empty() || pattern == kLauncherStreamPattern) return;
    if (pattern == kDiscardPattern) {
      rank_path = _PATH_DEVNULL;
      return;
    }
    std::string letters;
    expand_placeholders(pattern, [&](char letter) {
      letters += letter;
      return std::nullopt;
    });
    const bool is_per_rank = letters.find('t') != std::string::npos;
    if (letters.find_first_not_of(is_per_rank ? "%jtnN" : "%j") != std::string::npos) {
      throw UsageError("the output file {:?} may contain only %j, %t, %% and, with %t, %n and %N",
                       pattern);
    }
    const std::string path =
        std::filesystem::path(escape_placeholders(launcher_directory_)) / expand_text(pattern);
    (is_per_rank ? rank_path : launcher_path) =
        expand_placeholders(path, [&](char letter) -> std::optional<std::string> {
          if (letter == '%' && !is_per_rank) return "%";
          if (letter != 'j') return std::nullopt;
          const std::string job_id = std::to_string(job_id_);
          return std::string(
              os::find_variable(os::get_environment(), "SLURM_JOB_ID").value_or(job_id));
        });
  }

  const JobRequest& request_;
  uint32_t member_index_;
  JobId job_id_ = os::generate_random_id();
  std::string launcher_directory_ = get_working_directory();
};

}  // namespace

bool is_identity_variable(std::string_view name) {
  if (name.starts_with("PMIX_")) {
    return !name.starts_with("PMIX_MCA_") && name != "PMIX_INSTALL_PREFIX";
  }
  if (name.starts_with("BANYAN_") && name.ends_with("_FD")) return true;
  if (spawn::is_step_identity_variable(name)) return true;
  if (os::match_variable_name(name, kOpenMpiRankPatterns) &&
      os::find_variable(get_user_environment().variables, "OMPI_COMM_WORLD_RANK")) {
    return true;
  }
  return std::ranges::count(kIdentityVariables, name) != 0 ||
         os::match_variable_name(name, kEnclosingJobPatterns);
}

bool is_rank_variable(std::string_view name) {
  return is_identity_variable(name) || spawn::is_layout_variable(name);
}

JobPlan make_job_plan(const JobRequest& request, const RankMap& map, uint32_t member_index) {
  JobPlan plan = JobPlanner(request, member_index).make_plan(map);
  if (const size_t size = get_encoded_size(make_frame(plan.spec)); size > kMaxJobSpecSize) {
    throw UsageError("the job's programs, arguments and variables take {} bytes; the limit is {}",
                     size, kMaxJobSpecSize);
  }
  return plan;
}

}  // namespace banyan::cli
