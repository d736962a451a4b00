#include "daemon/ranks/output_settings.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <sys/stat.h>

#include <asio/ip/host_name.hpp>

#include "core/base/placeholders.hpp"
#include "os/io/system_error.hpp"
#include "os/io/terminal.hpp"

namespace banyan {
namespace {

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

}  // namespace

OutputSettings::OutputSettings(const Job& job, NodeIndex node)
    : ranks_(job.local_ranks.to_vector()),
      job_node_index_(job.map.get_job_node_index(node)),
      file_mode_mask_(job.spec.file_mode_mask),
      stdout_pattern_(job.spec.stdout_path),
      stderr_pattern_(job.spec.stderr_path),
      is_unbuffered_(job.spec.is_unbuffered) {}

void OutputSettings::create_files() {
  for (const Rank rank : ranks_) {
    Files& files = files_.emplace_back();
    files.stdout_file = create_file(stdout_pattern_, rank);
    if (stderr_pattern_ != stdout_pattern_) files.stderr_file = create_file(stderr_pattern_, rank);
  }
}

os::FileDescriptor OutputSettings::create_file(const std::string& pattern, Rank rank) const {
  if (pattern.empty()) return {};
  const std::string path =
      expand_placeholders(pattern, [&](char letter) -> std::optional<std::string> {
        if (letter == 't') return std::to_string(rank);
        if (letter == 'n') return std::to_string(job_node_index_);
        if (letter == 'N') return get_short_host_name();
        if (letter == '%') return "%";
        return std::nullopt;
      });
  const std::string description = fmt::format("cannot create the output file '{}'", pattern);
  return os::FileDescriptor(os::check_result(
      open_with_umask(path, O_WRONLY | O_CREAT | O_TRUNC | O_APPEND | O_CLOEXEC, file_mode_mask_),
      description.c_str()));
}

RankStreams OutputSettings::open_streams(uint32_t local_rank) {
  Files& files = files_[local_rank];
  RankStreams streams;
  if (files.stderr_file) {
    streams.stderr_pipe.write_end = std::move(files.stderr_file);
  } else if (stderr_pattern_.empty()) {
    streams.stderr_pipe = os::create_pipe();
  }
  if (auto terminal = is_unbuffered_ ? os::create_raw_terminal() : std::nullopt) {
    streams.stdout_pipe = std::move(*terminal);
    streams.stdout_file = std::move(files.stdout_file);
    return streams;
  }
  lacks_terminals_ = is_unbuffered_;
  streams.stdout_pipe =
      files.stdout_file ? os::Pipe{.write_end = std::move(files.stdout_file)} : os::create_pipe();
  return streams;
}

// MPICH and its derivatives make stdout unbuffered in MPI_Init. Open MPI relies on mpirun's
// terminal unless it is told to do the same. gfortran buffers only regular files. A terminal as
// the default would change what other programs print: see journal/output-buffering.md.
std::vector<std::string> OutputSettings::get_default_variables() const {
  std::vector<std::string> variables{"OMPI_MCA_ess_base_stream_buffering=0",  // Open MPI 4
                                     "OMPI_MCA_ompi_stream_buffering=0",      // Open MPI 5
                                     "PYTHONUNBUFFERED=1"};
  if (!stdout_pattern_.empty() || !stderr_pattern_.empty()) {
    variables.emplace_back("GFORTRAN_UNBUFFERED_PRECONNECTED=y");
  }
  return variables;
}

}  // namespace banyan
