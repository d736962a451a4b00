#include "core/failover/successor_search.hpp"

#include <bit>

#include "core/topology/ring_stride.hpp"

namespace banyan::failover {

using namespace membership;

namespace {

// Only rounds with a pong count, so no pause or outage does.
constexpr uint32_t kMaxCandidateRoundCount = 10;
// Of the lowest nodes, and of the evenly spread ones.
constexpr uint32_t kInitialHostCount = 16;
constexpr int64_t kRoundsBeforeMoreHosts = to_rounds(kMaxOutage + kSuspicionTimeout);
// The kernel gives each daemon of a busy machine the same CPU share as the root. With more daemons,
// a few milliseconds of the root's work take longer than kRootTimeout.
constexpr uint32_t kMaxUncrowdedNodeCount = 128;
constexpr int64_t kParentPingInterval = to_rounds(kRootTimeout);
constexpr int64_t kParentTimeout = 2 * kParentPingInterval;

}  // namespace

IndexSet SuccessorSearch::get_hosts(int64_t doubling_count) const {
  IndexSet nodes = get_eligible_nodes();
  const uint32_t count = kInitialHostCount
                         << std::clamp<int64_t>(doubling_count, 0, std::bit_width(kMaxNodeCount));
  if (nodes.size() <= 3 * count) return nodes;
  const uint32_t node_count = context_.get_node_count();
  const uint32_t stride = get_ring_stride(node_count);
  std::vector<IndexRange> hosts;
  NodeIndex low_node = 0;
  NodeIndex spread_node = 0;
  for (uint32_t index = 0; index < count; ++index, ++low_node) {
    low_node = nodes.find_next(low_node).value_or(low_node);
    // A death changes only one host, so nodes with different views mostly agree.
    while (!nodes.contains(spread_node)) spread_node = (spread_node + stride) % node_count;
    hosts.push_back({low_node, low_node + 1});
    hosts.push_back({spread_node, spread_node + 1});
    spread_node = (spread_node + stride) % node_count;
  }
  return IndexSet::from_ranges(std::move(hosts));
}

IndexSet SuccessorSearch::get_hosts() const {
  return get_hosts(search_.silent_round_count - kRoundsBeforeMoreHosts);
}

bool SuccessorSearch::is_host() const {
  const bool has_parent = search_.silent_round_count - search_.parent_round <= kParentTimeout;
  return (has_parent ? get_hosts(0) : get_hosts()).contains(context_.self);
}

bool SuccessorSearch::may_root_be_starved() const {
  const NodeTable& table = *context_.table;
  return starvation_time_ > context_.get_time() - kLeaseDuration &&
         table.get_machine_index(kRootNode) == table.get_machine_index(context_.self) &&
         table.count_machine_nodes(context_.self, context_.view.dead_nodes) >
             kMaxUncrowdedNodeCount;
}

bool SuccessorSearch::can_host_root() const {
  const TimePoint now = context_.get_time();
  const bool has_failed_start = is_candidate_starting_ && own_term_time_ <= now - kRootTimeout &&
                                own_term_time_ > now - kLeaseDuration;
  return voter_.has_accepted() && !has_failed_start && is_host();
}

void SuccessorSearch::record_term(Term term) {
  highest_term_ = std::max(highest_term_, term);
  if (term == 0 || term != own_term_) return;
  own_term_time_ = context_.get_time();
  is_candidate_starting_ = false;
}

void SuccessorSearch::run_round(Duration root_silence, bool has_root_crashed, Duration timer_delay,
                                const Relay* relay) {
  if (!voter_.has_accepted()) return;
  const Frame ping = make_frame(wire::MembershipPingT{.node = context_.self});
  ++search_.silent_round_count;
  if (search_.silent_round_count > kRoundsBeforeMoreHosts - kParentTimeout &&
      search_.silent_round_count % kParentPingInterval == 0 && relay != nullptr &&
      !get_hosts(0).contains(context_.self)) {
    relay->send_upstream(ping);
  }
  if (timer_delay > kMaxExchangeDelay) starvation_time_ = context_.get_time();
  if (!can_host_root()) return;
  const NodeIndex self = context_.self;
  const IndexSet hosts = get_hosts();
  const int64_t previous_round = search_.round++;
  if (timer_delay > kMaxExchangeDelay) search_.overloaded_round = search_.round;
  if (previous_round == 0) {
    const NodeIndex parent = context_.get_heartbeat_tree(context_.view.dead_nodes).get_parent(self);
    const IndexSet lower_hosts = hosts & IndexSet({0, parent == kRootNode ? self : parent + 1});
    if (!lower_hosts.empty()) search_.lower_node = lower_hosts.get_ranges().back().end - 1;
  }
  if (search_.lower_node && search_.lower_round == previous_round) {
    links_.send_frame(*search_.lower_node, ping);
    return;
  }
  const auto lower_nodes = (hosts & IndexSet({0, self})).to_vector();
  const auto higher_nodes = (get_eligible_nodes() - IndexSet({0, self + 1})).to_vector();
  const int64_t silent_round_count = previous_round - search_.lower_round;
  if (search_.overloaded_round >= previous_round &&
      silent_round_count < 2 * static_cast<int64_t>(std::bit_width(lower_nodes.size()))) {
    const size_t distance = size_t{1} << (silent_round_count / 2);
    links_.send_frame(lower_nodes[lower_nodes.size() - distance], ping);
    search_.has_pinged_all = false;
    return;
  }
  const bool is_lowest = lower_nodes.empty() || (search_.has_pinged_all && silent_round_count > 1);
  if (is_lowest) search_.is_candidate_machine = true;
  const bool is_connected = search_.higher_round == previous_round ||
                            (lower_nodes.empty() && (has_root_crashed || higher_nodes.empty()));
  const bool has_candidate = own_term_time_ > context_.get_time() - kRootTimeout &&
                             (!has_root_crashed || own_term_ != context_.view.get_term());
  // This node's rounds slow down with its machine.
  const bool is_root_lost = !has_root_crashed && may_root_be_starved()
                                ? search_.silent_round_count > kRoundsBeforeMoreHosts
                                : root_silence >= kRootTimeout;
  const bool awaits_pongs =
      !lower_nodes.empty() && context_.get_time() < search_.min_candidate_time;
  if (is_root_lost && is_lowest && is_connected && !awaits_pongs && !has_candidate) {
    start_candidate(root_silence, has_root_crashed);
  }
  send_pings(lower_nodes, higher_nodes);
  search_.has_pinged_all = true;
  search_.ping_time = context_.get_time();
}

void SuccessorSearch::record_higher_node() {
  const int64_t previous_round = std::exchange(search_.higher_round, search_.round);
  if (!search_.has_pinged_all || std::max<int64_t>(previous_round, 0) >= search_.round - 1) return;
  // PeerLinks redials no earlier.
  const TimePoint time = std::max(context_.get_time(), search_.ping_time + kHeartbeatInterval / 2);
  search_.min_candidate_time = time + 2 * kMaxExchangeDelay;
  ping_timer_.start(time - context_.get_time(), [this] {
    ping_lower_nodes((get_hosts() & IndexSet({0, context_.self})).to_vector());
  });
}

void SuccessorSearch::ping_lower_nodes(const std::vector<NodeIndex>& lower_nodes) {
  const Frame ping = make_frame(wire::MembershipPingT{.node = context_.self});
  for (size_t distance = 1; distance <= lower_nodes.size(); distance *= 2) {
    links_.send_frame(lower_nodes[lower_nodes.size() - distance], ping);
  }
  if (!lower_nodes.empty()) links_.send_frame(lower_nodes.front(), ping);
}

void SuccessorSearch::send_pings(const std::vector<NodeIndex>& lower_nodes,
                                 const std::vector<NodeIndex>& higher_nodes) {
  ping_lower_nodes(lower_nodes);
  if (higher_nodes.empty()) return;
  const Frame ping = make_frame(wire::MembershipPingT{.node = context_.self});
  // If the fixed choices are all lost, each round tries another node.
  constexpr size_t kPrimeStride = 16411;
  static_assert(kPrimeStride > kMaxNodeCount);
  const size_t count = higher_nodes.size();
  for (const size_t index : {size_t{0}, count / 2, count - 1}) {
    links_.send_frame(higher_nodes[index], ping);
  }
  if (search_.higher_round < search_.round - 1) {
    links_.send_frame(higher_nodes[static_cast<size_t>(search_.round) * kPrimeStride % count],
                      ping);
  }
}

// An outage of the network spares the nodes of one machine, which count only if they are a
// majority.
bool SuccessorSearch::is_remote_node(NodeIndex node) const {
  const NodeTable& table = *context_.table;
  return node < table.get_node_count() &&
         (table.get_machine_index(node) != table.get_machine_index(context_.self) ||
          2 * table.count_machine_nodes(context_.self, context_.view.dead_nodes) >
              context_.get_live_nodes().size());
}

void SuccessorSearch::handle_frame(LinkId link, std::optional<NodeIndex> peer, const Frame& frame) {
  if (const auto* ping = get_header<wire::MembershipPing>(frame)) {
    if (links_.reject_dead_sender(link, ping->node())) return;
    if (ping->node() > context_.self && is_remote_node(ping->node())) {
      record_higher_node();
    }
    context_.transport.send_frame(link, make_frame(wire::MembershipPongT{
                                            .node = context_.self,
                                            .can_host_root = can_host_root(),
                                            .promised_term = voter_.get_promised_term(),
                                            .is_candidate_machine = search_.is_candidate_machine}));
  } else if (const auto* pong = get_header<wire::MembershipPong>(frame); pong != nullptr) {
    if (!peer) {
      // Helpers can be each other's upstream, so the chain of deferrals must descend.
      if (pong->node() < context_.self) search_.parent_round = search_.silent_round_count;
      return;
    }
    highest_term_ = std::max(highest_term_, pong->promised_term());
    // A lower node that cannot host a root shows, as a higher one does, that the network works.
    if (*peer < context_.self && pong->can_host_root() && !search_.failed_hosts.contains(*peer)) {
      defer_to_node(*peer, pong->is_candidate_machine());
    } else if (is_remote_node(*peer)) {
      record_higher_node();
    }
  }
}

void SuccessorSearch::defer_to_node(NodeIndex lower_node, bool is_candidate_machine) {
  const bool is_first_pong = std::exchange(search_.lower_round, search_.round) != search_.round;
  const bool is_local = context_.table->get_machine_index(lower_node) ==
                        context_.table->get_machine_index(context_.self);
  search_.lower_node = lower_node;
  search_.is_candidate_machine = is_candidate_machine && is_local;
  if (!is_candidate_machine || is_local || !is_first_pong ||
      ++search_.candidate_round_counts[lower_node] < kMaxCandidateRoundCount) {
    return;
  }
  // That machine has already found the nodes below lower_node silent or failed.
  search_.failed_hosts |= IndexSet({0, lower_node}) | context_.get_machine_nodes(lower_node);
  search_.lower_node.reset();
  search_.has_pinged_all = false;
}

void SuccessorSearch::start_candidate(Duration root_silence, bool has_root_crashed) {
  own_term_ = get_next_term(std::max(highest_term_, voter_.get_promised_term()), context_.self);
  highest_term_ = own_term_;
  own_term_time_ = context_.get_time();
  is_candidate_starting_ = true;
  log_event(context_.scheduler, "election_started", IndexSet::from_indexes({context_.self}),
            "starts a candidate for term {:x}: {}", own_term_,
            has_root_crashed ? "the root has crashed"
                             : fmt::format("no heartbeat for {} ms",
                                           root_silence / std::chrono::milliseconds(1)));
  View view = context_.view;
  view.epoch = get_first_epoch(own_term_);
  view.joins = context_.joins;
  wire::CandidacyT candidacy;
  candidacy.view =
      std::make_unique<wire::MembershipViewT>(encode_view<wire::MembershipViewT>(view));
  start_root_(*context_.table, candidacy);
}

}  // namespace banyan::failover
