#include "pmi/pmix/preload/preload_variable.hpp"

namespace banyan::pmi::preload {
namespace {

// As in the loader.
bool is_separator(char character) { return character == ':' || character == ' '; }

size_t get_entry_size(const HookPath& hook) {
  return get_length(kRestoredEntryPrefix) + hook.get_path_size(kHookEntrySuffix);
}

// Removes the entry with `prefix` and its separator from `list`. The freed bytes become NULs, as
// /proc/PID/environ may show them.
void remove_entry(char* list, const HookPath& hook, const char* prefix) {
  auto* entry = static_cast<char*>(__builtin_alloca(get_entry_size(hook)));
  hook.write_path(copy_text(entry, prefix), kHookEntrySuffix);
  while (char* start = const_cast<char*>(find_last(list, entry))) {
    const char* end = start + get_length(entry);
    if (start != list && is_separator(start[-1])) {
      --start;
    } else if (is_separator(*end)) {
      ++end;
    }
    for (char* rest = copy_text(start, end) + 1; *rest != 0; ++rest) *rest = 0;
  }
}

// The suffixes have the same length.
void replace_suffixes(char* list, const char* old_suffix, const char* new_suffix) {
  while (char* start = const_cast<char*>(find_last(list, old_suffix))) {
    for (const char* source = new_suffix; *source != 0; ++source) *start++ = *source;
  }
}

void remove_preload_variable(char** environment) {
  if (environment == nullptr) return;
  char** destination = environment;
  for (; *environment != nullptr; ++environment) {
    if (!get_value(*environment, kPreloadVariable)) *destination++ = *environment;
  }
  while (destination != environment) *destination++ = nullptr;
}

// These runtimes are written in Go, and so pass their initial environment to a container without
// calling libc.
bool is_container_runtime(const char* path) {
  const char* separator = find_last(path, "/");
  const char* name = separator == nullptr ? path : separator + 1;
  return is_equal(name, "apptainer") || is_equal(name, "singularity") || is_equal(name, "podman");
}

// Undoes write_loader_variable in the new process.
[[gnu::constructor]] void restore_callers_value(int count, char** arguments, char** environment) {
  const HookPath hook = get_hook_path();
  auto* list = const_cast<char*>(summarize_environment(environment).preload_list);
  if (hook.directory_end == nullptr || list == nullptr) return;
  if (hook.is_restored) {
    const bool was_unset = get_length(list) + 1 == get_entry_size(hook);
    remove_entry(list, hook, kRestoredEntryPrefix);
    if (was_unset && *list == 0) {
      remove_preload_variable(environment);
      if (&environ != nullptr) remove_preload_variable(environ);  // after setenv it is a copy
    }
  } else if (count > 0 && is_container_runtime(arguments[0])) {
    replace_suffixes(list, kVisibleEntrySuffix, kHookEntrySuffix);
    remove_entry(list, hook, "");
  }
  replace_suffixes(list, kHookEntrySuffix, kVisibleEntrySuffix);
}

}  // namespace

EnvironmentSummary summarize_environment(Strings environment) {
  EnvironmentSummary summary;
  for (; environment != nullptr && *environment != nullptr; ++environment) {
    ++summary.variable_count;
    if (const char* list = get_value(*environment, kPreloadVariable)) summary.preload_list = list;
    if (const char* name = get_value(*environment, kClientSocketVariable)) {
      summary.has_socket = *name != 0;
    }
    if (get_value(*environment, "LD_TRACE_LOADED_OBJECTS")) summary.is_listing_libraries = true;
  }
  return summary;
}

bool has_entry(const char* list) {
  return list != nullptr && (find_last(list, kVisibleEntrySuffix) != nullptr ||
                             find_last(list, kHookEntrySuffix) != nullptr);
}

bool needs_entry(const EnvironmentSummary& summary, const HookPath& hook) {
  return summary.has_socket && !summary.is_listing_libraries && is_readable(hook.path);
}

size_t get_loader_variable_size(const char* list, const HookPath& hook) {
  return get_length(kPreloadVariable) + (list == nullptr ? 0 : get_length(list)) +
         get_entry_size(hook) + 2;
}

bool write_loader_variable(char* variable, const char* list, const HookPath& hook,
                           bool keeps_entry) {
  char* value = copy_text(copy_text(variable, kPreloadVariable), "=");
  char* end = copy_text(value, list == nullptr ? "" : list);
  replace_suffixes(value, kVisibleEntrySuffix, kHookEntrySuffix);
  if (!keeps_entry) {
    remove_entry(value, hook, kRestoredEntryPrefix);
    remove_entry(value, hook, "");
  } else if (!has_entry(list)) {
    // The separator tells an empty variable from an unset one.
    end = copy_text(end, list == nullptr ? "" : ":");
    hook.write_path(copy_text(end, kRestoredEntryPrefix), kHookEntrySuffix);
  }
  return *value != 0;
}

}  // namespace banyan::pmi::preload
