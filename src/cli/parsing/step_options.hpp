// The options of a job that reserves slots, and of its steps.
#pragma once

#include "cli/parsing/option_spellings.hpp"
#include "cli/request/run_request.hpp"

namespace banyan::cli {

void add_reserve_option(CLI::App& command, JobRequest& job);

// `options` are the explicit ones of the job. Adds the --tree of a step, if this command is in the
// script of a reservation and names no tree. Throws UsageError if an option does not apply to a
// step, or with --reserve.
void apply_step_options(const CLI::App& command, Options& options, RunRequest& request);

// Makes the slots of all members the request's rank count. Throws UsageError.
void apply_reserved_slot_count(RunRequest& request);

}  // namespace banyan::cli
