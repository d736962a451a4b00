#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace banyan::spawn {

// Every spawner runs `banyan daemon` and writes the daemon's ticket to its stdin.
inline constexpr std::string_view kDaemonSubcommand = "daemon";
inline constexpr std::string_view kBackupSubcommand = "backup";

inline std::vector<std::string> make_daemon_command(const std::string& executable_path) {
  return {executable_path, std::string(kDaemonSubcommand)};
}

}  // namespace banyan::spawn
