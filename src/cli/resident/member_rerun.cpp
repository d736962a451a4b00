#include "cli/resident/member_rerun.hpp"

#include <fmt/ranges.h>
#include <xxhash.h>

#include <filesystem>

#include "cli/text/usage_error.hpp"

namespace banyan::cli {

std::optional<uint64_t> hash_ensemble_command(const RunRequest& request) {
  const PlacementRequest& placement = request.placement;
  if (!request.job.is_ensemble || placement.rank_count || !placement.programs.empty()) {
    return std::nullopt;
  }
  // Without --exclude, which a rerun may add for the node that has failed.
  std::string text = fmt::format(
      "{} {} {} {:?} {:?} {}", placement.member_count, placement.ranks_per_node.value_or(0),
      placement.node_count.value_or(0), std::filesystem::current_path().string(),
      request.job.working_directory, request.job.environment);
  for (const ProgramRequest& program : request.job.programs) {
    text += fmt::format("{} {:?} {}", program.arguments, program.working_directory,
                        program.environment);
  }
  return XXH64(text.data(), text.size(), 0);
}

std::optional<uint32_t> fetch_ensemble_rank_count(TreeClient& tree, uint64_t command_hash,
                                                  const PlacementRequest& request) {
  std::optional<uint32_t> rank_count;
  tree.exchange_frames(make_frame(wire::EnsembleSizesRequestT{}), [&](const Frame& frame) {
    const auto answer = unpack_header<wire::EnsembleSizesT>(frame);
    if (!answer) return false;
    const auto size =
        std::ranges::find(answer->sizes, command_hash, &wire::EnsembleSize::command_hash);
    if (size != answer->sizes.end()) rank_count = size->rank_count();
    return true;
  });
  const wire::TreeDescriptionT& description = tree.get_description();
  if (!rank_count && !(request.node_count && request.ranks_per_node) &&
      (!description.dead_nodes.empty() || !description.drained_nodes.empty() ||
       description.has_added_nodes || description.queue_generation > 1)) {
    throw UsageError(
        "--member-indexes needs -n, the ranks of all {} members: the tree has no record of this "
        "command, and a resume or its dead, drained or added nodes would change the members' size",
        request.member_count);
  }
  return rank_count;
}

}  // namespace banyan::cli
