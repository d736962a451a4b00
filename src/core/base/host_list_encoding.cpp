#include "core/base/host_list_encoding.hpp"

#include <algorithm>
#include <charconv>

namespace banyan {
namespace {

// Adds 1 to the last number of `name`, and keeps its width if the result fits.
void increment_last_number(std::string& name) {
  size_t end = name.find_last_of("0123456789") + 1;
  if (end == 0) return;
  for (; end > 0 && name[end - 1] == '9'; --end) name[end - 1] = '0';
  if (end > 0 && name[end - 1] >= '0' && name[end - 1] < '9') {
    ++name[end - 1];
  } else {
    name.insert(end, 1, '1');
  }
}

size_t count_leading_copies(std::span<const std::string> hosts, const std::string& name) {
  return std::ranges::find_if(hosts, [&](const auto& host) { return host != name; }) -
         hosts.begin();
}

// Removes the text up to and including the first `separator`, and returns it without that.
std::string_view take_field(std::string_view& text, char separator) {
  const size_t size = std::min(text.find(separator), text.size());
  const std::string_view field(text.data(), size);
  text.remove_prefix(std::min(size + 1, text.size()));
  return field;
}

size_t take_count(std::string_view& text) {
  const std::string_view field = take_field(text, ' ');
  size_t count = 1;
  std::from_chars(field.data(), field.data() + field.size(), count);
  return std::max<size_t>(count, 1);
}

}  // namespace

std::string encode_host_list(std::span<const std::string> hosts) {
  std::string text;
  while (!hosts.empty()) {
    std::string name = hosts.front();
    text.append(text.empty() ? "" : ",").append(name);
    const size_t repeat_count = count_leading_copies(hosts, name);
    size_t host_count = 0;
    for (; count_leading_copies(hosts, name) >= repeat_count; increment_last_number(name)) {
      hosts = hosts.subspan(repeat_count);
      ++host_count;
    }
    if (host_count * repeat_count == 1) continue;
    text.append(" ").append(std::to_string(host_count));
    text.append(" ").append(std::to_string(repeat_count));
  }
  return text;
}

std::vector<std::string> decode_host_list(std::string_view text) {
  std::vector<std::string> hosts;
  while (!text.empty()) {
    std::string_view entry = take_field(text, ',');
    std::string name(take_field(entry, ' '));
    size_t host_count = take_count(entry);
    const size_t repeat_count = take_count(entry);
    for (; host_count > 0 && hosts.size() < kMaxDecodedHostCount; --host_count) {
      hosts.insert(hosts.end(), std::min(repeat_count, kMaxDecodedHostCount - hosts.size()), name);
      increment_last_number(name);
    }
  }
  return hosts;
}

}  // namespace banyan
