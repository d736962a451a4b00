#pragma once

#include <string>
#include <string_view>

namespace banyan::cli {

// The values of a pattern that name no file.
inline constexpr std::string_view kLauncherStreamPattern = "all";
inline constexpr std::string_view kDiscardPattern = "none";

// What a value of --output or --error means. srun and Open MPI 5 take keywords there.
struct OutputDirective {
  std::string pattern;  // a file name pattern, or one of the two above
  bool has_labels = false;
  bool is_unbuffered = false;
};

// Throws UsageError for a keyword that has no counterpart.
OutputDirective parse_output_directive(std::string_view option_name, const std::string& value);

}  // namespace banyan::cli
