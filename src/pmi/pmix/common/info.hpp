// Reading arrays of pmix_info_t.
#pragma once

#include <pmix.h>

#include <optional>
#include <span>
#include <string>
#include <string_view>

namespace banyan::pmi {

using InfoSpan = std::span<const pmix_info_t>;
using ProcessSpan = std::span<const pmix_proc_t>;

inline pmix_proc_t make_process_name(std::string_view job_name, pmix_rank_t rank) {
  pmix_proc_t process{.nspace = {}, .rank = rank};
  job_name.copy(process.nspace, PMIX_MAX_NSLEN);
  return process;
}

inline bool is_reserved_key(std::string_view key) { return key.starts_with("pmix"); }

// Returns nullptr if `key` is absent.
inline const pmix_value_t* find_directive(InfoSpan directives, std::string_view key) {
  for (const pmix_info_t& entry : directives) {
    if (entry.key == key) return &entry.value;
  }
  return nullptr;
}

inline bool has_flag(InfoSpan directives, std::string_view key) {
  const pmix_value_t* value = find_directive(directives, key);
  return value != nullptr && (value->type != PMIX_BOOL || value->data.flag);
}

// Returns nullptr unless the directive is a string.
inline const char* find_string(InfoSpan directives, std::string_view key) {
  const pmix_value_t* value = find_directive(directives, key);
  return value != nullptr && value->type == PMIX_STRING ? value->data.string : nullptr;
}

// Returns nullopt unless the directive is an integer.
inline std::optional<uint64_t> find_number(InfoSpan directives, std::string_view key) {
  const pmix_value_t* value = find_directive(directives, key);
  switch (value == nullptr ? PMIX_UNDEF : value->type) {
    case PMIX_INT8:
    case PMIX_UINT8:
      return value->data.uint8;
    case PMIX_INT16:
    case PMIX_UINT16:
      return value->data.uint16;
    case PMIX_INT:
    case PMIX_UINT:
    case PMIX_INT32:
    case PMIX_UINT32:
    case PMIX_PROC_RANK:
      return value->data.uint32;
    case PMIX_SIZE:
    case PMIX_INT64:
    case PMIX_UINT64:
      return value->data.uint64;
    default:
      return std::nullopt;
  }
}

// Empty unless the directive is an array of `type`.
template <typename Element>
std::span<const Element> find_array(InfoSpan directives, std::string_view key,
                                    pmix_data_type_t type) {
  const pmix_value_t* value = find_directive(directives, key);
  if (value == nullptr || value->type != PMIX_DATA_ARRAY || value->data.darray == nullptr ||
      value->data.darray->type != type) {
    return {};
  }
  return {static_cast<const Element*>(value->data.darray->array), value->data.darray->size};
}

// The directive may be one process or an array.
inline ProcessSpan find_processes(InfoSpan directives, std::string_view key) {
  const pmix_value_t* value = find_directive(directives, key);
  if (value != nullptr && value->type == PMIX_PROC) return {value->data.proc, 1};
  return find_array<pmix_proc_t>(directives, key, PMIX_PROC);
}

inline ProcessSpan find_affected_processes(InfoSpan directives) {
  const ProcessSpan processes = find_processes(directives, PMIX_EVENT_AFFECTED_PROCS);
  return processes.empty() ? find_processes(directives, PMIX_EVENT_AFFECTED_PROC) : processes;
}

// These refer to their arguments, and must not be destructed.
inline pmix_info_t make_info(std::string_view key, const pmix_value_t& value) {
  pmix_info_t info{.key = {}, .flags = 0, .value = value};
  key.copy(info.key, PMIX_MAX_KEYLEN);
  return info;
}
inline pmix_info_t make_flag_info(std::string_view key) {
  return make_info(key, {PMIX_BOOL, {.flag = true}});
}

}  // namespace banyan::pmi
