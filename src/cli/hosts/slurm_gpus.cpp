#include "cli/hosts/slurm_gpus.hpp"

#include <unistd.h>

#include <array>
#include <chrono>
#include <csignal>
#include <sstream>

#include "cli/hosts/host_list.hpp"
#include "cli/text/host_pattern.hpp"
#include "cli/text/value_parsers.hpp"
#include "os/io/io.hpp"
#include "os/process/environment.hpp"
#include "os/process/process.hpp"

namespace banyan::cli {
namespace {

// The output of scontrol for a job, or an empty string after a timeout. Throws if
// scontrol cannot be executed.
std::string query_job_details(std::span<const std::string> environment, const std::string& job_id) {
  constexpr std::chrono::seconds kQueryTimeout{5};
  os::Pipe pipe = os::create_pipe();
  os::ProcessOptions options{.arguments = {"scontrol", "--details", "show", "job", job_id},
                             .environment = {environment.begin(), environment.end()},
                             .descriptors = {{pipe.write_end.get(), STDOUT_FILENO}}};
  options.executable = os::find_executable(options.arguments.front(), options.environment);
  os::Process process = os::spawn_process(options);
  pipe.write_end.reset();
  std::string output;
  std::array<char, 4096> buffer;
  ssize_t size = -1;
  while (os::wait_until_readable(pipe.read_end.get(), kQueryTimeout)) {
    size = ::read(pipe.read_end.get(), buffer.data(), buffer.size());
    if (size <= 0) break;
    output.append(buffer.data(), size);
  }
  process.signal_group(SIGKILL);
  process.wait_for_exit();
  return size == 0 ? output : "";
}

// From lines such as "Nodes=n[1-2] CPU_IDs=0 GRES=gpu:a100:2(IDX:0,2)". The id of an array's last
// task, and that of a first component, also list the other tasks or components.
std::map<std::string, uint32_t> parse_gpu_counts(const std::string& details,
                                                 const std::string& job_id) {
  std::map<std::string, uint32_t> gpu_counts;
  std::istringstream fields(details);
  HostList hosts;
  bool is_own_job = true;
  for (std::string field; fields >> field;) {
    const std::string value = field.substr(field.find('=') + 1);
    if (field.starts_with("JobId=")) is_own_job = value == job_id;
    if (!is_own_job) continue;
    if (field.starts_with("Nodes=")) hosts = parse_host_list(value);
    if (!field.starts_with("GRES=")) continue;
    for (std::string_view resource : split_fields(value, ",")) {
      if (!resource.starts_with("gpu:")) continue;
      resource = resource.substr(0, resource.find('('));
      const auto count = parse_integer(resource.substr(resource.rfind(':') + 1), 0, UINT16_MAX);
      for (const Host& host : hosts) gpu_counts[host.name] += count;
    }
  }
  return gpu_counts;
}

// The count of "2", "a100:2", "gpu:2" or "gpu:a100=2". A type without a count means 1.
uint32_t parse_request_count(std::string_view request) {
  uint32_t count = 1;
  const std::string last_field(request.substr(request.find_last_of(":=") + 1));
  if (last_field.find_first_not_of("0123456789") == std::string::npos) {
    std::istringstream(last_field) >> count;
  }
  return count;
}

}  // namespace

uint32_t find_gpus_per_task(std::span<const std::string> environment, const std::string& suffix) {
  const auto list_requests = [&](const std::string& name) {
    return split_fields(os::find_variable(environment, name + suffix).value_or(""), ",");
  };
  uint32_t count = 0;
  for (const std::string_view request : list_requests("SLURM_GPUS_PER_TASK")) {
    count += parse_request_count(request);
  }
  if (count != 0) return count;
  // Slurm 23.11 and later set only this variable.
  for (std::string_view request : list_requests("SLURM_TRES_PER_TASK")) {
    if (request.starts_with("gres/") || request.starts_with("gres:")) {
      request.remove_prefix(request.find_first_of("/:") + 1);
    }
    if (request.substr(0, request.find_first_of(":=")) == "gpu") {
      count += parse_request_count(request);
    }
  }
  return count;
}

const std::map<std::string, uint32_t>& query_gpu_counts(std::span<const std::string> environment,
                                                        const std::string& suffix) {
  // A command reads its allocation several times.
  static std::map<std::string, std::map<std::string, uint32_t>> counts_by_job;
  const std::string job_id(os::find_variable(environment, "SLURM_JOB_ID" + suffix).value_or(""));
  const auto [entry, is_new] = counts_by_job.try_emplace(job_id);
  if (!is_new || job_id.empty()) return entry->second;
  try {
    entry->second = parse_gpu_counts(query_job_details(environment, job_id), job_id);
  } catch (const std::exception&) {
    entry->second.clear();
  }
  return entry->second;
}

}  // namespace banyan::cli
