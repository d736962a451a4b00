// The text of a job's result in the event log.
#pragma once

#include <fmt/format.h>

#include <string>

#include "wire/launcher_generated.h"

namespace banyan {

inline constexpr std::string_view kWarningSeparator = "; warning: ";

// The reason, then the warnings.
inline std::string describe_attempt(const wire::JobFinishedT& result) {
  std::string text = result.reason;
  for (const std::string& warning : result.warnings) text.append(kWarningSeparator).append(warning);
  return text;
}

inline std::string describe_result(const wire::JobFinishedT& result) {
  return fmt::format("status {}{}{}", result.exit_status, result.reason.empty() ? "" : ": ",
                     describe_attempt(result));
}

}  // namespace banyan
