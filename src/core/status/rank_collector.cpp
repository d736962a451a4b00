#include "core/status/rank_collector.hpp"

#include <fmt/format.h>

#include <array>

namespace banyan {
namespace {

constexpr std::chrono::milliseconds kSuspectPollInterval{100};
constexpr std::chrono::milliseconds kAnswerTimeout{2500};
// The end of a job that has reached its time limit waits for the description.
constexpr std::chrono::milliseconds kDescriptionTimeout{500};
// Keeps a RankStatus below kMaxFrameSize.
constexpr size_t kMaxStackCount = 1000;
constexpr size_t kMaxRankRangeCount = 6;

}  // namespace

std::string_view get_rank_state_name(wire::RankState state) {
  constexpr std::array kNames{"unknown",         "lost",     "starting",
                              "running",         "sleeping", "in_fence",
                              "uninterruptible", "stopped",  "exited"};
  const auto index = static_cast<size_t>(state);
  return kNames.at(index < kNames.size() ? index : 0);
}

std::string format_ranks(const IndexSet& ranks) {
  std::vector<IndexRange> ranges = ranks.get_ranges();
  ranges.resize(std::min(ranges.size(), kMaxRankRangeCount));
  const IndexSet named_ranks = IndexSet::from_ranges(std::move(ranges));
  const uint32_t other_count = ranks.size() - named_ranks.size();
  return fmt::format("rank{} {}{}", ranks.size() == 1 ? "" : "s", named_ranks.to_string(),
                     other_count == 0 ? "" : fmt::format(" and {} more", other_count));
}

RankCollector::RankCollector(ControlTree& tree, const JobTable& job_table,
                             const JobCoordinator& jobs)
    : tree_(tree), job_table_(job_table), jobs_(jobs) {
  tree.reporter.get_dispatcher().add_handler<wire::NodeRanksT>(
      [this](NodeIndex origin, const wire::NodeRanksT& answer) { handle_answer(origin, answer); });
}

void RankCollector::collect_ranks(const wire::RankStatusRequestT& request, Completion completion) {
  start_query({.has_stacks = request.has_stacks},
              kAnswerTimeout + (request.has_stacks ? kStackTraceTimeout : Duration()),
              std::move(completion));
}

void RankCollector::describe_job(JobId job_id, std::function<void(std::string)> completion) {
  start_query({.job_id = job_id}, kDescriptionTimeout,
              [this, completion = std::move(completion)](const wire::RankStatusT& status) {
                completion(status.jobs.empty() ? "" : describe_states(*status.jobs.front()));
              });
}

void RankCollector::start_query(wire::RankQueryT announcement, Duration timeout,
                                Completion completion) {
  // An answer to an earlier root must not match.
  last_query_id_ = std::max(last_query_id_, get_first_epoch(tree_.mesh.get_view().get_term())) + 1;
  announcement.query_id = last_query_id_;
  Query& query = queries_.try_emplace(last_query_id_, tree_.mesh.get_scheduler()).first->second;
  query.completion = std::move(completion);
  IndexSet nodes;
  for (const auto& [job_id, job] : job_table_.get_jobs()) {
    if (announcement.job_id != 0 && announcement.job_id != job_id) continue;
    query.jobs[job_id] = {.map = job.map, .pending_nodes = job.map.get_all_nodes()};
    nodes |= job.map.get_all_nodes();
  }
  if (!nodes.empty()) {
    tree_.announcer.announce_frame(nodes, make_frame(announcement), Durability::kTransient);
  }
  poll_suspects(announcement.query_id, timeout);
}

void RankCollector::handle_answer(NodeIndex origin, wire::NodeRanksT answer) {
  const auto entry = queries_.find(answer.query_id);
  if (entry == queries_.end()) return;
  Query& query = entry->second;
  const auto job = query.jobs.find(answer.job_id);
  if (job == query.jobs.end() || !job->second.pending_nodes.contains(origin)) return;
  JobAnswers& answers = job->second;
  for (const auto& stack : std::exchange(answer.stacks, {})) {
    StackKey key{stack->frames, stack->error};
    if (!answers.stacks.contains(key) && ++query.stack_count > kMaxStackCount) {
      key = {{}, "there are too many distinct stacks"};
    }
    answers.stacks[key] |= IndexSet::from_wire(stack->ranks);
  }
  answers.nodes[origin] = std::move(answer);
  answers.pending_nodes.erase(origin);
  if (is_answered(query, tree_.mesh.get_view().dead_nodes)) finish_query(entry->first);
}

void RankCollector::poll_suspects(uint64_t query_id, Duration remaining_time) {
  Query& query = queries_.at(query_id);
  query.timer.start(kSuspectPollInterval, [this, &query, query_id, remaining_time] {
    if (remaining_time <= kSuspectPollInterval ||
        is_answered(query, jobs_.get_silent_nodes() | tree_.mesh.get_view().dead_nodes)) {
      finish_query(query_id);
    } else {
      poll_suspects(query_id, remaining_time - kSuspectPollInterval);
    }
  });
}

bool RankCollector::is_answered(const Query& query, const IndexSet& silent_nodes) const {
  return std::ranges::all_of(query.jobs, [&](const auto& entry) {
    return silent_nodes.contains(entry.second.pending_nodes) ||
           !job_table_.get_jobs().contains(entry.first);
  });
}

void RankCollector::finish_query(uint64_t query_id) {
  const auto entry = queries_.extract(query_id);
  wire::RankStatusT status;
  for (auto& [job_id, answers] : entry.mapped().jobs) {
    status.jobs.push_back(merge_answers(job_id, answers));
  }
  entry.mapped().completion(status);
}

std::unique_ptr<wire::JobRanksT> RankCollector::merge_answers(JobId job_id,
                                                              JobAnswers& answers) const {
  auto job = std::make_unique<wire::JobRanksT>();
  job->job_id = job_id;
  for (const NodeIndex node : answers.map.get_all_nodes().to_vector()) {
    auto& entry = *job->nodes.emplace_back(
        std::make_unique<wire::NodeRanksT>(std::move(answers.nodes[node])));
    const IndexSet ranks = answers.map.get_ranks(node);
    const bool is_dead = tree_.mesh.get_view().dead_nodes.contains(node);
    entry.node = node;
    entry.ranks = ranks.to_wire();
    entry.pids.resize(ranks.size());
    entry.program_pids.resize(ranks.size());
    entry.states.resize(ranks.size(), is_dead ? wire::RankState::Lost : wire::RankState::Unknown);
  }
  for (const auto& [key, ranks] : answers.stacks) {
    job->stacks.push_back(std::make_unique<wire::StackGroupT>(
        wire::StackGroupT{.frames = key.first, .error = key.second, .ranks = ranks.to_wire()}));
  }
  return job;
}

std::string RankCollector::describe_states(const wire::JobRanksT& job) const {
  std::map<wire::RankState, std::pair<std::vector<IndexRange>, IndexSet>> ranks_and_nodes;
  for (const auto& node : job.nodes) {
    auto state = node->states.begin();
    for (const Rank rank : IndexSet::from_wire(node->ranks).to_vector()) {
      auto& [ranks, nodes] = ranks_and_nodes[*state++];
      ranks.push_back({rank, rank + 1});
      nodes.insert(node->node);
    }
  }
  std::vector<std::string> parts;
  parts.reserve(ranks_and_nodes.size());
  for (const auto& [state, entry] : ranks_and_nodes) {
    parts.push_back(fmt::format("{}: {} on {}", get_rank_state_name(state),
                                format_ranks(IndexSet::from_ranges(entry.first)),
                                jobs_.describe_nodes(entry.second)));
  }
  return fmt::to_string(fmt::join(parts, "; "));
}

}  // namespace banyan
