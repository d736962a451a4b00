#include "cli/results/summary.hpp"

#include <fmt/format.h>

#include "core/topology/job_map.hpp"

namespace banyan::cli {
namespace {

using Row = std::vector<std::string>;

std::string format_table(const std::vector<Row>& rows, size_t first_column = 0) {
  std::vector<size_t> widths(rows.front().size());
  for (const Row& row : rows) {
    for (size_t column = 0; column + 1 < row.size(); ++column) {
      widths[column] = std::max(widths[column], row[column].size() + 2);
    }
  }
  std::string text;
  for (const Row& row : rows) {
    for (size_t column = first_column; column < row.size(); ++column) {
      text += fmt::format("{:{}}", row[column], widths[column]);
    }
    text += '\n';
  }
  return text;
}

std::string describe_outcome(const wire::JobFinishedT& result) {
  if (result.exit_status != 0) return result.reason;
  const IndexSet dead_ranks = IndexSet::from_wire(result.dead_ranks);
  if (dead_ranks.empty()) return "succeeded";
  return fmt::format("succeeded without rank{} {}", dead_ranks.size() == 1 ? "" : "s",
                     dead_ranks.to_short_string());
}

}  // namespace

std::string format_placement(const LaunchPlan& plan) {
  std::vector<Row> rows{{"MEMBER", "NODE", "HOST", "RANKS", "CPUS_PER_RANK", "PROGRAM"}};
  for (const JobPlan& job : plan.jobs) {
    const JobMap map = JobMap::from_blocks(job.spec.map).value();
    for (const NodeIndex node : map.get_all_nodes().to_vector()) {
      const IndexSet node_ranks = map.get_ranks(node);
      if (job.spec.reserves_slots) {
        rows.push_back({std::to_string(job.spec.member_index), std::to_string(node),
                        plan.tree.hosts[node], "-", "-",
                        fmt::format("({} reserved slot(s))", node_ranks.size())});
      }
      for (const auto& program : job.spec.programs) {
        const IndexSet ranks = IndexSet::from_wire(program->ranks) & node_ranks;
        if (ranks.empty()) continue;
        rows.push_back({std::to_string(job.spec.member_index), std::to_string(node),
                        plan.tree.hosts[node], ranks.to_string(),
                        job.spec.binding ? std::to_string(program->cpus_per_rank) : "unbound",
                        program->arguments.front()});
      }
    }
  }
  for (const std::string& host :
       std::span(plan.tree.hosts)
           .last(plan.tree.options ? plan.tree.options->spare_node_count : 0)) {
    rows.push_back({"-", "spare", host, "-", "-", "-"});
  }
  return format_table(rows, plan.is_ensemble ? 0 : 1);
}

std::string format_member_outcomes(const LaunchPlan& plan, const RunResult& result) {
  std::vector<Row> rows{{"MEMBER", "STATUS", "OUTCOME"}};
  for (const JobPlan& job : plan.jobs) {
    const wire::JobFinishedT finished = result.get_job_result(job.spec.job_id);
    rows.push_back({std::to_string(job.spec.member_index), std::to_string(finished.exit_status),
                    describe_outcome(finished)});
    std::ranges::replace(rows.back().back(), '\n', ' ');
  }
  return format_table(rows);
}

std::string format_rank_states(const wire::JobFinishedT& job, std::string_view prefix) {
  if (job.rank_states.empty()) return "";
  return fmt::format("  {}state at the time limit: {}\n", prefix, job.rank_states);
}

std::string format_rank_states(const LaunchPlan& plan, const RunResult& result) {
  std::string text;
  for (const JobPlan& job : plan.jobs) {
    text += format_rank_states(
        result.get_job_result(job.spec.job_id),
        plan.is_ensemble ? fmt::format("member {}'s ", job.spec.member_index) : "");
  }
  return text;
}

}  // namespace banyan::cli
