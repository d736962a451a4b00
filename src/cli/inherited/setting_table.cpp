#include "cli/inherited/setting_table.hpp"

#include <array>

#include "cli/inherited/setting_values.hpp"
#include "cli/inherited/slurm_configuration.hpp"

namespace banyan::cli {
namespace {

constexpr std::string_view kHostOptions = "--hosts --hostfile --local-nodes --tree";
constexpr std::string_view kNetworkOptions = "--local-nodes --tree";
constexpr std::string_view kBindingOptions = "--bind-to --map-by --cpus-per-rank --hint";

// clang-format off
constexpr auto kInheritedSettings = std::to_array<InheritedSetting>({
    // srun
    {"SLURM_HOSTFILE", "--distribution", select_arbitrary,
     "--hosts --hostfile --local-nodes --tree --ppn --nodes"},
    {"SLURM_HOSTFILE", "--hostfile", nullptr, kHostOptions},
    {"SLURM_ARBITRARY_NODELIST", "--distribution", translate_slurm_task_hosts,
     "--hosts --hostfile --local-nodes --tree --ppn --nodes --members --spare-nodes"},
    {"SLURM_ARBITRARY_NODELIST", "--hosts", nullptr, kHostOptions},
    {"SLURM_DISTRIBUTION", "--distribution", translate_slurm_distribution},
    {"SLURM_OVERCOMMIT", "--oversubscribe", translate_flag},
    {"SLURM_HINT", "--hint", translate_slurm_hint, "--bind-to"},
    {"SLURM_CPU_BIND", "--bind-to"},
    {"SRUN_CPUS_PER_TASK", "--cpus-per-rank"},
    {"SLURM_TIMELIMIT", "--time-limit", translate_slurm_time},
    {"SLURM_SIGNAL", "--signal"},
    {"SLURM_KILL_BAD_EXIT", "--on-failure", translate_abort_flag},
    {"SLURM_LABELIO", "--label", translate_flag, "--detach"},
    {"SLURM_UNBUFFEREDIO", "--unbuffered", translate_flag},
    {"SRUN_OUTPUT SLURM_STDOUTMODE", "--output"},
    {"SRUN_ERROR SLURM_STDERRMODE", "--error"},
    {"SRUN_INPUT SLURM_STDINMODE", "--stdin"},
    {"SLURM_WORKING_DIR SLURM_REMOTE_CWD", "--chdir"},
    {"SRUN_EXPORT_ENV", "--export"},
    {"SLURM_MPI_TYPE", "--mpi", translate_mpi_type},
    {"SLURM_TASK_PROLOG", "--task-prolog"},
    // Cray PALS
    {"PALS_HOSTLIST", "--hosts", nullptr, kHostOptions},
    {"PALS_HOSTFILE", "--hostfile", nullptr, kHostOptions},
    {"PALS_NRANKS", "-n", nullptr, "--configfile --app --reserve"},
    {"PALS_PPN", "--ppn", translate_count},
    {"PALS_DEPTH", "--cpus-per-rank"},
    {"PALS_CPU_BIND", "--bind-to"},
    {"PALS_WDIR", "--chdir"},
    {"PALS_ENVLIST", "--export"},
    {"PALS_ENVALL", "--export", translate_export_flag},
    {"PALS_LABEL", "--label", translate_flag, "--detach"},
    {"PALS_ABORT_ON_FAILURE", "--on-failure", translate_abort_flag},
    {"PALS_PMI", "--mpi", translate_mpi_type},
    {"MPICH_RANK_REORDER_METHOD", "--distribution", translate_cray_rank_order},
    // LSF
    {"LSB_DJOB_RANKFILE", "--distribution", select_arbitrary,
     "--hosts --hostfile --local-nodes --tree --ppn --nodes"},
    {"LSB_DJOB_RANKFILE", "--hostfile", nullptr, kHostOptions},
    // mpirun
    {"orte_default_hostfile prte_default_hostfile", "--hostfile", translate_default_hosts, kHostOptions},
    {"orte_default_dash_host prte_default_dash_host", "--hosts", translate_default_hosts, kHostOptions},
    {"rmaps_base_n_pernode rmaps_ppr_n_pernode", "--ppn", translate_count},
    {"rmaps_base_pernode rmaps_ppr_pernode", "--ppn", translate_flag_to_one},
    {"rmaps_base_pattern rmaps_ppr_pattern", "--map-by", translate_pattern, "--ppn"},
    {"rmaps_base_bynode", "--distribution", translate_cyclic_flag},
    {"rmaps", "--map-by", translate_mapper, "--distribution"},
    {"rmaps_base_cpus_per_proc rmaps_base_cpus_per_rank", "--cpus-per-rank", translate_count},
    {"mapby map_by rmaps_default_mapping_policy rmaps_base_mapping_policy rmaps_base_schedule_policy", "--map-by",
     nullptr, "--distribution"},
    {"rmaps_base_oversubscribe", "--oversubscribe", translate_flag},
    {"bindto bind_to hwloc_default_binding_policy hwloc_base_binding_policy", "--bind-to"},
    {"hwloc_base_bind_to_core rmaps_base_bycore", "--bind-to", translate_core_flag},
    {"hwloc_base_bind_to_socket", "--bind-to", translate_socket_flag},
    {"orte_tag_output", "--label", translate_flag, "--detach"},
    {"output", "--label", translate_tag_directive, "--detach"},
    {"orte_startup_timeout", "--launch-timeout", translate_timeout},
    {"odls_base_sigkill_timeout", "--kill-timeout"},
    {"SLURM_JOB_ID", "--kill-timeout", translate_slurm_kill_wait},  // yields to the row above
    {"orte_enable_recovery state_base_recoverable state_base_continuous", "--on-failure", translate_continue_flag},
    {"orte_abort_on_non_zero_status state_base_error_nonzero_exit state_base_error_non_zero_exit", "--on-failure", translate_abort_flag},
    {"oob_tcp_if_include oob_tcp_include prte_if_include", "--interface", translate_interfaces, kNetworkOptions},
    {"oob_tcp_dynamic_ipv4_ports prte_dynamic_ipv4_ports", "--port-range", translate_port_range, "--tree"},
    {"plm", "--spawn", translate_launcher, "--local-nodes --tree --agent-port --key-file"},
    // Hydra
    {"HYDRA_HOST_FILE I_MPI_HYDRA_HOST_FILE", "--hostfile", nullptr, kHostOptions},
    {"I_MPI_HYDRA_HOSTS_GROUP", "--hosts", nullptr, kHostOptions},
    {"I_MPI_PERHOST HYDRA_PPN", "--ppn", translate_intel_ranks_per_node},
    {"HYDRA_MAPPING", "--map-by", nullptr, "--distribution"},
    {"HYDRA_BINDING", "--bind-to"},
    {"I_MPI_PIN_DOMAIN", "--cpus-per-rank", translate_intel_domain_size, kBindingOptions},
    {"I_MPI_PIN_DOMAIN", "--bind-to", translate_intel_domain_object, kBindingOptions},
    {"I_MPI_PIN_PROCESSOR_LIST I_MPI_PIN_PROCS", "--bind-to", translate_intel_cpu_list, kBindingOptions},
    {"I_MPI_PIN", "--bind-to", translate_intel_pin_flag, kBindingOptions},
    {"I_MPI_JOB_TIMEOUT I_MPI_MPIEXEC_TIMEOUT MPIEXEC_TIMEOUT", "--time-limit", translate_timeout},
    {"I_MPI_JOB_STARTUP_TIMEOUT", "--launch-timeout", translate_timeout},
    {"I_MPI_FAULT_CONTINUE I_MPI_FAULT_NODE_CONTINUE", "--on-failure", translate_continue_flag},
    {"HYDRA_ENV I_MPI_HYDRA_ENV", "--export", translate_hydra_environment},
    {"HYDRA_IFACE I_MPI_HYDRA_IFACE", "--interface", nullptr, kNetworkOptions},
    {"MPIR_CVAR_PORTRANGE MPIR_CVAR_PORT_RANGE MPIR_PARAM_PORTRANGE MPIR_PARAM_PORT_RANGE "
     "MPICH_PORTRANGE MPICH_PORT_RANGE MPIEXEC_PORTRANGE "
     "MPIEXEC_PORT_RANGE I_MPI_PORT_RANGE", "--port-range", translate_port_range, "--tree"},
    {"HYDRA_LAUNCHER HYDRA_BOOTSTRAP I_MPI_HYDRA_BOOTSTRAP", "--spawn", translate_launcher,
     "--local-nodes --tree --agent-port --key-file"}});

constexpr auto kRefusedSettings = std::to_array<RefusedSetting>({
    {"I_MPI_OFFLOAD_CELL I_MPI_OFFLOAD_CELL_LIST I_MPI_OFFLOAD_DEVICES I_MPI_OFFLOAD_DEVICE_LIST "
     "I_MPI_OFFLOAD_DOMAIN I_MPI_OFFLOAD_DOMAIN_SIZE PALS_GPU_BIND", "use --gpu-bind", "none", "--gpu-bind --gpus-per-rank", true},
    {"SLURM_MEM_BIND HYDRA_MEMBIND hwloc_base_mem_alloc_policy hwloc_default_mem_alloc_policy "
     "hwloc_default_membind I_MPI_BIND_NUMA I_MPI_HBW_POLICY PALS_MEM_BIND",
     "memory is allocated on the NUMA node that first uses it; start the program with numactl",
     "no local quiet,no quiet,local verbose,no verbose,local firsttouch", "", true},
    {"rmaps_rank_file_path orte_rankfile", "use --hostfile with --map-by seq", "", "--map-by"},
    {"rmaps_base_n_persocket rmaps_ppr_n_persocket", "use --ppn with --map-by socket", "", "--ppn --map-by"},
    {"rankby rank_by rmaps_base_ranking_policy rmaps_default_ranking_policy", "use --distribution", "slot core", "--distribution --map-by"},
    {"rmaps", "use --map-by or --distribution", "seq round_robin ppr ^", "--distribution --map-by"},
    {"LSB_TASK_GEOMETRY LSB_PJL_TASK_GEOMETRY", "use --hostfile with --distribution arbitrary", "", "--distribution"},
    {"MPICH_RANK_REORDER_METHOD", "use --distribution", "1", "--distribution --map-by"},
    {"orte_set_default_slots prte_set_default_slots rmaps_base_max_procs_per_node rmaps_base_max_slots_per_node",
     "use --ppn", "-", "-n --ppn"},
    {"PALS_SOFT", "use -n"},
    {"HYDRA_RMK I_MPI_HYDRA_RMK", "use --hosts", "slurm pbs lsf sge ll cobalt", kHostOptions},
    {"rmaps_base_no_schedule_local", "use --exclude", "", "--exclude"},
    {"orte_max_vm_size prte_max_vm_size", "use --nodes", "-", "--nodes"},
    {"hwloc_base_cpu_list hwloc_base_cpu_set hwloc_base_slot_list hwloc_default_cpu_list",
     "use --bind-to, which selects among the CPUs that taskset or a cgroup allows", "none", "", true},
    {"I_MPI_PIN_PROCESSOR_EXCLUDE_LIST",
     "use --bind-to, which selects among the CPUs that taskset or a cgroup allows", "", kBindingOptions, true},
    {"I_MPI_PIN_ORDER", "use --map-by socket", "compact bunch range", kBindingOptions},
    {"SLURM_WAIT", "use --time-limit"},
    {"I_MPI_JOB_TIMEOUT_SIGNAL MPIEXEC_TIMEOUT_SIGNAL I_MPI_JOB_ABORT_SIGNAL",
     "ranks get SIGTERM, then SIGKILL", "15 9"},
    {"orte_max_restarts state_base_max_restarts state_base_autorestart", "a rank is not restarted"},
    {"rtos", "use --on-failure and --time-limit"},
    {"SLURM_TASK_EPILOG", "run it from a wrapper script after the program"},
    {"PALS_PATH", "give the program's path, or set PATH with --env"},
    {"PALS_UMASK", "ranks get the launcher's umask", "", "", true},
    {"opal_set_max_sys_limits prte_set_max_sys_limits", "ranks get the launcher's limits; use ulimit"},
    {"PALS_PROCINFO_FILE", "use --report"},
    {"SLURM_BCAST", "use --broadcast", "", "--broadcast"},
    {"SLURM_SRUN_MULTI", "use --multi-prog", "", "--multi-prog"},
    {"HYDRA_CONFIG_FILE", "use --configfile", "", "--configfile --app"},
    {"orte_fork_agent odls_base_exec_agent I_MPI_GTOOL HYDRA_USE_VALGRIND HYDRA_USE_STRACE "
     "HYDRA_USE_DDD",
     "put the tool before the program on the command line"},
    {"orte_xterm", "put xterm before the program on the command line", "", "", true},
    {"orte_timestamp_output orte_xml_output orte_xml_file", "output is forwarded unchanged; see --label"},
    {"orte_output_filename", "use --output", "", "--output"},
    {"iof_base_redirect_app_stderr_to_stdout", "redirect with 2>&1"},
    {"orte_do_not_launch", "use --dry-run", "", "--dry-run"},
    {"oob_tcp_static_ipv4_ports prte_static_ipv4_ports", "use --port-range", "", "--port-range --tree"}});
// clang-format on

}  // namespace

std::span<const InheritedSetting> get_inherited_settings() { return kInheritedSettings; }

std::span<const RefusedSetting> get_refused_settings() { return kRefusedSettings; }

}  // namespace banyan::cli
