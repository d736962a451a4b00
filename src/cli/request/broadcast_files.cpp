#include "cli/request/broadcast_files.hpp"

#include <fmt/format.h>

#include <filesystem>
#include <set>

#include "cli/text/usage_error.hpp"
#include "os/io/file_content.hpp"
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
    if (!name.starts_with('/') && !std::filesystem::is_directory(working_directory)) {
      throw ProgramError(kLaunchFailureStatus,
                         fmt::format("--broadcast: the launch host lacks the working directory "
                                     "'{}', in which to find '{}'",
                                     working_directory, name));
    }
    throw ProgramError(error.code().value() == EACCES ? kNotExecutableStatus : kNotFoundStatus,
                       fmt::format("--broadcast: on the launch host: {}", error.what()));
  }
}

wire::BroadcastFileT describe_file(const std::string& path) {
  const os::FilePartReader reader(path);
  return {.source_path = path,
          .owner_id = reader.get_owner_id(),
          .part_checksums = reader.compute_part_checksums(),
          .file_name = std::filesystem::canonical(path).filename()};
}

}  // namespace

// A library that is not found may exist on the nodes.
const os::SharedLibraries& BroadcastPlanner::find_libraries(const ProgramKey& key) {
  const auto [entry, is_new] = libraries_.try_emplace(key);
  if (!is_new) return entry->second;
  const auto& [executable, working_directory, library_path] = key;
  entry->second = os::find_shared_libraries(executable, working_directory, library_path);
  std::erase_if(entry->second.paths,
                [](const auto& library) { return is_system_library(library.second); });
  return entry->second;
}

wire::BroadcastFileT& BroadcastPlanner::add_file(Files& files, const std::string& source_path) {
  const auto file = std::ranges::find(files, source_path, &wire::BroadcastFileT::source_path);
  if (file != files.end()) return **file;
  if (!files_.contains(source_path)) files_[source_path] = describe_file(source_path);
  return *files.emplace_back(std::make_unique<wire::BroadcastFileT>(files_.at(source_path)));
}

// A copy keeps its file name, from which daemons read the version of an MPI or PMIx library.
void BroadcastPlanner::add_libraries(wire::JobSpecT& job, const Libraries& libraries,
                                     const std::string& directory) {
  std::set<std::string> file_names;
  for (const auto& [name, path] : libraries) {
    if (os::is_path_linked(name)) continue;
    wire::BroadcastFileT& file = add_file(job.broadcast_files, path);
    const bool is_link =
        !libraries.contains(file.file_name) && file_names.insert(file.file_name).second;
    file.copy_paths.push_back(directory + (is_link ? file.file_name : name));
    if (is_link) file.link_paths.push_back(directory + name);
  }
}

void BroadcastPlanner::add_files(wire::JobSpecT& job, bool is_member) {
  try {
    add_programs(job);
  } catch (const ProgramError& error) {
    if (!is_member) throw;
    job.broadcast_files.clear();
    job.broadcast_error = std::make_unique<wire::BroadcastErrorT>(
        wire::BroadcastErrorT{.exit_status = error.exit_status, .reason = error.what()});
  }
}

void BroadcastPlanner::add_programs(wire::JobSpecT& job) {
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
    const os::SharedLibraries& libraries = find_libraries(key);
    program->has_rpath_libraries = libraries.uses_rpath && !libraries.paths.empty();
    for (const auto& [name, path] : libraries.paths) {
      if (os::is_path_linked(name)) add_file(program->path_linked_files, path);
    }
    if (!is_new) continue;
    add_file(job.broadcast_files, executable).copy_paths.push_back(entry->second);
    add_libraries(job, libraries.paths, fmt::format("{}/lib/", index));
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
