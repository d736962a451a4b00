#include "core/stream/contribution_puller.hpp"

#include <algorithm>
#include <random>

namespace banyan {
namespace {

// The table is pulled when unexpected misses have cost this share of that. It is low because few
// nodes then pull, which is far faster than when all do.
constexpr size_t kMaxMissCostPercent = 12;
// A wider window fills the node's link, but each further miss waits behind it. So it widens only as
// the misses continue.
constexpr size_t kMaxWindowFactor = 4;
// The routes are about half as fast as the transfer graph, so a node that has queued this fraction
// of the table joins the graph.
constexpr size_t kTablesPerRoutedShare = 3;
// The graph counts as faster while it delivers a window in this time.
constexpr Duration kGraphCheckInterval = std::chrono::milliseconds(250);

}  // namespace

ContributionPuller::ContributionPuller(Mesh& mesh, BlockExchange& exchange, BackupClient& backup,
                                       JobStore& store, const StreamPlan& plan,
                                       SourceSelector select_source,
                                       std::function<bool(NodeIndex owner)> has_known_copy)
    : mesh_(mesh),
      exchange_(exchange),
      backup_(backup),
      store_(store),
      plan_(plan),
      select_source_(std::move(select_source)),
      has_known_copy_(std::move(has_known_copy)),
      monitor_(mesh.get_scheduler(), [this] { reroute_pulls(); }),
      max_window_count_(
          std::max<size_t>(2, kStreamWindowBytes / plan.get_mean_contribution_bytes())),
      min_graph_count_(max_window_count_),
      graph_timer_(mesh.get_scheduler()) {}

bool ContributionPuller::is_missing(NodeIndex owner) const {
  return plan_.can_store_table && plan_.owners.contains(owner) && !pulls_.contains(owner) &&
         !exchange_.holds_contribution(plan_.id, owner);
}

ContributionPuller::State ContributionPuller::get_state(NodeIndex owner) const {
  if (!plan_.can_store_table) return State::kIdle;
  if (pulls_.contains(owner)) return State::kRequested;
  const bool* is_queued = is_queued_.find_value(owner);
  return is_queued != nullptr && *is_queued ? State::kQueued : State::kIdle;
}

void ContributionPuller::queue_contribution(NodeIndex owner) {
  if (!is_missing(owner) || std::exchange(is_queued_[owner], true)) return;
  ++queued_count_;
  queue_.push_back(owner);
  pull_queued_contributions();
}

void ContributionPuller::prioritize_contribution(NodeIndex owner) {
  if ((!is_pulling_table_ && get_state(owner) != State::kQueued) || !is_missing(owner)) return;
  is_queued_[owner] = true;
  queue_.push_front(owner);
  pull_queued_contributions();
}

void ContributionPuller::pull_contribution(NodeIndex owner) {
  if (is_missing(owner)) start_pull(owner, /*is_in_window=*/false);
}

bool ContributionPuller::needs_table() const {
  return plan_.can_store_table &&
         (needs_table_ || queued_count_ * kTablesPerRoutedShare >= plan_.owners.size());
}

bool ContributionPuller::has_window_space() const {
  return !is_graph_faster_ && window_count_ < window_factor_ * max_window_count_;
}

void ContributionPuller::pull_queued_contributions() {
  for (; !queue_.empty() && has_window_space(); queue_.pop_front()) {
    if (is_missing(queue_.front())) start_pull(queue_.front(), /*is_in_window=*/true);
  }
}

// A random order spreads each window over the peers.
void ContributionPuller::pull_other_contributions() {
  if (!std::exchange(has_shuffled_owners_, true)) {
    other_owners_ = plan_.owners.to_vector();
    std::ranges::shuffle(other_owners_, std::minstd_rand(mesh_.get_self() + 1));
  }
  for (; !other_owners_.empty() && has_window_space(); other_owners_.pop_back()) {
    if (is_missing(other_owners_.back())) start_pull(other_owners_.back(), /*is_in_window=*/true);
  }
}

size_t ContributionPuller::get_missing_cost() const {
  return plan_.get_transfer_cost() * exchange_.get_missing_count(plan_.id) / plan_.nodes.size();
}

size_t ContributionPuller::get_cost_threshold() const {
  return 1 + get_missing_cost() / 100 * kMaxMissCostPercent;
}

void ContributionPuller::pull_table(size_t overspend_factor) {
  is_pulling_table_ = true;
  window_factor_ = std::clamp<size_t>(overspend_factor, 1, kMaxWindowFactor);
  pull_other_contributions();
}

void ContributionPuller::set_queue_suspended(bool is_suspended) {
  std::deque<NodeIndex>& source = is_suspended ? queue_ : suspended_queue_;
  std::ranges::copy(source, std::back_inserter(is_suspended ? suspended_queue_ : queue_));
  source.clear();
  pull_queued_contributions();
}

void ContributionPuller::expect_graph() {
  needs_table_ = true;
  window_factor_ = 1;
  is_pulling_table_ = true;
  is_graph_faster_ = true;
  min_graph_count_ = 1;
  graph_timer_.start(kGraphCheckInterval, [this] { check_graph(); });
}

size_t ContributionPuller::count_missing_bytes() const {
  return exchange_.get_missing_count(plan_.id) * plan_.table_bytes / plan_.nodes.size();
}

void ContributionPuller::start_pull(NodeIndex owner, bool is_in_window) {
  store_.expect_bytes(count_missing_bytes());
  if (is_in_window) ++window_count_;
  send_request(owner, pulls_[owner] = {.is_in_window = is_in_window});
}

void ContributionPuller::send_request(NodeIndex owner, Pull& pull) {
  const std::optional<NodeIndex> source = select_source_(owner, monitor_.get_suspects());
  if (!has_known_copy_(owner) && std::exchange(pull.is_in_window, false)) --window_count_;
  if (pull.request && pull.request->peer == source) return;
  if (pull.request) monitor_.cancel_request(*pull.request);
  pull.request.reset();
  if (!source) return;
  pull.request = monitor_.start_request(*source);
  if (source == kBackupNode) {
    backup_.request_contribution(plan_.id, owner);
  } else {
    exchange_.pull_contribution(plan_.id, plan_.nodes, owner, *source);
  }
}

void ContributionPuller::reroute_pulls() {
  for (auto& [owner, pull] : pulls_) send_request(owner, pull);
  pull_queued_contributions();
}

void ContributionPuller::check_graph() {
  is_graph_faster_ = std::exchange(unrequested_count_, 0) >= min_graph_count_;
  if (is_graph_faster_) graph_timer_.start(kGraphCheckInterval, [this] { check_graph(); });
  pull_queued_contributions();
}

void ContributionPuller::handle_contribution(NodeIndex owner) {
  const auto entry = pulls_.extract(owner);
  if (!entry) {
    if (!needs_table()) return;
    is_graph_faster_ |= ++unrequested_count_ >= min_graph_count_;
    graph_timer_.start_unless_pending(kGraphCheckInterval, [this] { check_graph(); });
    return;
  }
  const auto& [request, is_in_window] = entry.mapped();
  if (request) monitor_.complete_request(*request);
  if (!is_in_window) return;
  --window_count_;
  pull_queued_contributions();
}

}  // namespace banyan
