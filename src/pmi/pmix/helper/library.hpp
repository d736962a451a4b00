// C++ conveniences over the OpenPMIx API.
#pragma once

#include <pmix.h>
#include <pmix_server.h>

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <stdexcept>
#include <string>
#include <vector>

#include "pmi/pmix/common/value_codec.hpp"

namespace banyan::pmi {

inline void check_status(pmix_status_t status, const char* function_name) {
  if (status == PMIX_SUCCESS || status == PMIX_OPERATION_SUCCEEDED) return;
  throw std::runtime_error(std::string(function_name) + ": " + PMIx_Error_string(status));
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

// Encodes `count` values for `client`, which must be connected.
inline std::optional<std::string> try_pack_values(const void* values, size_t count,
                                                  pmix_data_type_t type,
                                                  const pmix_proc_t* client) {
  pmix_data_buffer_t buffer{};
  const pmix_status_t status =
      PMIx_Data_pack(client, &buffer, const_cast<void*>(values), static_cast<int32_t>(count), type);
  const std::unique_ptr<char, void (*)(void*)> owner(buffer.base_ptr, &std::free);
  if (status != PMIX_SUCCESS) return std::nullopt;
  return std::string(buffer.base_ptr, buffer.bytes_used);
}

// Likewise. Throws std::runtime_error.
inline std::string pack_values(const void* values, size_t count, pmix_data_type_t type,
                               const pmix_proc_t* client) {
  auto bytes = try_pack_values(values, count, type, client);
  if (!bytes) throw std::runtime_error(std::string("cannot pack ") + PMIx_Data_type_string(type));
  return std::move(*bytes);
}

inline std::string pack_status(pmix_status_t status, const pmix_proc_t& client) {
  return pack_values(&status, 1, PMIX_STATUS, &client);
}

// Decodes what pack_values encodes.
class Unpacker {
 public:
  // `bytes` and `client` must outlive the unpacker.
  Unpacker(std::string_view bytes, const pmix_proc_t* client) : client_(client) {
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
  // type for it, so the count is moved over that byte.
  std::optional<std::string> unpack_buffer() {
    char* start = buffer_.unpack_ptr;
    uint8_t type = 0;
    if (!unpack_value(type, PMIX_BYTE)) return std::nullopt;
    const std::string bytes = std::string(start, buffer_.unpack_ptr - 1 - start)
                                  .append(buffer_.unpack_ptr, buffer_.pack_ptr);
    pmix_byte_object_t object{};
    Unpacker object_unpacker(bytes, client_);
    if (!object_unpacker.unpack_value(object, PMIX_BYTE_OBJECT)) return std::nullopt;
    buffer_.unpack_ptr = start + object_unpacker.get_offset() + sizeof(type);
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
  void add_flag(const char* key, bool value) { add_value(key, &value, PMIX_BOOL); }
  void add_rank(const char* key, pmix_rank_t value) { add_value(key, &value, PMIX_PROC_RANK); }
  void add_entries(std::span<const Entry> entries) {
    InfoArray array;
    for (const Entry& entry : entries) array.add_entry(entry.get_view());
    for (const pmix_info_t& info : array.get_info()) {
      check_status(PMIx_Info_list_xfer(list_, &info), "PMIx_Info_list_xfer");
    }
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
