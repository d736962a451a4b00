#include "pmi/pmix/common/value_codec.hpp"

#include <cstdlib>
#include <cstring>

namespace banyan::pmi {
namespace {

// Returns 0 unless a pmix_value_t has the whole of a value of `type` in its union.
size_t get_scalar_size(pmix_data_type_t type) {
  switch (type) {
    case PMIX_BOOL:
    case PMIX_BYTE:
    case PMIX_INT8:
    case PMIX_UINT8:
    case PMIX_PERSIST:
    case PMIX_SCOPE:
    case PMIX_DATA_RANGE:
    case PMIX_PROC_STATE:
      return sizeof(uint8_t);
    case PMIX_INT16:
    case PMIX_UINT16:
    case PMIX_LOCTYPE:
      return sizeof(uint16_t);
    case PMIX_PID:
    case PMIX_INT:
    case PMIX_INT32:
    case PMIX_UINT:
    case PMIX_UINT32:
    case PMIX_FLOAT:
    case PMIX_STATUS:
    case PMIX_PROC_RANK:
      return sizeof(uint32_t);
    case PMIX_SIZE:
    case PMIX_INT64:
    case PMIX_UINT64:
    case PMIX_DOUBLE:
    case PMIX_TIME:
    case PMIX_POINTER:
      return sizeof(uint64_t);
    case PMIX_TIMEVAL:
      return sizeof(timeval);
    default:
      return 0;
  }
}

// The size of an element of an array of `type`, or 0 if only libpmix can pack such an array.
size_t get_element_size(pmix_data_type_t type) {
  switch (type) {
    case PMIX_STRING:
      return sizeof(char*);
    case PMIX_BYTE_OBJECT:
      return sizeof(pmix_byte_object_t);
    case PMIX_PROC:
      return sizeof(pmix_proc_t);
    case PMIX_INFO:
      return sizeof(pmix_info_t);
    default:
      return get_scalar_size(type);
  }
}

std::string copy_to_string(const void* data, size_t size) {
  return size == 0 ? std::string() : std::string(static_cast<const char*>(data), size);
}

// libpmix frees the result. It is null if `bytes` is empty.
char* duplicate_bytes(std::string_view bytes) {
  auto* copy = static_cast<char*>(bytes.empty() ? nullptr : std::malloc(bytes.size()));
  if (copy != nullptr) bytes.copy(copy, bytes.size());
  return copy;
}

// `element` is a string, byte object or process.
std::string encode_element(pmix_data_type_t type, const void* element) {
  if (type == PMIX_STRING) {
    const char* text = *static_cast<char* const*>(element);
    return copy_to_string(text, text == nullptr ? 0 : std::strlen(text) + 1);
  }
  if (type == PMIX_BYTE_OBJECT) {
    const auto& object = *static_cast<const pmix_byte_object_t*>(element);
    return copy_to_string(object.bytes, object.bytes == nullptr ? 0 : object.size);
  }
  const auto& process = *static_cast<const pmix_proc_t*>(element);
  return copy_to_string(&process.rank, sizeof(process.rank)) + process.nspace;
}

void decode_element(pmix_data_type_t type, std::string_view bytes, void* element) {
  if (type == PMIX_STRING) {
    *static_cast<char**>(element) = duplicate_bytes(bytes);
  } else if (type == PMIX_BYTE_OBJECT) {
    char* copy = duplicate_bytes(bytes);
    *static_cast<pmix_byte_object_t*>(element) = {copy, copy == nullptr ? 0 : bytes.size()};
  } else {
    pmix_rank_t rank = 0;
    bytes.remove_prefix(bytes.copy(reinterpret_cast<char*>(&rank), sizeof(rank)));
    *static_cast<pmix_proc_t*>(element) = make_process_name(bytes, rank);
  }
}

bool append_info(InfoSpan info, std::vector<Entry>& entries) {
  for (const pmix_info_t& element : info) {
    std::optional<Entry> entry = encode_value(element.key, element.value);
    if (!entry) return false;
    // The other flags describe the sender's memory.
    entry->flags = element.flags & (PMIX_INFO_REQD | PMIX_INFO_QUALIFIER);
    entries.push_back(std::move(*entry));
  }
  return true;
}

bool decode_info(const EntryView& entry, pmix_info_t& info) {
  info = make_info(entry.key, {});
  info.flags = entry.flags;
  return decode_value(entry, info.value);
}

std::optional<std::string> pack_with_library(const pmix_value_t& value) {
  pmix_data_buffer_t buffer{};
  const pmix_status_t status =
      PMIx_Data_pack(nullptr, &buffer, const_cast<pmix_value_t*>(&value), 1, PMIX_VALUE);
  std::string bytes = copy_to_string(buffer.base_ptr, buffer.bytes_used);
  std::free(buffer.base_ptr);
  return status == PMIX_SUCCESS ? std::optional(std::move(bytes)) : std::nullopt;
}

bool unpack_with_library(std::string_view bytes, pmix_value_t& value) {
  char* start = const_cast<char*>(bytes.data());
  pmix_data_buffer_t buffer{start, start + bytes.size(), start, bytes.size(), bytes.size()};
  int32_t count = 1;
  value = {};
  if (PMIx_Data_unpack(nullptr, &buffer, &value, &count, PMIX_VALUE) == PMIX_SUCCESS) return true;
  value = {};
  return false;
}

std::optional<std::string> encode_array(const pmix_value_t& value) {
  if (value.data.darray == nullptr) return std::string();
  const pmix_data_array_t& array = *value.data.darray;
  const size_t element_size = get_element_size(array.type);
  std::vector<Entry> entries(1);
  entries[0].type = array.type;
  if (element_size == 0) {
    std::optional<std::string> bytes = pack_with_library(value);
    if (!bytes) return std::nullopt;
    entries[0].bytes = std::move(*bytes);
  } else if (get_scalar_size(array.type) != 0) {
    entries[0].bytes = copy_to_string(array.array, array.size * element_size);
  } else if (array.type == PMIX_INFO) {
    if (!append_info({static_cast<pmix_info_t*>(array.array), array.size}, entries)) return {};
  } else {
    for (size_t index = 0; index < array.size; ++index) {
      entries.emplace_back().bytes =
          encode_element(array.type, static_cast<char*>(array.array) + (index * element_size));
    }
  }
  return std::string(as_string_view(encode_entries(entries).get_span()));
}

bool decode_array(std::string_view bytes, pmix_value_t& value) {
  EntryList list;
  list.append_list(as_byte_span(bytes));
  if (list.get_entries().empty()) return true;
  const EntryView& header = list.get_entries().front();
  const size_t element_size = get_element_size(header.type);
  if (element_size == 0) return unpack_with_library(header.bytes, value);
  value.data.darray = static_cast<pmix_data_array_t*>(std::malloc(sizeof(pmix_data_array_t)));
  pmix_data_array_t& array = *value.data.darray;
  if (get_scalar_size(header.type) != 0) {
    array = {header.type, header.bytes.size() / element_size, duplicate_bytes(header.bytes)};
    return true;
  }
  const auto elements = std::span(list.get_entries()).subspan(1);
  array = {header.type, elements.size(),
           elements.empty() ? nullptr : std::calloc(elements.size(), element_size)};
  for (size_t index = 0; index < elements.size(); ++index) {
    void* element = static_cast<char*>(array.array) + (index * element_size);
    if (header.type != PMIX_INFO) {
      decode_element(header.type, elements[index].bytes, element);
    } else if (!decode_info(elements[index], *static_cast<pmix_info_t*>(element))) {
      PMIx_Value_destruct(&value);
      return false;
    }
  }
  return true;
}

// libpmix compresses a long string in PMIx_Put, and its readers expect the string.
std::optional<Entry> decompress_string(std::string_view key, const pmix_byte_object_t& object) {
  uint8_t* text = nullptr;
  size_t size = 0;
  if (!PMIx_Data_decompress(reinterpret_cast<uint8_t*>(object.bytes), object.size, &text, &size)) {
    return std::nullopt;
  }
  Entry entry({key, PMIX_STRING, 0, {reinterpret_cast<char*>(text), size}});
  std::free(text);
  if (!entry.bytes.ends_with('\0')) entry.bytes += '\0';
  return entry;
}

}  // namespace

std::optional<Entry> encode_value(std::string_view key, const pmix_value_t& value) {
  if (value.type == PMIX_COMPRESSED_STRING) {
    if (auto entry = decompress_string(key, value.data.bo)) return entry;
  }
  std::optional<std::string> bytes;
  if (value.type == PMIX_UNDEF || get_scalar_size(value.type) != 0) {
    bytes = copy_to_string(&value.data, get_scalar_size(value.type));
  } else if (value.type == PMIX_STRING || value.type == PMIX_BYTE_OBJECT) {
    bytes = encode_element(value.type, &value.data);
  } else if (value.type == PMIX_PROC) {
    if (value.data.proc != nullptr) bytes = encode_element(value.type, value.data.proc);
  } else {
    bytes = value.type == PMIX_DATA_ARRAY ? encode_array(value) : pack_with_library(value);
  }
  if (!bytes) return std::nullopt;
  Entry entry({.key = key, .type = value.type});
  entry.bytes = std::move(*bytes);
  return entry;
}

std::optional<Bytes> encode_info(InfoSpan info) {
  std::vector<Entry> entries;
  return append_info(info, entries) ? std::optional(encode_entries(entries)) : std::nullopt;
}

bool decode_value(const EntryView& entry, pmix_value_t& value) {
  std::memset(&value, 0, sizeof(value));
  value.type = entry.type;
  if (entry.type == PMIX_UNDEF || get_scalar_size(entry.type) != 0) {
    entry.bytes.copy(reinterpret_cast<char*>(&value.data), get_scalar_size(entry.type));
  } else if (entry.type == PMIX_STRING || entry.type == PMIX_BYTE_OBJECT) {
    decode_element(entry.type, entry.bytes, &value.data);
    return entry.bytes.empty() || value.data.ptr != nullptr;
  } else if (entry.type == PMIX_PROC) {
    value.data.proc = static_cast<pmix_proc_t*>(std::malloc(sizeof(pmix_proc_t)));
    decode_element(entry.type, entry.bytes, value.data.proc);
  } else {
    return entry.type == PMIX_DATA_ARRAY ? decode_array(entry.bytes, value)
                                         : unpack_with_library(entry.bytes, value);
  }
  return true;
}

InfoArray::InfoArray(std::span<const EntryView> entries) {
  for (const EntryView& entry : entries) add_entry(entry);
}

InfoArray::~InfoArray() {
  for (pmix_info_t& info : info_) PMIx_Value_destruct(&info.value);
}

void InfoArray::add_entry(const EntryView& entry) {
  pmix_info_t info;
  if (decode_info(entry, info)) info_.push_back(info);
}

}  // namespace banyan::pmi
