// C++ conveniences over the OpenPMIx API.
#pragma once

#include <pmix.h>
#include <pmix_server.h>

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <stdexcept>
#include <string>
#include <vector>

namespace banyan::pmi {

inline void check_status(pmix_status_t status, const char* function_name) {
  if (status == PMIX_SUCCESS || status == PMIX_OPERATION_SUCCEEDED) return;
  throw std::runtime_error(std::string(function_name) + ": " + PMIx_Error_string(status));
}

inline pmix_proc_t make_process_name(const std::string& job_name, pmix_rank_t rank) {
  pmix_proc_t process{.nspace = {}, .rank = rank};
  job_name.copy(process.nspace, PMIX_MAX_NSLEN);
  return process;
}

// Returns nullptr if `key` is absent.
inline const pmix_value_t* find_directive(std::span<const pmix_info_t> directives,
                                          std::string_view key) {
  for (const pmix_info_t& entry : directives) {
    if (entry.key == key) return &entry.value;
  }
  return nullptr;
}

inline std::vector<pmix_proc_t> find_processes(std::span<const pmix_info_t> info,
                                               std::string_view key) {
  const pmix_value_t* value = find_directive(info, key);
  if (value == nullptr) return {};
  if (value->type == PMIX_PROC) return {*value->data.proc};
  if (value->type != PMIX_DATA_ARRAY || value->data.darray->type != PMIX_PROC) return {};
  const auto* processes = static_cast<const pmix_proc_t*>(value->data.darray->array);
  return {processes, processes + value->data.darray->size};
}

inline bool is_flag_set(const pmix_value_t* value) {
  return value != nullptr && (value->type != PMIX_BOOL || value->data.flag);
}

// The library's thread handles calls in order, so an empty one completes after all earlier ones.
inline void wait_for_pending_calls() {
  check_status(PMIx_server_deregister_resources(nullptr, 0, nullptr, nullptr),
               "PMIx_server_deregister_resources");
}

// Likewise, but `task` runs on the library's thread, which may also be the caller.
inline void run_after_pending_calls(std::function<void()> task) {
  using Task = std::function<void()>;
  const auto run_task = [](pmix_status_t /*status*/, void* argument) {
    (*std::unique_ptr<Task>(static_cast<Task*>(argument)))();
  };
  check_status(PMIx_server_deregister_resources(nullptr, 0, run_task, new Task(std::move(task))),
               "PMIx_server_deregister_resources");
}

// Encodes `count` values for `client`, which must be connected, or else in the library's own
// encoding. Throws std::runtime_error.
inline std::string pack_values(const void* values, size_t count, pmix_data_type_t type,
                               const pmix_proc_t* client = nullptr) {
  pmix_data_buffer_t buffer{};
  const pmix_status_t status =
      PMIx_Data_pack(client, &buffer, const_cast<void*>(values), static_cast<int32_t>(count), type);
  const std::unique_ptr<char, void (*)(void*)> owner(buffer.base_ptr, &std::free);
  check_status(status, "PMIx_Data_pack");
  return {buffer.base_ptr, buffer.bytes_used};
}

inline std::string pack_info(std::span<const pmix_info_t> info,
                             const pmix_proc_t* client = nullptr) {
  return info.empty() ? "" : pack_values(info.data(), info.size(), PMIX_INFO, client);
}

inline std::map<pmix_status_t, std::string> pack_statuses(
    std::initializer_list<pmix_status_t> statuses, const pmix_proc_t* client) {
  std::map<pmix_status_t, std::string> packed_statuses;
  for (const pmix_status_t status : statuses) {
    packed_statuses[status] = pack_values(&status, 1, PMIX_STATUS, client);
  }
  return packed_statuses;
}

// Decodes what pack_values encodes.
class Unpacker {
 public:
  // `bytes` and `client` must outlive the unpacker.
  explicit Unpacker(std::string_view bytes, const pmix_proc_t* client = nullptr) : client_(client) {
    buffer_.base_ptr = buffer_.unpack_ptr = const_cast<char*>(bytes.data());
    buffer_.pack_ptr = buffer_.base_ptr + bytes.size();
    buffer_.bytes_allocated = buffer_.bytes_used = bytes.size();
  }
  Unpacker(const Unpacker&) = delete;
  Unpacker& operator=(const Unpacker&) = delete;
  ~Unpacker() { PMIx_Data_array_destruct(&info_); }

  template <typename Value>
  bool unpack_value(Value& value, pmix_data_type_t type) {
    return unpack_values(static_cast<void*>(&value), 1, type);
  }

  size_t get_offset() const { return buffer_.unpack_ptr - buffer_.base_ptr; }

  // Unpacks and discards a pmix_value_t.
  bool skip_value() {
    pmix_data_array_t values{PMIX_VALUE, 1, std::calloc(1, sizeof(pmix_value_t))};
    const bool is_unpacked = unpack_values(values.array, 1, PMIX_VALUE);
    PMIx_Data_array_destruct(&values);
    return is_unpacked;
  }

  std::optional<std::string> unpack_string() {
    char* text = nullptr;
    if (!unpack_value(text, PMIX_STRING) || text == nullptr) return std::nullopt;
    const std::unique_ptr<char, void (*)(void*)> owner(text, &std::free);
    return text;
  }

  // Unpacks a count and that many values.
  template <typename Value>
  std::optional<std::vector<Value>> unpack_array(pmix_data_type_t type) {
    size_t count = 0;
    if (!unpack_value(count, PMIX_SIZE) || count > buffer_.bytes_used) return std::nullopt;
    std::vector<Value> values(count);
    if (count > 0 && !unpack_values(values.data(), count, type)) return std::nullopt;
    return values;
  }

  // An empty list is malformed.
  std::optional<std::vector<pmix_proc_t>> unpack_processes() {
    auto processes = unpack_array<pmix_proc_t>(PMIX_PROC);
    if (processes && processes->empty()) return std::nullopt;
    return processes;
  }

  // A nested buffer is a type byte and a byte object under one count. The library has no public
  // type for it, so the count is moved over that byte. Nothing can be unpacked after it.
  std::optional<std::string> unpack_buffer() {
    const char* start = buffer_.unpack_ptr;
    uint8_t type = 0;
    if (!unpack_value(type, PMIX_BYTE)) return std::nullopt;
    const std::string bytes = std::string(start, buffer_.unpack_ptr - 1 - start)
                                  .append(buffer_.unpack_ptr, buffer_.pack_ptr);
    pmix_byte_object_t object{};
    if (!Unpacker(bytes, client_).unpack_value(object, PMIX_BYTE_OBJECT)) return std::nullopt;
    const std::unique_ptr<char, void (*)(void*)> owner(object.bytes, &std::free);
    return std::string(object.bytes, object.size);
  }

  // Call it once. The unpacker owns the result.
  std::optional<std::span<const pmix_info_t>> unpack_info(size_t count) {
    if (count == 0) return std::span<const pmix_info_t>();
    if (count > buffer_.bytes_used) return std::nullopt;
    info_ = {PMIX_INFO, count, std::calloc(count, sizeof(pmix_info_t))};
    if (!unpack_values(info_.array, count, PMIX_INFO)) return std::nullopt;
    return std::span(static_cast<const pmix_info_t*>(info_.array), count);
  }

  // Likewise, with a preceding count.
  std::optional<std::span<const pmix_info_t>> unpack_directives() {
    size_t count = 0;
    return unpack_value(count, PMIX_SIZE) ? unpack_info(count) : std::nullopt;
  }

 private:
  bool unpack_values(void* values, size_t count, pmix_data_type_t type) {
    auto capacity = static_cast<int32_t>(count);
    return PMIx_Data_unpack(client_, &buffer_, values, &capacity, type) == PMIX_SUCCESS;
  }

  const pmix_proc_t* client_;
  pmix_data_buffer_t buffer_{};
  pmix_data_array_t info_{};
};

// Builds an array of pmix_info_t. Values are copied.
class InfoList {
 public:
  InfoList() = default;
  InfoList(const InfoList&) = delete;
  InfoList& operator=(const InfoList&) = delete;
  ~InfoList() {
    PMIx_Data_array_destruct(&array_);
    PMIx_Info_list_release(list_);
  }

  void add_string(const char* key, const std::string& value) {
    add_value(key, value.c_str(), PMIX_STRING);
  }
  void add_null_string(const char* key) { add_value(key, nullptr, PMIX_STRING); }
  void add_flag(const char* key, bool value) { add_value(key, &value, PMIX_BOOL); }
  void add_uint16(const char* key, uint16_t value) { add_value(key, &value, PMIX_UINT16); }
  void add_uint32(const char* key, uint32_t value) { add_value(key, &value, PMIX_UINT32); }
  void add_rank(const char* key, pmix_rank_t value) { add_value(key, &value, PMIX_PROC_RANK); }
  void add_process(const char* key, const pmix_proc_t& process) {
    add_value(key, &process, PMIX_PROC);
  }
  void add_processes(const char* key, std::span<pmix_proc_t> processes) {
    const pmix_data_array_t array{PMIX_PROC, processes.size(), processes.data()};
    add_value(key, &array, PMIX_DATA_ARRAY);
  }
  void add_list(const char* key, InfoList& list) {
    add_value(key, &list.build_array(), PMIX_DATA_ARRAY);
  }

  // Call it once, on a list that is not empty. The list owns the result.
  const pmix_data_array_t& build_array() {
    check_status(PMIx_Info_list_convert(list_, &array_), "PMIx_Info_list_convert");
    return array_;
  }

 private:
  void add_value(const char* key, const void* value, pmix_data_type_t type) {
    check_status(PMIx_Info_list_add(list_, key, value, type), "PMIx_Info_list_add");
  }

  void* list_ = PMIx_Info_list_start();
  pmix_data_array_t array_{};
};

}  // namespace banyan::pmi
