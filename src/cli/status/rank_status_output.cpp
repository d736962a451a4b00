#include "cli/status/rank_status_output.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "core/status/rank_collector.hpp"

namespace banyan::cli {
namespace {

using Json = nlohmann::ordered_json;

// Beside stacks, a larger job gets a line per state instead of a line per rank.
constexpr size_t kMaxListedRankCount = 16;
// The rarest stacks are the likeliest cause of a hang.
constexpr size_t kCommonStackCount = 3;
constexpr size_t kRareStackCount = 5;
constexpr size_t kMaxShownFrameCount = 10;

struct RankRow {
  std::string_view host;
  int pid;
  int program_pid;
  wire::RankState state;
};
using RankRows = std::map<Rank, RankRow>;

RankRows list_ranks(const wire::JobRanksT& job, std::span<const std::string> hosts) {
  RankRows rows;
  for (const auto& node : job.nodes) {
    const std::string_view host =
        node->node < hosts.size() ? hosts[node->node] : std::string_view();
    size_t index = 0;
    for (const Rank rank : IndexSet::from_wire(node->ranks).to_vector()) {
      rows[rank] = {host, node->pids.at(index), node->program_pids.at(index),
                    node->states.at(index)};
      ++index;
    }
  }
  return rows;
}

// The most common first.
std::vector<std::pair<IndexSet, const wire::StackGroupT*>> sort_stacks(const wire::JobRanksT& job) {
  std::vector<std::pair<IndexSet, const wire::StackGroupT*>> stacks;
  stacks.reserve(job.stacks.size());
  for (const auto& stack : job.stacks) {
    stacks.emplace_back(IndexSet::from_wire(stack->ranks), stack.get());
  }
  std::ranges::stable_sort(stacks, std::greater<>(),
                           [](const auto& entry) { return entry.first.size(); });
  return stacks;
}

std::string format_table(const RankRows& rows) {
  size_t host_width = 4;
  for (const auto& [rank, row] : rows) host_width = std::max(host_width, row.host.size());
  constexpr std::string_view kRow = "    {:>7}  {:<{}}  {:>7}  {}\n";
  std::string text = fmt::format(kRow, "RANK", "HOST", host_width, "PID", "STATE");
  for (const auto& [rank, row] : rows) {
    std::string state(get_rank_state_name(row.state));
    if (row.program_pid != row.pid) state += fmt::format(" (in process {})", row.program_pid);
    text += fmt::format(kRow, rank, row.host, host_width,
                        row.pid == 0 ? "-" : std::to_string(row.pid), state);
  }
  return text;
}

std::string format_states(const RankRows& rows) {
  std::map<wire::RankState, IndexSet> states;
  for (const auto& [rank, row] : rows) states[row.state].insert(rank);
  std::string text;
  for (const auto& [state, ranks] : states) {
    text += fmt::format("    {}: {}\n", get_rank_state_name(state), format_ranks(ranks));
  }
  return text;
}

std::string format_stack(const IndexSet& ranks, const wire::StackGroupT& stack,
                         const RankRows& rows) {
  const RankRow& example = rows.at(ranks.find_next(0).value());
  const auto frames =
      std::span(stack.frames).first(std::min(stack.frames.size(), kMaxShownFrameCount));
  return fmt::format(
      "    {} ({}process {} on {})\n      {}{}\n", format_ranks(ranks),
      ranks.size() == 1 ? "" : fmt::format("{} in all; the first is ", ranks.size()),
      example.program_pid, example.host,
      frames.empty() ? "no stack: " + stack.error : fmt::to_string(fmt::join(frames, " < ")),
      frames.size() < stack.frames.size() ? " < ..." : "");
}

}  // namespace

std::string format_job_ranks(const wire::JobRanksT& job, std::span<const std::string> hosts) {
  const RankRows rows = list_ranks(job, hosts);
  const auto stacks = sort_stacks(job);
  std::string text = stacks.empty() || rows.size() <= kMaxListedRankCount ? format_table(rows)
                                                                          : format_states(rows);
  for (size_t index = 0; index < stacks.size(); ++index) {
    if (index < kCommonStackCount || index + kRareStackCount >= stacks.size()) {
      text += format_stack(stacks[index].first, *stacks[index].second, rows);
    } else if (index == kCommonStackCount) {
      text += fmt::format("    {} more stack(s); --json has all\n",
                          stacks.size() - kCommonStackCount - kRareStackCount);
    }
  }
  return text;
}

void add_job_ranks(const wire::JobRanksT& job, std::span<const std::string> hosts, Json& result) {
  const auto convert_pid = [](int pid) { return pid == 0 ? Json() : Json(pid); };
  Json ranks = Json::array();
  for (const auto& [rank, row] : list_ranks(job, hosts)) {
    ranks.push_back({{"rank", rank},
                     {"host", row.host},
                     {"pid", convert_pid(row.pid)},
                     {"program_pid", convert_pid(row.program_pid)},
                     {"state", get_rank_state_name(row.state)}});
  }
  result["ranks"] = std::move(ranks);
  result["stacks"] = Json::array();
  for (const auto& [stack_ranks, stack] : sort_stacks(job)) {
    result["stacks"].push_back(
        {{"ranks", stack_ranks.to_vector()}, {"frames", stack->frames}, {"error", stack->error}});
  }
}

}  // namespace banyan::cli
