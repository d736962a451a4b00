// The options that each program of a job can have. Errors are UsageErrors.
#pragma once

#include "cli/parsing/segments.hpp"
#include "cli/request/run_request.hpp"

namespace banyan::cli {

inline constexpr uint32_t kMaxRankCount = kMaxNodeCount * kMaxRanksPerNode;

// `text` is NAME=VALUE, or NAME or PREFIX* for the launcher's values.
void add_variable(std::string_view text, std::vector<std::string>& environment);

// Appends the variables of srun's --export list, and returns whether it has ALL.
bool add_exported_variables(std::string_view text, std::vector<std::string>& environment);

// The options that never apply to the whole job.
void add_program_options(CLI::App& command, ProgramRequest& program);

bool is_placement_option(const Option& option);
bool is_program_option(const Option& option);

// Applies the program options among `options` to `program`, whose job is `request`.
void apply_program_options(const Options& options, const RunRequest& request,
                           ProgramRequest& program);

}  // namespace banyan::cli
