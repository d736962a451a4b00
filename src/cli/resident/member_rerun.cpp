#include "cli/resident/member_rerun.hpp"

#include <fmt/ranges.h>
#include <xxhash.h>

#include <filesystem>

namespace banyan::cli {

std::optional<EnsembleKey> hash_ensemble_command(const RunRequest& request) {
  const PlacementRequest& placement = request.placement;
  if (!request.job.is_ensemble || placement.rank_count || !placement.programs.empty()) {
    return std::nullopt;
  }
  // Without --exclude, which a rerun may add for the node that has failed.
  std::string text =
      fmt::format("{} {} {}", placement.member_count, placement.ranks_per_node.value_or(0),
                  placement.node_count.value_or(0));
  const uint64_t counts_hash = XXH64(text.data(), text.size(), 0);
  text += fmt::format(" {:?} {:?} {}", std::filesystem::current_path().string(),
                      request.job.working_directory, request.job.environment);
  for (const ProgramRequest& program : request.job.programs) {
    text += fmt::format("{} {:?} {}", program.arguments, program.working_directory,
                        program.environment);
  }
  return EnsembleKey{XXH64(text.data(), text.size(), 0), counts_hash};
}

std::optional<uint32_t> fetch_ensemble_rank_count(TreeClient& tree, const EnsembleKey& key) {
  std::optional<uint32_t> rank_count;
  tree.exchange_frames(make_frame(wire::EnsembleSizesRequestT{}), [&](const Frame& frame) {
    const auto answer = unpack_header<wire::EnsembleSizesT>(frame);
    if (!answer) return false;
    for (const wire::EnsembleSize& size : answer->sizes) {
      const bool is_same_command = size.command_hash() == key.command_hash;
      if (is_same_command || size.counts_hash() == key.counts_hash) rank_count = size.rank_count();
      if (is_same_command) break;
    }
    return true;
  });
  return rank_count;
}

}  // namespace banyan::cli
