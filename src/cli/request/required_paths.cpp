#include "cli/request/required_paths.hpp"

#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <map>
#include <set>

#include "core/topology/job_map.hpp"
#include "os/io/file_content.hpp"

namespace banyan::cli {
namespace {

// What one program needs, in all members.
struct ProgramPaths {
  std::set<std::string> directories;
  std::set<std::string> executables;
  IndexSet nodes;
};

// One member's missing path must fail only that member, so a host needs only what the members'
// paths have in common. That is a lexical guess, which the launch host must confirm.
std::optional<std::string> find_shared_path(const std::set<std::string>& paths) {
  if (paths.empty()) return std::nullopt;
  if (paths.size() == 1) return *paths.begin();
  auto prefix = std::filesystem::path(*paths.begin()).lexically_normal();
  for (const std::string& text : paths) {
    const auto path = std::filesystem::path(text).lexically_normal();
    while (std::ranges::mismatch(prefix, path).in1 != prefix.end()) prefix = prefix.parent_path();
  }
  if (::access(prefix.c_str(), X_OK) != 0) return std::nullopt;
  return prefix;
}

}  // namespace

std::vector<std::unique_ptr<wire::RequiredPathsT>> list_required_paths(
    std::span<const JobPlan> jobs, const wire::TreeSpecT& tree) {
  std::vector<ProgramPaths> programs;
  for (const JobPlan& job : jobs) {
    const JobMap map = JobMap::from_blocks(job.spec.map).value_or(JobMap());
    programs.resize(std::max(programs.size(), job.spec.programs.size()));
    for (size_t index = 0; index < job.spec.programs.size(); ++index) {
      const wire::ProgramT& program = *job.spec.programs[index];
      const std::filesystem::path directory = program.working_directory.empty()
                                                  ? job.spec.working_directory
                                                  : program.working_directory;
      programs[index].directories.insert(directory);
      programs[index].nodes |= map.get_nodes(IndexSet::from_wire(program.ranks));
      const std::string& name = program.arguments.front();
      if (name.find('/') != std::string::npos && program.broadcast_path.empty() &&
          !job.spec.broadcast_error) {
        programs[index].executables.insert(directory / name);
      }
    }
  }

  const auto node_count = static_cast<NodeIndex>(tree.hosts.size());
  const IndexSet spare_nodes({node_count - tree.options->spare_node_count, node_count});
  std::map<std::string, IndexSet> path_nodes;
  std::map<std::string, size_t> program_counts;
  for (const ProgramPaths& program : programs) {
    for (const auto& path :
         std::set{find_shared_path(program.directories), find_shared_path(program.executables)}) {
      if (!path) continue;
      path_nodes[*path] |= program.nodes;
      // It is not yet known which program a spare will run.
      if (++program_counts[*path] == programs.size()) path_nodes[*path] |= spare_nodes;
    }
  }
  std::map<std::vector<NodeIndex>, std::vector<std::string>> node_paths;
  for (const auto& [path, nodes] : path_nodes) node_paths[nodes.to_vector()].push_back(path);

  std::vector<std::unique_ptr<wire::RequiredPathsT>> result;
  for (const auto& [nodes, paths] : node_paths) {
    auto& entry = result.emplace_back(std::make_unique<wire::RequiredPathsT>());
    entry->paths = paths;
    if (nodes.size() == node_count) continue;
    for (const NodeIndex node : nodes) {
      entry->host_checksums.push_back(os::compute_checksum(as_byte_span(tree.hosts[node])));
    }
  }
  return result;
}

}  // namespace banyan::cli
