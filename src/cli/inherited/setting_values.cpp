#include "cli/inherited/setting_values.hpp"

#include <CLI/CLI.hpp>
#include <algorithm>

#include "cli/hosts/allocation.hpp"
#include "cli/request/binding_values.hpp"
#include "cli/text/host_pattern.hpp"
#include "cli/text/usage_error.hpp"
#include "cli/text/value_parsers.hpp"
#include "os/process/environment.hpp"

namespace banyan::cli {
namespace {

bool is_one_of(const std::string& value, std::initializer_list<std::string_view> choices) {
  return std::ranges::count(choices, CLI::detail::to_lower(value)) != 0;
}

OptionValue select_if(bool condition, std::string value) {
  return condition ? OptionValue(std::move(value)) : std::nullopt;
}

std::string get_variable(Environment environment, std::string_view name) {
  return std::string(os::find_variable(environment, name).value_or(""));
}

// The shape of I_MPI_PIN_DOMAIN=SHAPE[:LAYOUT].
std::string get_intel_domain(const std::string& value, Environment environment) {
  if (is_disabled_value(get_variable(environment, "I_MPI_PIN"))) return "node";
  if (value.ends_with(":scatter")) throw UsageError("a rank's CPUs are always adjacent");
  return value.substr(0, value.find(':'));
}

}  // namespace

bool is_disabled_value(const std::string& value) {
  return is_one_of(value, {"0", "f", "false", "n", "no", "off", "disable", "disabled"});
}

OptionValue translate_flag(const std::string& value, Environment /*environment*/) {
  return select_if(!is_disabled_value(value), "true");
}

OptionValue translate_flag_to_one(const std::string& value, Environment /*environment*/) {
  return select_if(!is_disabled_value(value), "1");
}

OptionValue translate_cyclic_flag(const std::string& value, Environment /*environment*/) {
  return select_if(!is_disabled_value(value), "cyclic");
}

OptionValue translate_core_flag(const std::string& value, Environment /*environment*/) {
  return select_if(!is_disabled_value(value), "core");
}

OptionValue translate_socket_flag(const std::string& value, Environment /*environment*/) {
  return select_if(!is_disabled_value(value), "socket");
}

OptionValue translate_continue_flag(const std::string& value, Environment /*environment*/) {
  return select_if(!is_disabled_value(value), "continue");
}

OptionValue translate_abort_flag(const std::string& value, Environment /*environment*/) {
  return is_disabled_value(value) ? "continue" : "abort";
}

OptionValue translate_count(const std::string& value, Environment /*environment*/) {
  return select_if(value != "0", value);
}

OptionValue translate_timeout(const std::string& value, Environment /*environment*/) {
  return select_if(value != "0" && !value.starts_with('-'), value);
}

OptionValue translate_port_range(const std::string& value, Environment /*environment*/) {
  std::string range = value;
  std::ranges::replace(range, ':', '-');
  return select_if(range != "0-0", range);
}

// Outside a Slurm job, remote hosts are reached by ssh anyway.
OptionValue translate_launcher(const std::string& value, Environment environment) {
  if (value == "fork") return "local";
  return select_if(is_one_of(value, {"ssh", "rsh", "^slurm"}) &&
                       !get_variable(environment, "SLURM_JOB_ID").empty(),
                   "ssh");
}

OptionValue select_arbitrary(const std::string& /*value*/, Environment /*environment*/) {
  return "arbitrary";
}

// The sbatch of Slurm 22.05 exports the job's distinct hosts, without the order of its tasks.
OptionValue translate_slurm_task_hosts(const std::string& value, Environment environment) {
  uint64_t entry_count = 0;
  for (const Host& host : parse_host_list(value)) entry_count += host.slot_count.value_or(1);
  const std::string task_count = get_variable(environment, "SLURM_NTASKS");
  if (!task_count.empty() && parse_integer(task_count, 1, UINT32_MAX) > entry_count) {
    throw UsageError("it lists fewer than the {} tasks; list their hosts in SLURM_HOSTFILE",
                     task_count);
  }
  return "arbitrary";
}

OptionValue translate_slurm_distribution(const std::string& value, Environment environment) {
  if (value == "plane") return "plane=" + get_variable(environment, "SLURM_DIST_PLANESIZE");
  // The order of an arbitrary distribution is that of SLURM_HOSTFILE or SLURM_ARBITRARY_NODELIST.
  return select_if(!value.starts_with("arbitrary") && value != "unknown", value);
}

OptionValue translate_slurm_hint(const std::string& value, Environment /*environment*/) {
  return value == "memory_bound" ? "nomultithread" : value;
}

// Ranks are offered both protocols, so only the lack of one has an effect.
OptionValue translate_mpi_type(const std::string& value, Environment /*environment*/) {
  return select_if(is_one_of(value, {"none"}), "none");
}

// 1 is the default order, and the others are refused.
OptionValue translate_cray_rank_order(const std::string& value, Environment /*environment*/) {
  return select_if(value == "0", "cyclic");
}

OptionValue translate_export_flag(const std::string& value, Environment /*environment*/) {
  return select_if(is_disabled_value(value), "NONE");
}

OptionValue translate_tag_directive(const std::string& value, Environment /*environment*/) {
  if (is_disabled_value(value)) return std::nullopt;
  if (!is_one_of(value, {"tag", "rank"})) throw UsageError("only tag and rank are supported");
  return "true";
}

// MINUTES[:SECONDS], HOURS:MINUTES:SECONDS or DAYS-HOURS[:MINUTES[:SECONDS]]
OptionValue translate_slurm_time(const std::string& value, Environment /*environment*/) {
  if (is_one_of(value, {"-1", "infinite", "unlimited"})) return std::nullopt;
  constexpr auto kUnitSeconds = std::to_array<uint64_t>({86400, 3600, 60, 1});
  const auto fields = split_fields(value, "-:");
  size_t unit = fields.size() == 3 ? 1 : 2;
  if (value.find('-') != std::string::npos) unit = 0;
  if (fields.empty() || unit + fields.size() > kUnitSeconds.size()) {
    throw UsageError("expected MINUTES[:SECONDS] or [DAYS-]HOURS:MINUTES:SECONDS");
  }
  uint64_t seconds = 0;
  for (const std::string_view field : fields) {
    seconds += parse_integer(field, 0, UINT32_MAX) * kUnitSeconds[unit++];
  }
  return select_if(seconds != 0, std::to_string(seconds));
}

OptionValue translate_default_hosts(const std::string& value, Environment environment) {
  return select_if(value != "none" && !is_in_allocation(environment), value);
}

// Open MPI's other accepted mappers act only as its other parameters say.
OptionValue translate_mapper(const std::string& value, Environment /*environment*/) {
  return select_if(value == "seq", value);
}

OptionValue translate_pattern(const std::string& value, Environment /*environment*/) {
  return "ppr:" + value;
}

// Daemons that listen on the first interface of a list use none that the list lacks.
OptionValue translate_interfaces(const std::string& value, Environment /*environment*/) {
  return value.substr(0, value.find(','));
}

OptionValue translate_hydra_environment(const std::string& value, Environment /*environment*/) {
  return select_if(is_one_of(value, {"none"}), "NONE");
}

// Intel's Hydra prefers a scheduler's placement. all and allcores are its default.
OptionValue translate_intel_ranks_per_node(const std::string& value, Environment environment) {
  const bool is_effective =
      is_disabled_value(get_variable(environment, "I_MPI_JOB_RESPECT_PROCESS_PLACEMENT")) ||
      !is_in_allocation(environment);
  return select_if(is_effective && !is_one_of(value, {"all", "allcores"}), value);
}

OptionValue translate_intel_domain_object(const std::string& value, Environment environment) {
  const std::string domain = get_intel_domain(value, environment);
  if (domain == "cache3") return "l3cache";
  if (domain == "sock") return "socket";
  return select_if(is_one_of(domain, {"auto", "core", "socket", "numa"}), domain);
}

OptionValue translate_intel_domain_size(const std::string& value, Environment environment) {
  std::string domain = get_intel_domain(value, environment);
  if (is_one_of(domain, {"auto", "node", "core", "cache3", "numa", "sock", "socket"})) {
    return std::nullopt;
  }
  if (domain != "omp") return domain;
  const std::string thread_counts = get_variable(environment, "OMP_NUM_THREADS");
  return select_if(!thread_counts.empty(), thread_counts.substr(0, thread_counts.find(',')));
}

// One CPU per rank. I_MPI_PIN_DOMAIN takes precedence.
OptionValue translate_intel_cpu_list(const std::string& value, Environment environment) {
  if (is_disabled_value(get_variable(environment, "I_MPI_PIN")) ||
      !get_variable(environment, "I_MPI_PIN_DOMAIN").empty()) {
    return std::nullopt;
  }
  if (value == "all") return "hwthread";
  if (value == "allcores") return "core";
  std::string list = "map_cpu:";
  for (const IndexRange range : parse_index_ranges(value, kMaxCpusPerRank - 1)) {
    for (uint32_t cpu = range.first; cpu < range.end; ++cpu) list += fmt::format("{},", cpu);
  }
  return list;
}

// Intel's default domain is auto.
OptionValue translate_intel_pin_flag(const std::string& value, Environment environment) {
  return select_if(
      !is_disabled_value(value) && get_variable(environment, "I_MPI_PIN_DOMAIN").empty(), "auto");
}

}  // namespace banyan::cli
