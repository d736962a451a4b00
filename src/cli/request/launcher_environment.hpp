// The environment of a launcher, which may run in a rank of another job.
#pragma once

#include "os/process/variable_origins.hpp"

namespace banyan::cli {

// That of the calling process, without the changes of an enclosing launch and of its node.
const os::UserEnvironment& get_user_environment();

// The variables from which a job takes its settings. A queued job or a step has resources of its
// own, so it has the user's. A cold launch in a rank shares that rank's, and has its variables.
std::vector<std::string> get_setting_environment(bool is_queued);

}  // namespace banyan::cli
