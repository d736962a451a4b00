#include "cli/request/launcher_environment.hpp"

#include "os/process/environment.hpp"

namespace banyan::cli {

const os::UserEnvironment& get_user_environment() {
  static const os::UserEnvironment user = os::restore_user_environment(os::get_environment());
  return user;
}

std::vector<std::string> get_setting_environment(bool is_queued) {
  const os::UserEnvironment& user = get_user_environment();
  return is_queued && user.launch_host ? user.variables : os::get_environment();
}

}  // namespace banyan::cli
