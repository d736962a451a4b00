#include "pmi/pmix/pmix_library.hpp"

#include <fmt/format.h>

#include <charconv>

#include "os/io/io.hpp"
#include "os/process/descendants.hpp"

namespace banyan::pmi {

std::string find_pmix_library(std::string_view memory_map) {
  constexpr std::string_view kNamePrefix = "/libpmix.so.2.";
  constexpr int kFirstAbiVersion = 6;  // OpenPMIx 4.2
  constexpr int kLastAbiVersion = 13;  // OpenPMIx 5.0
  const size_t name_offset = memory_map.find(kNamePrefix);
  if (name_offset == std::string_view::npos) return {};
  int abi_version = 0;
  std::from_chars(memory_map.begin() + name_offset + kNamePrefix.size(), memory_map.end(),
                  abi_version);
  if (abi_version < kFirstAbiVersion || abi_version > kLastAbiVersion) return {};
  const size_t path_offset = memory_map.find('/', memory_map.rfind('\n', name_offset) + 1);
  const std::string_view rest = memory_map.substr(path_offset);
  return std::string(rest.substr(0, rest.find('\n')));
}

bool is_job_process(pid_t pid, std::string_view job_name) {
  const std::string environment = os::read_proc_file(fmt::format("/proc/{}/environ", pid));
  return environment.find(fmt::format("PMIX_NAMESPACE={}", job_name)) != std::string::npos;
}

std::string find_client_library(std::string_view job_name) {
  for (const pid_t pid : os::list_descendants()) {
    if (!is_job_process(pid, job_name)) continue;
    std::string path = find_pmix_library(os::read_proc_file(fmt::format("/proc/{}/maps", pid)));
    if (!path.empty()) return path;
  }
  return {};
}

}  // namespace banyan::pmi
