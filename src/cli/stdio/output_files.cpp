#include "cli/stdio/output_files.hpp"

#include <fnmatch.h>
#include <paths.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>
#include <system_error>
#include <unordered_map>

#include "cli/text/usage_error.hpp"
#include "core/base/placeholders.hpp"
#include "core/topology/job_map.hpp"
#include "os/io/io.hpp"

namespace banyan::cli {

bool matches_output_pattern(const std::string& pattern, const std::string& path) {
  std::error_code error;
  if (pattern.empty() || !std::filesystem::is_regular_file(path, error)) return false;
  const std::string literal_path = expand_placeholders(pattern, [](char letter) {
    return letter == '%' ? std::optional<std::string>("%") : std::nullopt;
  });
  if (std::filesystem::equivalent(literal_path, path, error)) return true;
  std::string glob;
  for (const char character : std::filesystem::weakly_canonical(pattern, error).string()) {
    if (std::string_view(R"(\*?[()").find(character) != std::string_view::npos) glob += '\\';
    glob += character;
  }
  glob = expand_placeholders(glob, [](char letter) -> std::optional<std::string> {
    if (letter == '%') return "%";
    return letter == 'N' ? "*" : "+([0-9])";
  });
  return ::fnmatch(glob.c_str(), std::filesystem::canonical(path, error).c_str(),
                   FNM_EXTMATCH | FNM_PATHNAME) == 0;
}

// Different patterns can collide too: `log{member}%t` is log111 in members 1 and 11.
void check_separate_output_files(std::span<const JobPlan> members) {
  if (members.size() < 2) return;
  std::unordered_map<std::string, JobId> owners;
  for (const JobPlan& member : members) {
    const wire::JobSpecT& job = member.spec;
    const Rank rank_count = JobMap::from_blocks(job.map).value().get_rank_count();
    for (const std::string& pattern : {job.stdout_path, job.stderr_path}) {
      if (pattern.empty() || pattern == _PATH_DEVNULL) continue;
      for (Rank rank = 0; rank < rank_count; ++rank) {
        const std::string path = expand_placeholders(pattern, [rank](char letter) {
          return letter == 't' ? std::optional(std::to_string(rank)) : std::nullopt;
        });
        if (owners.try_emplace(path, job.job_id).first->second == job.job_id) continue;
        throw UsageError(
            "members would overwrite each other's output file {:?}; add {{member}} to the pattern, "
            "apart from %t",
            path);
      }
    }
  }
}

struct OutputFiles::File {
  File(std::string file_path, const LineOptions& options, const TimeLimit& time_limit)
      : path(std::move(file_path)),
        assembler(options,
                  [this](OutputStream, std::string_view text) {
                    if (error_number == 0) {
                      error_number = os::write_fully(descriptor.get(), text, on_stall);
                    }
                  }),
        descriptor(open_result_file(path, time_limit)) {
    if (!descriptor || !truncate_result_file(descriptor.get())) {
      throw UsageError("cannot create the output file {}: {}", path,
                       std::generic_category().message(errno));
    }
  }

  void check_writes() const {
    if (error_number == 0 || error_number == EAGAIN) return;  // on_stall reports the latter
    throw std::system_error(error_number, std::generic_category(), "cannot write to " + path);
  }

  std::string path;
  LineAssembler assembler;
  os::FileDescriptor descriptor;
  StallHandler on_stall;
  int error_number = 0;
};

void OutputFiles::add_job(const JobPlan& job, const LineOptions& options,
                          const TimeLimit& time_limit) {
  for (const OutputStream stream : {kStdout, kStderr}) {
    const std::string& path = stream == kStdout ? job.stdout_path : job.stderr_path;
    if (path.empty()) continue;
    std::shared_ptr<File>& file = files_by_path_[path];
    if (!file) file = std::make_shared<File>(path, options, time_limit);
    files_[{job.spec.job_id, stream}] = file;
  }
}

void OutputFiles::set_stall_handler(const std::function<bool(const std::string& path)>& on_stall) {
  for (const auto& [path, file] : files_by_path_) file->on_stall = std::bind_front(on_stall, path);
}

bool OutputFiles::has_fifo() const {
  return std::ranges::any_of(files_by_path_, [](const auto& entry) {
    struct stat status {};
    return ::fstat(entry.second->descriptor.get(), &status) == 0 && S_ISFIFO(status.st_mode);
  });
}

bool OutputFiles::contains_file(int descriptor) const {
  return std::ranges::any_of(files_by_path_, [&](const auto& entry) {
    return os::is_same_regular_file(entry.second->descriptor.get(), descriptor);
  });
}

void OutputFiles::write_output(const OutputSource& source, std::string_view data) {
  File& file = *files_.at({source.job_id, source.stream});
  if (file.error_number != 0) return;
  if (data.empty()) {
    file.assembler.end_source(source);
  } else {
    file.assembler.add_output(source, data);
  }
  file.check_writes();
}

void OutputFiles::finish_job(JobId job_id) {
  for (const OutputStream stream : {kStdout, kStderr}) {
    if (const auto entry = files_.extract({job_id, stream})) {
      entry.mapped()->assembler.end_job_sources(job_id);
      entry.mapped()->check_writes();
    }
  }
}

}  // namespace banyan::cli
