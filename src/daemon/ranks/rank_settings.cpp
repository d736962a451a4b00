#include "daemon/ranks/rank_settings.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <asio/ip/host_name.hpp>

#include "core/base/placeholders.hpp"
#include "os/io/system_error.hpp"
#include "os/process/resources.hpp"

namespace banyan {
namespace {

// The limit that a rank has unless the job changes it.
rlimit get_inherited_limit(int resource) {
  rlimit limit{};
  ::getrlimit(resource, &limit);
  return resource == RLIMIT_NOFILE ? os::get_original_descriptor_limit().value_or(limit) : limit;
}

std::string get_short_host_name() {
  const std::string name = asio::ip::host_name();
  return name.substr(0, name.find('.'));
}

}  // namespace

RankSettings::RankSettings(const Job& job, NodeIndex node)
    : ranks_(job.local_ranks.to_vector()),
      job_node_index_(job.map.get_job_node_index(node)),
      file_mode_mask_(job.spec.file_mode_mask),
      stdout_pattern_(job.spec.stdout_path),
      stderr_pattern_(job.spec.stderr_path) {
  if (job.spec.binding) binding_ = *job.spec.binding;
  select_limits(job.spec.resource_limits);
}

void RankSettings::select_limits(const std::vector<wire::ResourceLimit>& soft_limits) {
  for (const auto& [resource, name, is_lower_bound] : os::kPropagatedResources) {
    const auto requested = std::ranges::find(soft_limits, resource, &wire::ResourceLimit::resource);
    if (requested == soft_limits.end()) continue;
    const rlimit inherited = get_inherited_limit(resource);
    if (requested->value() > inherited.rlim_max) clamped_limit_names_.push_back(name);
    const rlim_t value = std::clamp<rlim_t>(
        requested->value(), is_lower_bound ? inherited.rlim_cur : 0, inherited.rlim_max);
    if (value != inherited.rlim_cur) {
      changed_limits_.push_back({resource, {value, inherited.rlim_max}});
    }
  }
}

std::vector<std::string> RankSettings::acquire_resources(const std::vector<uint32_t>& cpu_counts) {
  std::vector<std::string> warnings;
  if (!clamped_limit_names_.empty()) {
    warnings.push_back(
        fmt::format("ranks get the hard limit, which is below the launcher's soft limit, for: {}",
                    fmt::join(clamped_limit_names_, ", ")));
  }
  if (binding_) {
    cpu_reservation_ = reserve_cpus(*binding_, cpu_counts);
    if (!cpu_reservation_) warnings.emplace_back("ranks are not bound: too few CPUs are free");
  }
  if (stdout_pattern_.empty() && stderr_pattern_.empty()) return warnings;
  for (const Rank rank : ranks_) {
    OutputFiles& files = output_files_.emplace_back();
    files.stdout_file = create_output_file(stdout_pattern_, rank);
    if (stderr_pattern_ != stdout_pattern_) {
      files.stderr_file = create_output_file(stderr_pattern_, rank);
    }
  }
  return warnings;
}

os::FileDescriptor RankSettings::create_output_file(const std::string& pattern, Rank rank) const {
  if (pattern.empty()) return {};
  const std::string path =
      expand_placeholders(pattern, [&](char letter) -> std::optional<std::string> {
        if (letter == 't') return std::to_string(rank);
        if (letter == 'n') return std::to_string(job_node_index_);
        if (letter == 'N') return get_short_host_name();
        if (letter == '%') return "%";
        return std::nullopt;
      });
  const bool is_new = ::access(path.c_str(), F_OK) != 0;
  const std::string description = fmt::format("cannot create the output file '{}'", pattern);
  os::FileDescriptor file(os::check_result(
      ::open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_APPEND | O_CLOEXEC, DEFFILEMODE),
      description.c_str()));
  if (is_new && file_mode_mask_ >= 0) ::fchmod(file.get(), DEFFILEMODE & ~file_mode_mask_);
  return file;
}

void RankSettings::apply_to_options(uint32_t local_rank, os::ProcessOptions& options) const {
  options.resource_limits = changed_limits_;
  options.file_mode_mask = file_mode_mask_;
  if (cpu_reservation_) options.cpu_numbers = cpu_reservation_->rank_masks[local_rank];
  if (output_files_.empty()) return;
  const OutputFiles& files = output_files_[local_rank];
  const auto& stderr_file =
      stderr_pattern_ == stdout_pattern_ ? files.stdout_file : files.stderr_file;
  if (files.stdout_file) options.descriptors.push_back({files.stdout_file.get(), STDOUT_FILENO});
  if (stderr_file) options.descriptors.push_back({stderr_file.get(), STDERR_FILENO});
}

}  // namespace banyan
