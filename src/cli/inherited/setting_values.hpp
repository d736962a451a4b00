// The SettingTranslators of the table, from other launchers' values to those of banyan's options.
#pragma once

#include "cli/inherited/setting_table.hpp"

namespace banyan::cli {

// Whether `value` is one of the launchers' spellings of false.
bool is_disabled_value(const std::string& value);

using OptionValue = std::optional<std::string>;

// Each of these translates a boolean.
OptionValue translate_flag(const std::string& value, Environment environment);
OptionValue translate_flag_to_one(const std::string& value, Environment environment);
OptionValue translate_cyclic_flag(const std::string& value, Environment environment);
OptionValue translate_core_flag(const std::string& value, Environment environment);
OptionValue translate_socket_flag(const std::string& value, Environment environment);
OptionValue translate_continue_flag(const std::string& value, Environment environment);
OptionValue translate_abort_flag(const std::string& value, Environment environment);
OptionValue translate_export_flag(const std::string& value, Environment environment);

// 0 requests nothing, as does a negative timeout.
OptionValue translate_count(const std::string& value, Environment environment);
OptionValue translate_timeout(const std::string& value, Environment environment);
OptionValue translate_port_range(const std::string& value, Environment environment);
OptionValue translate_launcher(const std::string& value, Environment environment);
OptionValue translate_cray_rank_order(const std::string& value, Environment environment);
OptionValue translate_mpi_type(const std::string& value, Environment environment);

OptionValue select_arbitrary(const std::string& value, Environment environment);
OptionValue translate_slurm_task_hosts(const std::string& value, Environment environment);
OptionValue translate_slurm_distribution(const std::string& value, Environment environment);
OptionValue translate_slurm_hint(const std::string& value, Environment environment);
OptionValue translate_slurm_time(const std::string& value, Environment environment);

OptionValue translate_default_hosts(const std::string& value, Environment environment);
OptionValue translate_mapper(const std::string& value, Environment environment);
OptionValue translate_pattern(const std::string& value, Environment environment);
OptionValue translate_interfaces(const std::string& value, Environment environment);
OptionValue translate_tag_directive(const std::string& value, Environment environment);

OptionValue translate_hydra_environment(const std::string& value, Environment environment);
OptionValue translate_intel_ranks_per_node(const std::string& value, Environment environment);
OptionValue translate_intel_domain_object(const std::string& value, Environment environment);
OptionValue translate_intel_domain_size(const std::string& value, Environment environment);
OptionValue translate_intel_cpu_list(const std::string& value, Environment environment);
OptionValue translate_intel_pin_flag(const std::string& value, Environment environment);

}  // namespace banyan::cli
