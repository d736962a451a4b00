#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace banyan::spawn {

// Every spawner runs `banyan daemon` and writes the daemon's ticket to its stdin.
inline constexpr std::string_view kDaemonSubcommand = "daemon";
inline constexpr std::string_view kBackupSubcommand = "backup";
// A backup inherits a socket, on which it returns each byte to its launcher.
inline constexpr int kBackupProbeDescriptor = 3;

inline std::vector<std::string> make_daemon_command(const std::string& executable_path) {
  return {executable_path, std::string(kDaemonSubcommand)};
}

}  // namespace banyan::spawn
