#include "daemon/output/output_settings.hpp"

#include <fmt/format.h>
#include <paths.h>
#include <sys/resource.h>

#include <algorithm>
#include <asio/ip/host_name.hpp>
#include <filesystem>

#include "core/base/placeholders.hpp"
#include "os/io/protected_files.hpp"
#include "os/io/terminal.hpp"
#include "os/process/environment.hpp"

namespace banyan {
namespace {

std::string get_short_host_name() {
  const std::string name = asio::ip::host_name();
  return name.substr(0, name.find('.'));
}

bool has_rank_placeholder(const std::string& pattern) {
  bool has_rank = false;
  expand_placeholders(pattern, [&](char letter) {
    has_rank = has_rank || letter == 't';
    return std::nullopt;
  });
  return has_rank;
}

std::optional<std::string> find_python_module_directory() {
  std::error_code error;
  const std::filesystem::path executable = std::filesystem::read_symlink("/proc/self/exe", error);
  auto directory = executable.parent_path().parent_path() / "share/banyan/python";
  if (error || !std::filesystem::is_directory(directory, error)) return std::nullopt;
  return directory;
}

const std::optional<std::string>& get_python_module_directory() {
  static const std::optional<std::string> directory = find_python_module_directory();
  return directory;
}

}  // namespace

OutputSettings::OutputSettings(const Job& job, NodeIndex node)
    : ranks_(job.local_ranks.to_vector()),
      job_node_index_(job.map.get_job_node_index(node)),
      file_mode_mask_(job.spec.file_mode_mask),
      stdout_{job.spec.stdout_path},
      stderr_{job.spec.stderr_path},
      suffix_(job.spec.output_suffix),
      child_index_(job.spec.child ? job.spec.child->index : 0),
      appended_paths_(job.spec.appended_paths),
      max_retry_count_(job.spec.max_retry_count),
      keeps_inodes_(job.spec.keeps_output_inodes),
      is_unbuffered_(job.spec.is_unbuffered),
      has_merged_streams_(job.spec.has_merged_streams) {
  for (const wire::ResourceLimit& limit : job.spec.resource_limits) {
    if (limit.resource() == RLIMIT_FSIZE) max_rank_file_size_ = limit.value();
  }
}

bool OutputSettings::uses_descriptor_cache() const {
  return stdout_.pattern != stderr_.pattern &&
         (has_rank_placeholder(stdout_.pattern) || has_rank_placeholder(stderr_.pattern));
}

void OutputSettings::create_files() {
  create_files(stdout_);
  if (stderr_.pattern == stdout_.pattern) {
    stderr_.shared_file = stdout_.shared_file;
  } else {
    create_files(stderr_);
  }
}

void OutputSettings::create_files(Destination& destination) {
  const std::string& pattern = destination.pattern;
  if (pattern.empty() || pattern == _PATH_DEVNULL) return;
  if (!has_rank_placeholder(pattern)) {
    OutputFile file = create_file(pattern, 0);
    file.is_shared = true;
    destination.shared_file = std::make_shared<OutputFile>(std::move(file));
    return;
  }
  for (const Rank rank : ranks_) {
    OutputFile file = create_file(pattern, rank);
    const bool is_regular = os::is_regular_file(file.descriptor.get());
    if (is_regular && uses_descriptor_cache()) {
      file.pin = std::make_unique<os::FilePin>(file.descriptor.get());
      file.cached_descriptor = cache_.add_descriptor(std::move(file.descriptor));
    }
    destination.rank_files.push_back({std::move(file), is_regular});
  }
}

OutputFile OutputSettings::create_file(const std::string& pattern, Rank rank) const {
  std::string path = expand_placeholders(pattern, [&](char letter) -> std::optional<std::string> {
    if (letter == 't') return std::to_string(rank);
    if (letter == 'n') return std::to_string(job_node_index_);
    if (letter == 'N') return get_short_host_name();
    if (letter == '%') return "%";
    return std::nullopt;
  });
  // A spawned job appends to the files that its owner's ranks share, and has its own rank files.
  const bool is_owners_file = child_index_ != 0 && !has_rank_placeholder(pattern);
  const std::string child_suffix =
      child_index_ == 0 || is_owners_file ? "" : fmt::format(".child{}", child_index_);
  const std::string suffix = suffix_ + child_suffix;
  if (std::error_code error; !suffix.empty() && !std::filesystem::is_character_file(path, error)) {
    path += suffix;
  }
  const bool keeps_content =
      is_owners_file || (suffix.empty() && std::ranges::count(appended_paths_, pattern) > 0);
  const std::string description = fmt::format("cannot create the output file '{}'", pattern);
  if (const auto protected_file = os::describe_protected_file(path)) {
    throw std::runtime_error(
        fmt::format("{}: it would overwrite {}", description, *protected_file));
  }
  // The first node replaces a shared file. The others truncate theirs, which may be on a local
  // disk; that is safe because no rank has started yet.
  const bool replaces_file =
      !keeps_inodes_ && (has_rank_placeholder(pattern) || job_node_index_ == 0);
  OldContent old_content = replaces_file ? OldContent::kReplace : OldContent::kTruncate;
  if (keeps_content) old_content = OldContent::kKeep;
  OutputFile file{.path = std::move(path),
                  .file_mode_mask = file_mode_mask_,
                  .max_size_bytes = max_rank_file_size_};
  const bool has_existed = file.open_file(old_content, is_cancelled_, description);
  if (file.inode_id && suffix_.empty() && !keeps_content &&
      (has_existed || max_retry_count_ != 0)) {
    remove_retry_files(file.path, child_suffix, max_retry_count_, is_cancelled_);
  }
  return file;
}

RankStreams OutputSettings::open_streams(uint32_t local_rank) {
  RankStreams streams{open_stream(stdout_, local_rank, is_unbuffered_)};
  if (!has_merged_streams_ && (stdout_.rank_files.empty() || stderr_.pattern != stdout_.pattern)) {
    streams[kStderr] = open_stream(stderr_, local_rank, /*needs_terminal=*/false);
  }
  return streams;
}

RankStream OutputSettings::open_stream(Destination& destination, uint32_t local_rank,
                                       bool needs_terminal) {
  auto terminal = needs_terminal ? os::create_raw_terminal() : std::nullopt;
  if (needs_terminal && !terminal) lacks_terminals_ = true;
  if (destination.rank_files.empty()) {
    // Discarded output has a pipe too, whose end tells when the rank's descendants have finished.
    return {terminal ? std::move(*terminal) : os::create_pipe(), destination.shared_file,
            destination.pattern == _PATH_DEVNULL};
  }
  // A rank that held a regular file would truncate it with `echo > /dev/stderr`.
  auto& [file, is_regular] = destination.rank_files[local_rank];
  if (!terminal && !is_regular) return {.pipe = {.write_end = std::move(file.descriptor)}};
  return {terminal ? std::move(*terminal) : os::create_pipe(),
          std::make_shared<OutputFile>(std::move(file))};
}

// MPICH and its derivatives make stdout unbuffered in MPI_Init. Open MPI relies on mpirun's
// terminal unless it is told to do the same. gfortran buffers a file of the wrapper, and
// cannot flush it within a print statement. A terminal as the default would change what other
// programs print: see journal/output-buffering.md.
std::vector<std::string> OutputSettings::get_default_variables() {
  return {"OMPI_MCA_ess_base_stream_buffering=0",  // Open MPI 4
          "OMPI_MCA_ompi_stream_buffering=0",      // Open MPI 5
          "GFORTRAN_UNBUFFERED_PRECONNECTED=y"};
}

// An unbuffered Python drops the rest of a write that a signal interrupts. sitecustomize.py
// prevents that.
void OutputSettings::add_python_variables(std::vector<std::string>& environment) {
  if (os::find_variable(environment, "PYTHONUNBUFFERED")) return;
  environment.emplace_back("PYTHONUNBUFFERED=1");
  add_python_module(environment);
}

bool OutputSettings::has_python_module(std::span<const std::string> environment) {
  const auto& module_directory = get_python_module_directory();
  const auto path = os::find_variable(environment, "PYTHONPATH");
  return module_directory && path && fmt::format("{}:", *path).starts_with(*module_directory + ':');
}

void OutputSettings::add_python_module(std::vector<std::string>& environment) {
  const auto& module_directory = get_python_module_directory();
  if (!module_directory || has_python_module(environment)) return;
  const std::string_view user_path = os::find_variable(environment, "PYTHONPATH").value_or("");
  // An empty element would mean the working directory.
  os::set_variable(environment, fmt::format("PYTHONPATH={}{}{}", *module_directory,
                                            user_path.empty() ? "" : ":", user_path));
}

}  // namespace banyan
