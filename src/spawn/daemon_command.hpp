#pragma once

#include <string_view>

namespace banyan::spawn {

// Every spawner runs `banyan daemon` and writes the daemon's ticket to its stdin.
inline constexpr std::string_view kDaemonSubcommand = "daemon";

}  // namespace banyan::spawn
