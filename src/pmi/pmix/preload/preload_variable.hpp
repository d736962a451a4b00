// The hook's entry in LD_PRELOAD. The loader of each new program gets it, and the program itself
// sees the value that its caller has set.
//
// | The caller has set  | The loader gets                               |
// | no entry            | kRestoredEntryPrefix, the path and $PLATFORM  |
// | kVisibleEntrySuffix | kHookEntrySuffix                              |
//
// The entry is removed if the hook's file is out of reach, as in a container, because the
// loader would print an error for each program.
#pragma once

#include "pmi/pmix/preload/libraries.hpp"

namespace banyan::pmi::preload {

inline constexpr const char* kPreloadVariable = "LD_PRELOAD";

using Strings = char* const*;

struct EnvironmentSummary {
  size_t variable_count = 0;
  const char* preload_list = nullptr;  // null: the variable is unset
  bool has_socket = false;
  bool is_listing_libraries = false;  // as ldd does
};

EnvironmentSummary summarize_environment(Strings environment);

// `list` may be null. The entry may be another installation's.
bool has_entry(const char* list);
bool needs_entry(const EnvironmentSummary& summary, const HookPath& hook);

// The size of write_loader_variable's result.
size_t get_loader_variable_size(const char* list, const HookPath& hook);
// Writes LD_PRELOAD=VALUE for the loader, given the caller's `list`. Returns false if the variable
// must be unset.
bool write_loader_variable(char* variable, const char* list, const HookPath& hook,
                           bool keeps_entry);

// Returns execute(environment), or its result for a corrected copy of `environment`.
template <typename Execute>
auto execute_with_hook(Strings environment, Execute execute) {
  const HookPath hook = get_hook_path();
  if (hook.directory_end == nullptr) return execute(environment);
  const EnvironmentSummary summary = summarize_environment(environment);
  const bool keeps_entry = needs_entry(summary, hook);
  if (!keeps_entry && !has_entry(summary.preload_list)) return execute(environment);

  auto* variable =
      static_cast<char*>(__builtin_alloca(get_loader_variable_size(summary.preload_list, hook)));
  auto** copy = static_cast<char**>(__builtin_alloca((summary.variable_count + 2) * sizeof(char*)));
  size_t count = 0;
  for (size_t index = 0; index < summary.variable_count; ++index) {
    if (!get_value(environment[index], kPreloadVariable)) copy[count++] = environment[index];
  }
  if (write_loader_variable(variable, summary.preload_list, hook, keeps_entry)) {
    copy[count++] = variable;
  }
  copy[count] = nullptr;
  return execute(copy);
}

}  // namespace banyan::pmi::preload
