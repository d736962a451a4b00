// The variables and MCA parameters that steer srun, PALS, LSF, mpirun or Hydra, with the options
// that have the same meaning. Those that only tune or debug the other launcher are not listed.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>

namespace banyan::cli {

using Environment = std::span<const std::string>;

// Returns the option's value, or nullopt if `value` requests nothing. Throws UsageError.
using SettingTranslator = std::optional<std::string> (*)(const std::string& value, Environment);

// Each list is separated by spaces. A name in lower case is an MCA parameter of Open MPI or PRRTE.
struct InheritedSetting {
  std::string_view names;
  std::string_view option;
  SettingTranslator translate = nullptr;  // nullptr: the value is unchanged
  std::string_view overriding_options;    // beside `option` itself
};

struct RefusedSetting {
  std::string_view names;
  std::string_view advice;
  std::string_view accepted_prefixes;  // of the values that request only what banyan does anyway
  std::string_view overriding_options;
  bool is_numeric = false;  // 0 is a CPU, a device or a mask, and does not disable the setting
};

// In descending order of precedence.
std::span<const InheritedSetting> get_inherited_settings();
std::span<const RefusedSetting> get_refused_settings();

}  // namespace banyan::cli
