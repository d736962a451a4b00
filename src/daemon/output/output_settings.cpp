#include "daemon/output/output_settings.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <sys/stat.h>

#include <algorithm>
#include <asio/ip/host_name.hpp>
#include <filesystem>

#include "core/base/placeholders.hpp"
#include "os/io/protected_files.hpp"
#include "os/io/system_error.hpp"
#include "os/io/terminal.hpp"

namespace banyan {
namespace {

constexpr int kOpenFlags = O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC;

std::string get_short_host_name() {
  const std::string name = asio::ip::host_name();
  return name.substr(0, name.find('.'));
}

// The kernel must apply file_mode_mask itself, because a directory's default ACL takes precedence
// over it. Only a thread that has unshared its umask can change it without affecting the others.
// Where a container forbids that, the daemon's umask applies as well.
int open_with_umask(const std::string& path, int flags, int file_mode_mask) {
  if (file_mode_mask < 0) return ::open(path.c_str(), flags, DEFFILEMODE);
  if (::unshare(CLONE_FS) != 0) return ::open(path.c_str(), flags, DEFFILEMODE & ~file_mode_mask);
  const mode_t previous_mask = ::umask(file_mode_mask);
  const int descriptor = ::open(path.c_str(), flags, DEFFILEMODE);
  ::umask(previous_mask);
  return descriptor;
}

bool has_rank_placeholder(const std::string& pattern) {
  bool has_rank = false;
  expand_placeholders(pattern, [&](char letter) {
    has_rank = has_rank || letter == 't';
    return std::nullopt;
  });
  return has_rank;
}

}  // namespace

os::FileDescriptor OutputFile::reopen_file() const {
  return os::FileDescriptor(open_with_umask(path, kOpenFlags, file_mode_mask));
}

OutputSettings::OutputSettings(const Job& job, NodeIndex node)
    : ranks_(job.local_ranks.to_vector()),
      job_node_index_(job.map.get_job_node_index(node)),
      file_mode_mask_(job.spec.file_mode_mask),
      stdout_{job.spec.stdout_path},
      stderr_{job.spec.stderr_path},
      suffix_(job.spec.output_suffix),
      appended_paths_(job.spec.appended_paths),
      is_unbuffered_(job.spec.is_unbuffered),
      has_merged_streams_(job.spec.has_merged_streams) {}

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

// /dev/null is behind a pipe too, whose end tells when the ranks' descendants have finished.
// Every node truncates a shared file, which is safe because no rank has started yet.
void OutputSettings::create_files(Destination& destination) {
  const std::string& pattern = destination.pattern;
  if (pattern.empty()) return;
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
  if (std::error_code error; !suffix_.empty() && !std::filesystem::is_character_file(path, error)) {
    path += suffix_;
  }
  const bool keeps_content = suffix_.empty() && std::ranges::count(appended_paths_, pattern) > 0;
  const std::string description = fmt::format("cannot create the output file '{}'", pattern);
  if (const auto protected_file = os::describe_protected_file(path)) {
    throw std::runtime_error(
        fmt::format("{}: it would overwrite {}", description, *protected_file));
  }
  os::FileDescriptor file(
      os::check_result(open_with_umask(path, kOpenFlags, file_mode_mask_), description.c_str()));
  const auto inode_id = find_inode_id(file.get());
  const InodeLock lock(inode_id);
  // These calls may have blocked beyond the end of this run. EINVAL: it is no regular file.
  if (!is_cancelled_ && !keeps_content && ::ftruncate(file.get(), 0) != 0 && errno != EINVAL) {
    throw std::system_error(errno, std::generic_category(), description);
  }
  return {std::move(file), std::move(path), file_mode_mask_, inode_id};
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
    return {terminal ? std::move(*terminal) : os::create_pipe(), destination.shared_file};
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
          "GFORTRAN_UNBUFFERED_PRECONNECTED=y", "PYTHONUNBUFFERED=1"};
}

}  // namespace banyan
