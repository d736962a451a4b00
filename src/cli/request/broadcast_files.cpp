#include "cli/request/broadcast_files.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <filesystem>
#include <sstream>

#include "cli/text/usage_error.hpp"
#include "os/io/file_content.hpp"
#include "os/io/io.hpp"
#include "os/process/environment.hpp"
#include "os/process/process.hpp"
#include "wire/job_end.hpp"

namespace banyan::cli {
namespace {

bool is_system_library(const std::filesystem::path& path) {
  const std::string text = path.lexically_normal();
  return text.starts_with("/lib/") || text.starts_with("/lib64/") ||
         text.starts_with("/usr/lib/") || text.starts_with("/usr/lib64/");
}

std::string find_program(const std::string& name, std::span<const std::string> environment,
                         const std::string& working_directory) {
  try {
    return os::select_executable(name,
                                 os::list_executable_paths(name, environment, working_directory,
                                                           /*searches_working_directory=*/true));
  } catch (const std::system_error& error) {
    throw ProgramError(error.code().value() == EACCES ? kNotExecutableStatus : kNotFoundStatus,
                       fmt::format("--broadcast: on the launch host: {}", error.what()));
  }
}

wire::BroadcastFileT describe_file(const std::string& path) {
  const os::FilePartReader reader(path);
  wire::BroadcastFileT file{.source_path = path, .owner_id = reader.get_owner_id()};
  while (true) {
    const Bytes part = reader.read_part(file.part_checksums.size());
    file.part_checksums.push_back(os::compute_checksum(part.get_span()));
    if (part.size() < os::kFilePartSize) return file;
  }
}

// It is empty for a script or a static executable.
std::string read_ldd_output(const std::string& executable, const std::string& working_directory,
                            const std::string& library_path) {
  os::Pipe pipe = os::create_pipe();
  os::Process process = os::spawn_process({.executable = "/usr/bin/ldd",
                                           .arguments = {"ldd", "--", executable},
                                           .environment = {"LD_LIBRARY_PATH=" + library_path},
                                           .descriptors = {{pipe.write_end.get(), STDOUT_FILENO}},
                                           .working_directory = working_directory});
  pipe.write_end.reset();
  std::string output = os::read_to_end(pipe.read_end.get());
  process.wait_for_exit();
  return output;
}

}  // namespace

const BroadcastPlanner::Libraries& BroadcastPlanner::find_libraries(const ProgramKey& key) {
  const auto [entry, is_new] = libraries_.try_emplace(key);
  if (!is_new) return entry->second;
  const auto& [executable, working_directory, library_path] = key;
  // ldd takes $ORIGIN from its argument, and the kernel from the target of a link.
  std::istringstream lines(
      read_ldd_output(std::filesystem::canonical(executable), working_directory, library_path));
  // A line is "\tNAME => PATH (0xADDRESS)". A library that is not found may exist on the nodes.
  constexpr std::string_view kSeparator = " => ";
  for (std::string line; std::getline(lines, line);) {
    const size_t name_end = line.find(kSeparator);
    const size_t path_end = line.rfind(" (0x");
    if (name_end == std::string::npos || path_end == std::string::npos) continue;
    const size_t path_offset = name_end + kSeparator.size();
    const std::string name = line.substr(1, name_end - 1);
    const auto path =
        std::filesystem::path(working_directory) / line.substr(path_offset, path_end - path_offset);
    if (name.find('/') == std::string::npos && !is_system_library(path)) entry->second[name] = path;
  }
  return entry->second;
}

void BroadcastPlanner::add_file(wire::JobSpecT& job, const std::string& source_path,
                                std::string copy_path) {
  auto& files = job.broadcast_files;
  auto file = std::ranges::find(files, source_path, &wire::BroadcastFileT::source_path);
  if (file == files.end()) {
    if (!files_.contains(source_path)) files_[source_path] = describe_file(source_path);
    file = files.insert(file, std::make_unique<wire::BroadcastFileT>(files_.at(source_path)));
  }
  (*file)->copy_paths.push_back(std::move(copy_path));
}

void BroadcastPlanner::add_files(wire::JobSpecT& job) {
  std::map<ProgramKey, std::string> broadcast_paths;
  for (const auto& program : job.programs) {
    std::vector<std::string> environment = job.environment;
    for (const std::string& entry : program->environment) os::set_variable(environment, entry);
    const std::string& directory =
        program->working_directory.empty() ? job.working_directory : program->working_directory;
    const std::filesystem::path executable =
        find_program(program->arguments.front(), environment, directory);
    // The working directory need exist only on the nodes.
    const ProgramKey key{
        executable, std::filesystem::is_directory(directory) ? directory : "/",
        std::string(os::find_variable(environment, "LD_LIBRARY_PATH").value_or(""))};
    const size_t index = broadcast_paths.size();
    const auto [entry, is_new] = broadcast_paths.try_emplace(
        key, fmt::format("{}/bin/{}", index, executable.filename().string()));
    program->broadcast_path = entry->second;
    if (!is_new) continue;
    add_file(job, executable, entry->second);
    for (const auto& [library_name, path] : find_libraries(key)) {
      add_file(job, path, fmt::format("{}/lib/{}", index, library_name));
    }
  }
}

Bytes read_requested_part(std::span<const JobPlan> jobs, const wire::FilePartRequestT& request) {
  const auto has_file = [&](const JobPlan& job) {
    return std::ranges::count(job.spec.broadcast_files, request.source_path,
                              &wire::BroadcastFileT::source_path) > 0;
  };
  if (std::ranges::none_of(jobs, has_file)) return {};
  try {
    return os::FilePartReader(request.source_path).read_part(request.part_index);
  } catch (const std::system_error&) {
    return {};
  }
}

}  // namespace banyan::cli
