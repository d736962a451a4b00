// What slurm.conf says about tasks.
#pragma once

#include "cli/inherited/setting_table.hpp"

namespace banyan::cli {

// The seconds between Slurm's SIGTERM and SIGKILL: KillWait in slurm.conf, or Slurm's default if
// that is unset or unreadable. Unlike `scontrol show config`, it does not wait for the controller.
std::optional<std::string> translate_slurm_kill_wait(const std::string& job_id,
                                                     Environment environment);

// The path of its TaskProlog, or an empty string.
std::string find_site_task_prolog(Environment environment);

}  // namespace banyan::cli
