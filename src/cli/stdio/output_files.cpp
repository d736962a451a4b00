#include "cli/stdio/output_files.hpp"

#include <fcntl.h>
#include <fnmatch.h>
#include <paths.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <system_error>
#include <unordered_map>

#include "cli/text/usage_error.hpp"
#include "core/base/placeholders.hpp"
#include "core/topology/job_map.hpp"
#include "os/io/io.hpp"
#include "os/io/system_error.hpp"

namespace banyan::cli {
namespace {

// An empty `path` is the launcher's own stream.
std::optional<std::pair<dev_t, ino_t>> find_file_id(const std::string& path, int stream) {
  struct stat status {};
  if ((path.empty() ? ::fstat(stream, &status) : ::stat(path.c_str(), &status)) != 0) {
    return std::nullopt;
  }
  return std::pair(status.st_dev, status.st_ino);
}

os::FileDescriptor open_output_file(const std::string& path, const TimeLimit& time_limit) {
  os::FileDescriptor file = open_result_file(path, time_limit);
  if (file) return file;
  throw UsageError("cannot create the output file {}: {}", path,
                   std::generic_category().message(errno));
}

}  // namespace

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

void keep_files_of_absent_member(JobPlan& job, const JobPlan& absent_member) {
  check_separate_output_files(std::array{job, absent_member});
  for (const std::string& path : {job.stdout_path, job.stderr_path}) {
    if (!path.empty() && (path == absent_member.stdout_path || path == absent_member.stderr_path)) {
      job.spec.appended_paths.push_back(escape_placeholders(path));
    }
  }
}

void keep_launcher_inodes(JobPlan& job, std::vector<std::string> result_paths) {
  result_paths.insert(result_paths.end(),
                      {job.stdout_path, job.stderr_path, "/proc/self/fd/1", "/proc/self/fd/2"});
  for (const std::string& pattern : std::set{job.spec.stdout_path, job.spec.stderr_path}) {
    job.spec.keeps_output_inodes |= std::ranges::any_of(result_paths, [&](const std::string& path) {
      return matches_output_pattern(pattern, path);
    });
  }
}

bool has_common_destination(const JobPlan& job) {
  if (!job.spec.stdout_path.empty() || !job.spec.stderr_path.empty()) return false;
  if (job.stdout_path == job.stderr_path && !job.stdout_path.empty()) return true;
  const auto file_id = find_file_id(job.stdout_path, STDOUT_FILENO);
  return file_id && file_id == find_file_id(job.stderr_path, STDERR_FILENO);
}

void prepare_detached_files(JobPlan& job, bool is_member) {
  for (const std::string& path : {job.stdout_path, job.stderr_path}) {
    std::error_code error;
    // The reader of a FIFO would see the launcher's close.
    if (path.empty() || std::filesystem::is_other(path, error)) continue;
    if (is_member) open_output_file(path, {});
    const auto file_id = find_file_id(path, -1);
    if (file_id && (file_id == find_file_id("", STDOUT_FILENO) ||
                    file_id == find_file_id("", STDERR_FILENO))) {
      job.spec.appended_paths.push_back(escape_placeholders(path));
    }
  }
}

struct OutputFiles::File {
  File(std::string file_path, const LineOptions& options, const TimeLimit& time_limit)
      : path(std::move(file_path)),
        assembler(options,
                  [this](OutputStream, std::string_view text) {
                    if (failure) return;
                    if (write_to_fifo) {
                      write_to_fifo(text);
                    } else {
                      handle_result(os::write_fully(descriptor.get(), text));
                    }
                  }),
        descriptor(open_output_file(path, time_limit)),
        follows_path(os::is_regular_file(descriptor.get()) &&
                     !is_standard_stream(descriptor.get())) {}

  void handle_result(int error_number) {
    if (error_number == 0 || failure) return;
    failure =
        fmt::format("cannot write to {}: {}", path, std::generic_category().message(error_number));
    on_error(job_ids, *failure);
  }

  void flush_data() {
    if (descriptor) handle_result(os::flush_file(descriptor.get()));
  }

  std::string path;
  LineAssembler assembler;
  os::FileDescriptor descriptor;  // empty once there is write_to_fifo
  bool follows_path;              // whether reopen_files applies to it
  std::set<JobId> job_ids;        // the unfinished ones
  std::function<void(std::string_view)> write_to_fifo;
  ErrorHandler on_error;
  std::optional<std::string> failure;
  bool keeps_content = false;
};

void OutputFiles::add_job(const JobPlan& job, const LineOptions& options,
                          const TimeLimit& time_limit) {
  for (const OutputStream stream : {kStdout, kStderr}) {
    const std::string& path = stream == kStdout ? job.stdout_path : job.stderr_path;
    if (path.empty()) continue;
    std::shared_ptr<File>& file = files_by_path_[path];
    if (!file) file = std::make_shared<File>(path, options, time_limit);
    file->job_ids.insert(job.spec.job_id);
    // The relay to a resident root has another stdout.
    file->keeps_content |=
        is_standard_stream(file->descriptor.get()) ||
        std::ranges::count(job.spec.appended_paths, escape_placeholders(path)) != 0;
    files_[{job.spec.job_id, stream}] = file;
  }
}

void OutputFiles::truncate_files() const {
  for (const auto& [path, file] : files_by_path_) {
    if (!file->descriptor || file->keeps_content) continue;
    if (truncate_result_file(file->descriptor.get())) continue;
    throw std::system_error(errno, std::generic_category(), "cannot truncate " + path);
  }
}

bool OutputFiles::reopen_files() const {
  bool has_new_file = false;
  for (const auto& [path, file] : files_by_path_) {
    if (!file->follows_path) continue;
    // Unlike stat, an open bypasses the caches of NFS.
    const os::FileDescriptor current = open_output_file(path, {});
    if (os::is_same_regular_file(current.get(), file->descriptor.get())) continue;
    os::check_result(::dup3(current.get(), file->descriptor.get(), O_CLOEXEC), "dup3");
    has_new_file = true;
  }
  return has_new_file;
}

void OutputFiles::adopt_files(std::string_view descriptor_directory) {
  for (const auto& [path, file] : files_by_path_) {
    if (!file->follows_path) continue;
    const std::string link = fmt::format("{}/{}", descriptor_directory, file->descriptor.get());
    os::FileDescriptor current(::open(link.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC));
    if (current) {
      file->descriptor = std::move(current);
    } else {
      file->handle_result(errno);
    }
  }
}

void OutputFiles::start_writing(Console& console, const ErrorHandler& on_error) {
  for (const auto& [path, file] : files_by_path_) {
    file->on_error = on_error;
    // A terminal can block as a FIFO does.
    const int descriptor = file->descriptor.get();
    if (::fcntl(descriptor, F_GETPIPE_SZ) < 0 && ::isatty(descriptor) == 0) continue;
    file->write_to_fifo = console.add_fifo(std::move(file->descriptor), path,
                                           std::bind_front(&File::handle_result, file.get()));
  }
}

bool OutputFiles::contains_file(int descriptor) const {
  return std::ranges::any_of(files_by_path_, [&](const auto& entry) {
    return os::is_same_regular_file(entry.second->descriptor.get(), descriptor);
  });
}

void OutputFiles::write_output(const OutputSource& source, std::string_view data) {
  File& file = *files_.at({source.job_id, source.stream});
  if (data.empty()) {
    file.assembler.end_source(source);
  } else {
    file.assembler.add_output(source, data);
  }
}

void OutputFiles::end_job_sources(JobId job_id) {
  for (const OutputStream stream : {kStdout, kStderr}) {
    const auto entry = files_.find({job_id, stream});
    if (entry != files_.end()) entry->second->assembler.end_job_sources(job_id);
  }
}

bool OutputFiles::may_defer_write_errors(JobId job_id) const {
  return std::ranges::any_of(std::array{kStdout, kStderr}, [&](OutputStream stream) {
    const auto entry = files_.find({job_id, stream});
    return entry != files_.end() && os::may_defer_write_errors(entry->second->descriptor.get());
  });
}

void OutputFiles::flush_job_files(JobId job_id) {
  for (const OutputStream stream : {kStdout, kStderr}) {
    const auto entry = files_.find({job_id, stream});
    if (entry != files_.end()) entry->second->flush_data();
  }
}

std::optional<std::string> OutputFiles::finish_job(JobId job_id) {
  std::optional<std::string> failure;
  for (const OutputStream stream : {kStdout, kStderr}) {
    const auto entry = files_.extract({job_id, stream});
    if (!entry || entry.mapped()->job_ids.erase(job_id) == 0) continue;
    File& file = *entry.mapped();
    file.assembler.end_job_sources(job_id);
    file.flush_data();
    if (!failure) failure = file.failure;
  }
  return failure;
}

}  // namespace banyan::cli
