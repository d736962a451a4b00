#include "core/base/host_list_encoding.hpp"

#include <algorithm>
#include <charconv>

namespace banyan {
namespace {

constexpr const char* kDigits = "0123456789";

bool is_digit(char character) { return character >= '0' && character <= '9'; }

// Keeps the number's width if the result fits.
void add_to_last_number(std::string& name, size_t addend) {
  size_t end = name.find_last_of(kDigits) + 1;
  if (end == 0) return;
  for (; addend != 0 && end > 0 && is_digit(name[end - 1]); --end, addend /= 10) {
    addend += name[end - 1] - '0';
    name[end - 1] = static_cast<char>('0' + (addend % 10));
  }
  if (addend != 0) name.insert(end, std::to_string(addend));
}

// The last number of `name` modulo kNumberModulus, which exceeds the length of any run.
constexpr size_t kNumberModulus = 1'000'000'000;
size_t parse_last_number(std::string_view name) {
  size_t number = 0;
  size_t end = name.find_last_of(kDigits) + 1;
  for (size_t weight = 1; weight < kNumberModulus && end > 0 && is_digit(name[end - 1]);
       weight *= 10) {
    number += weight * (name[--end] - '0');
  }
  return number;
}

size_t count_leading_copies(std::span<const std::string> hosts, const std::string& name) {
  return std::ranges::find_if(hosts, [&](const auto& host) { return host != name; }) -
         hosts.begin();
}

// Removes the text up to and including the first `separator`, and returns it without that.
std::string_view take_field(std::string_view& text, char separator) {
  const size_t size = std::min(text.find(separator), text.size());
  const std::string_view field = text.substr(0, size);
  text.remove_prefix(std::min(size + 1, text.size()));
  return field;
}

size_t take_count(std::string_view& text) {
  const std::string_view field = take_field(text, ' ');
  size_t count = 1;
  std::from_chars(field.data(), field.data() + field.size(), count);
  return std::max<size_t>(count, 1);
}

struct Run {
  std::string_view first_name;
  size_t host_count;
  size_t repeat_count;
};

Run take_run(std::string_view& text) {
  std::string_view entry = take_field(text, ',');
  return {take_field(entry, ' '), take_count(entry), take_count(entry)};
}

std::string get_machine_name(const Run& run, size_t host_index) {
  std::string name(run.first_name.substr(run.first_name.find('@') + 1));
  add_to_last_number(name, host_index);
  return name;
}

}  // namespace

std::string encode_host_list(std::span<const std::string> hosts) {
  std::string text;
  while (!hosts.empty()) {
    std::string name = hosts.front();
    text.append(text.empty() ? "" : ",").append(name);
    const size_t repeat_count = count_leading_copies(hosts, name);
    size_t host_count = 0;
    for (; count_leading_copies(hosts, name) >= repeat_count; add_to_last_number(name, 1)) {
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
    auto [first_name, host_count, repeat_count] = take_run(text);
    std::string name(first_name);
    for (; host_count > 0 && hosts.size() < kMaxDecodedHostCount; --host_count) {
      hosts.insert(hosts.end(), std::min(repeat_count, kMaxDecodedHostCount - hosts.size()), name);
      add_to_last_number(name, 1);
    }
  }
  return hosts;
}

std::string find_machine_name(std::string_view text, size_t index) {
  while (!text.empty()) {
    const Run run = take_run(text);
    if (index / run.repeat_count < run.host_count) {
      return get_machine_name(run, index / run.repeat_count);
    }
    index -= run.host_count * run.repeat_count;
  }
  return {};
}

std::optional<size_t> find_first_index(std::string_view text, std::string_view machine_name) {
  const size_t number = parse_last_number(machine_name);
  for (size_t first_index = 0; !text.empty();) {
    const Run run = take_run(text);
    const size_t host_index =
        (number + kNumberModulus - parse_last_number(get_machine_name(run, 0))) % kNumberModulus;
    if (host_index < run.host_count && get_machine_name(run, host_index) == machine_name) {
      return first_index + (host_index * run.repeat_count);
    }
    first_index += run.host_count * run.repeat_count;
  }
  return std::nullopt;
}

}  // namespace banyan
