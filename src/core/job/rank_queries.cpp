#include "core/job/rank_queries.hpp"

#include <map>

namespace banyan {
namespace {

wire::NodeRanksT make_answer(const std::vector<RankProcess>& processes,
                             const IndexSet& entered_ranks) {
  using enum wire::RankState;
  wire::NodeRanksT answer;
  std::map<RankStack, IndexSet> stacks;
  for (const RankProcess& process : processes) {
    const bool is_in_fence = (process.state == Running || process.state == Sleeping) &&
                             entered_ranks.contains(process.rank);
    answer.pids.push_back(process.pid);
    answer.program_pids.push_back(process.program_pid);
    answer.states.push_back(is_in_fence ? InFence : process.state);
    if (process.stack) stacks[*process.stack].insert(process.rank);
  }
  for (const auto& [stack, ranks] : stacks) {
    answer.stacks.push_back(std::make_unique<wire::StackGroupT>(
        wire::StackGroupT{.frames = stack.frames, .error = stack.error, .ranks = ranks.to_wire()}));
  }
  return answer;
}

}  // namespace

void answer_rank_query(const wire::RankQueryT& query, JobId job_id, const JobTable& job_table,
                       RankHost& host, Reporter& reporter) {
  if (query.job_id != 0 && query.job_id != job_id) return;
  host.inspect_ranks(
      job_id, query.has_stacks,
      [&reporter, query, job_id, entered_ranks = job_table.get_entered_ranks(job_id)](
          const std::vector<RankProcess>& processes) {
        wire::NodeRanksT answer = make_answer(processes, entered_ranks);
        answer.query_id = query.query_id;
        answer.job_id = job_id;
        reporter.send_report(make_frame(answer));
      });
}

}  // namespace banyan
