#include "core/children/child_job_requester.hpp"

#include <fmt/format.h>

namespace banyan {
namespace {

// A child's spec is its parent's plus the request, and must fit a frame.
constexpr size_t kMaxRequestSize = size_t{4} << 20;

}  // namespace

ChildJobRequester::ChildJobRequester(ControlTree& tree, JobTable& job_table)
    : tree_(tree), job_table_(job_table) {
  job_table.add_observer(*this);
  tree.announcer.get_dispatcher().add_handler<wire::SpawnResultT>(
      [this](const wire::SpawnResultT& result) { handle_result(result); });
  // The previous root may have acknowledged a request that was still waiting for slots.
  tree.mesh.add_view_observer([this](const IndexSet& newly_dead_nodes) {
    if (!newly_dead_nodes.contains(kRootNode)) return;
    for (const auto& [job_id, requests] : jobs_) {
      for (const auto& [request_id, pending] : requests.pending_requests) {
        tree_.reporter.send_report(make_frame(pending.request));
      }
    }
  });
}

void ChildJobRequester::request_child_job(wire::SpawnRequestT request, Completion completion) {
  PendingRequest pending{.request = std::move(request), .completion = std::move(completion)};
  if (const size_t size = get_encoded_size(make_frame(pending.request)); size > kMaxRequestSize) {
    pending.request.programs.clear();
    pending.request.initial_values.clear();
    pending.request.error =
        fmt::format("the programs, arguments and variables take {} bytes; the limit is {}", size,
                    kMaxRequestSize);
  }
  send_request(std::move(pending));
}

void ChildJobRequester::send_request(PendingRequest pending) {
  JobRequests& requests = jobs_[pending.request.job_id];
  const uint32_t request_id = requests.next_request_id++;
  pending.request.request_id = request_id;
  tree_.reporter.send_report(make_frame(pending.request));
  requests.pending_requests.emplace(request_id, std::move(pending));
}

void ChildJobRequester::handle_result(wire::SpawnResultT result) {
  const auto requests = jobs_.find(result.job_id);
  if (requests == jobs_.end()) return;
  const auto entry = requests->second.pending_requests.extract(result.request_id);
  if (!entry) return;
  PendingRequest& pending = entry.mapped();
  const Job& job = *job_table_.find_job(result.job_id);
  const Rank rank = pending.request.rank;
  const bool is_rank_alive =
      !job.dead_local_ranks.contains(rank) && !job.exited_local_ranks.contains(rank);
  if (result.error.empty()) {
    tree_.reporter.send_report(make_frame(
        wire::SpawnReceiptT{.child_job_id = result.child_job_id, .is_delivered = is_rank_alive}));
  }
  if (!is_rank_alive) return;
  if (!result.rank_limits.empty()) {
    // Each limit is below the node's ranks in this attempt, so the attempts are finite.
    std::ranges::copy(result.rank_limits, std::back_inserter(pending.request.rank_limits));
    if (pending.first_error.empty()) pending.first_error = std::move(result.error);
    send_request(std::move(pending));
    return;
  }
  if (!result.error.empty() && !pending.first_error.empty()) {
    result.error = fmt::format("{}; then {}", pending.first_error, result.error);
  }
  pending.completion(result);
}

}  // namespace banyan
