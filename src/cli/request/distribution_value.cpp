#include "cli/request/distribution_value.hpp"

#include <CLI/CLI.hpp>

#include "cli/text/host_pattern.hpp"
#include "cli/text/value_parsers.hpp"
#include "core/base/types.hpp"

namespace banyan::cli {

void apply_distribution(const std::string& value, PlacementRequest& placement,
                        BindingRequest& binding) {
  using enum Distribution;
  const std::string text = CLI::detail::to_lower(value);
  placement.has_distribution = true;
  placement.plane_size = 1;
  if (constexpr std::string_view kPrefix = "plane="; text.starts_with(kPrefix)) {
    placement.distribution = kCyclic;
    placement.plane_size = make_count_parser(1, kMaxRanksPerNode)(text.substr(kPrefix.size()));
    return;
  }
  auto fields = split_fields(text, ",");
  Distribution block = kBlock;
  if (!fields.empty() && (fields.back() == "pack" || fields.back() == "nopack")) {
    block = fields.back() == "pack" ? kPackedBlock : kSpreadBlock;
    fields.pop_back();
    if (fields.empty()) fields.emplace_back("*");
  }
  const auto levels = split_fields(fields.size() == 1 ? fields.front() : text, ":");
  if (levels.empty() || levels.size() > 3 || text.starts_with(':')) {
    throw UsageError("expected NODES[:SOCKETS[:CORES]] or plane=N, found {:?}", value);
  }
  placement.distribution = parse_choice<Distribution>(
      levels[0], {{"*", block}, {"block", block}, {"cyclic", kCyclic}, {"arbitrary", kArbitrary}});
  if (levels.size() > 1 &&
      parse_choice<bool>(levels[1], {{"*", false}, {"block", false}, {"cyclic", true}})) {
    binding.spread_level = wire::TopologyLevel::Socket;
  }
  binding.fills_sockets = levels.size() > 1 && levels[1] == "block";
  if (levels.size() > 2 && levels[2] != "*" && levels[2] != "block") {
    throw UsageError("the distribution over cores must be block or *, found {:?}", levels[2]);
  }
}

}  // namespace banyan::cli
