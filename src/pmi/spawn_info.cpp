#include "pmi/spawn_info.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <charconv>
#include <filesystem>

#include "os/io/io.hpp"
#include "os/process/environment.hpp"
#include "pmi/job_layout.hpp"

namespace banyan::pmi {
namespace {

constexpr size_t kMaxHostFileSize = size_t{1} << 20;
constexpr size_t kMaxHostEntryCount = 1 << 17;

// Omits empty fields.
std::vector<std::string_view> split_text(std::string_view text, std::string_view separators) {
  std::vector<std::string_view> fields;
  while (!text.empty()) {
    const size_t size = std::min(text.find_first_of(separators), text.size());
    if (size != 0) fields.push_back(text.substr(0, size));
    text.remove_prefix(std::min(size + 1, text.size()));
  }
  return fields;
}

// Repeats the last entry, which then occurs as often as `count_text` says.
void repeat_last_host(std::string_view count_text, std::vector<std::string>& hosts) {
  uint32_t count = 0;
  const auto [end, error] = std::from_chars(count_text.begin(), count_text.end(), count);
  if (hosts.empty() || error != std::errc() || end != count_text.end() || count == 0 ||
      count > kMaxRanksPerNode) {
    throw std::invalid_argument(
        fmt::format("'{:.64}' is not the slot count of a host", count_text));
  }
  hosts.resize(hosts.size() + count - 1, std::string(hosts.back()));
}

// HOST[:COUNT] entries. In a file, slots=COUNT may follow a host.
void add_hosts(std::string_view text, std::vector<std::string>& hosts) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  for (const std::string_view line : split_text(text, "\r\n")) {
    for (const std::string_view field : split_text(line.substr(0, line.find('#')), ", \t")) {
      if (field.starts_with("slots=")) {
        repeat_last_host(field.substr(field.find('=') + 1), hosts);
      } else if (field.find('=') == std::string_view::npos) {
        const bool has_count = std::ranges::count(field, ':') == 1;
        hosts.emplace_back(has_count ? field.substr(0, field.find(':')) : field);
        if (has_count) repeat_last_host(field.substr(field.find(':') + 1), hosts);
      }
      if (hosts.size() > kMaxHostEntryCount) {
        throw std::invalid_argument(
            fmt::format("the hosts have more than the limit of {} slots", kMaxHostEntryCount));
      }
    }
  }
  if (hosts.empty()) throw std::invalid_argument("it names no host");
}

std::string read_host_file(const std::string& path) {
  const os::FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  if (!file) throw std::invalid_argument(std::generic_category().message(errno));
  std::error_code error;
  if (std::filesystem::file_size(path, error) > kMaxHostFileSize) {
    throw std::invalid_argument(
        fmt::format("it is not a regular file of up to {} bytes", kMaxHostFileSize));
  }
  return os::read_to_end(file.get());
}

void apply_pair(const wire::JobSpecT& job, const wire::ProgramT& parent, const std::string& key,
                const std::string& value, wire::SpawnProgramT& program) {
  if (key == "wdir") {
    program.working_directory = value;
  } else if (key == "path") {
    const auto path = os::find_variable(parent.environment, "PATH")
                          .value_or(os::find_variable(job.environment, "PATH").value_or(""));
    os::set_variable(program.environment,
                     fmt::format("PATH={}{}{}", value, path.empty() ? "" : ":", path));
  } else if (key == "host" || key == "hosts") {
    add_hosts(value, program.hosts);
  } else if (key == "hostfile") {
    const std::filesystem::path directory =
        parent.working_directory.empty() ? job.working_directory : parent.working_directory;
    add_hosts(read_host_file(directory / value), program.hosts);
  }
}

}  // namespace

void apply_spawn_info(const Job& parent, const SpawnInfo& info, size_t program_index,
                      wire::SpawnRequestT& request) {
  const auto& programs = parent.spec.programs;
  for (const auto& [key, value] : info) {
    try {
      apply_pair(parent.spec, *programs.at(get_program_index(programs, request.rank)), key, value,
                 *request.programs.at(program_index));
    } catch (const std::invalid_argument& error) {
      request.error = fmt::format("the info {}='{:.256}': {}", key, value, error.what());
    }
  }
}

}  // namespace banyan::pmi
