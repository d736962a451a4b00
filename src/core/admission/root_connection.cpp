#include "core/admission/root_connection.hpp"

#include <bit>
#include <ranges>

#include "core/base/host_list_encoding.hpp"
#include "core/base/version.hpp"
#include "core/topology/ring_stride.hpp"
#include "wire/client_relay_generated.h"
#include "wire/launcher_generated.h"

namespace banyan {
namespace {

constexpr std::chrono::milliseconds kWatchInterval{500};
constexpr std::chrono::milliseconds kSearchInterval{100};
// The number of queries per step doubles up to this, to get past a lost machine's nodes.
constexpr size_t kMaxQueriesPerStep = 32;
constexpr size_t kMaxPendingQueryCount = 128;
// A root is dialed afresh this often, because TCP's backoff can miss the gap between two outages.
constexpr uint32_t kStepsPerRedial = 2;
// The time for a direct connect until relays are tried, and the time for each relay.
constexpr uint32_t kStepsPerPath = 8;
// While a peer is busy, the steps between further connections double up to this.
constexpr uint32_t kMaxBackoffStepCount = 16;
// A new command asks no node for this many steps while the tree file's root has accepted its
// connection. Parsing the nodes and a handshake with one cost more than a short job.
constexpr uint32_t kFirstAnswerStepCount = 4;
// A daemon that misses a stop exits within this time, unless it still has its first lease.
constexpr std::chrono::seconds kDaemonExitTimeout{10};

}  // namespace

RootConnection::RootConnection(Scheduler& scheduler, Transport& transport, NodeEntry first_root,
                               std::vector<NodeEntry> nodes)
    : RootConnection(scheduler, transport, std::move(first_root), nullptr) {
  nodes_ = std::move(nodes);
}

RootConnection::RootConnection(Scheduler& scheduler, Transport& transport, NodeEntry first_root,
                               std::function<std::vector<NodeEntry>()> load_nodes)
    : transport_(transport),
      last_root_(std::move(first_root)),
      load_nodes_(std::move(load_nodes)),
      watch_timer_(scheduler),
      poll_timer_(scheduler),
      search_timer_(scheduler) {
  transport_.set_handler(this);
}

const std::vector<NodeEntry>& RootConnection::get_nodes() {
  if (load_nodes_) nodes_ = std::exchange(load_nodes_, nullptr)();
  for (auto& [node, entry] : std::exchange(added_nodes_, {})) {
    nodes_.resize(std::max<size_t>(nodes_.size(), node + 1));
    nodes_[node] = std::move(entry);
  }
  return nodes_;
}

void RootConnection::add_contacts(const Frame& frame) {
  const auto contacts = unpack_header<wire::NodeContactsT>(frame);
  if (!contacts) return;
  for (const auto& contact : contacts->nodes) {
    if (contact->node >= kNodeIndexLimit) continue;
    added_nodes_[contact->node] = {*contact->endpoint, contact->incarnation};
  }
}

// A dead node may stay silent, and can no longer be elected.
IndexSet RootConnection::find_unrefused_nodes() {
  IndexSet nodes;
  for (NodeIndex node = 0; node < get_nodes().size(); ++node) {
    if (!nodes_[node].endpoint.addresses.empty()) nodes.insert(node);
  }
  return nodes - refusing_nodes_ - IndexSet::from_wire(description_.dead_nodes);
}

void RootConnection::connect_to_root() {
  if (root_link_ == 0) start_search();
}

void RootConnection::send_frame(Frame frame) {
  if (root_link_ != 0) transport_.send_frame(root_link_, std::move(frame));
}

void RootConnection::close_links() {
  end_search();
  watch_timer_.cancel();
  poll_timer_.cancel();
  close_previous_links();
  if (root_link_ != 0) transport_.close_link(std::exchange(root_link_, 0));
}

void RootConnection::close_previous_links() {
  for (const LinkId link : std::exchange(previous_links_, {})) transport_.close_link(link);
}

void RootConnection::on_frame(LinkId link, const Frame& frame) {
  if (link == root_link_) {
    handle_root_frame(frame);
  } else if (const auto location = unpack_header<wire::RootLocationT>(frame)) {
    if (!queried_nodes_.contains(link)) return;
    query_count_ = 1;
    const NodeEntry root{*location->root->endpoint, location->root->incarnation};
    if (!named_root_ || named_root_->incarnation != root.incarnation) unreachable_step_count_ = 0;
    named_root_ = root;
    dial_root(root, /*is_repeated=*/false);
  } else if (auto description = unpack_header<wire::TreeDescriptionT>(frame)) {
    if (description->term < description_.term) return;
    if (const auto contacts = decode_frame(frame.payload)) add_contacts(*contacts);
    if (candidate_roots_.contains(link)) {
      adopt_link(link, candidate_roots_.at(link), std::move(*description));
    } else if (queried_nodes_.contains(link)) {
      const auto& root = queried_nodes_.at(link).relayed_root;
      if (root) adopt_link(link, *root, std::move(*description));
    }
  }
}

void RootConnection::handle_root_frame(const Frame& frame) {
  silence_ = {};
  end_search();
  if (frame.type == kFrameType<wire::RootHeartbeat>) {
    send_frame(make_frame(wire::ClientHeartbeatT{}));
  } else if (frame.type == kFrameType<wire::ReconnectLater>) {
    close_links();
    poll_timer_.start(client_timing::kPollInterval, [this] { start_search(); });
  } else if (frame.type == kFrameType<wire::TreeStopping>) {
    is_tree_stopping_ = true;
  } else if (frame.type == kFrameType<wire::NodeContacts>) {
    add_contacts(frame);
  } else {
    if (frame.type == kFrameType<wire::RequestsCommitted>) close_previous_links();
    callbacks_.on_frame(frame);
  }
}

void RootConnection::adopt_link(LinkId link, NodeEntry root, wire::TreeDescriptionT description) {
  candidate_roots_.erase(link);
  is_last_root_relayed_ = queried_nodes_.erase(link) != 0;
  last_root_ = std::move(root);
  is_last_root_gone_ = false;
  description_ = std::move(description);
  if (!description_.host_list.empty() && !description_.slot_counts.empty()) {
    description_.hosts = decode_host_list(description_.host_list);
    description_.slot_counts.resize(description_.hosts.size(), description_.slot_counts.back());
  }
  end_search();
  if (root_link_ != 0) previous_links_.push_back(root_link_);
  root_link_ = link;
  silence_ = {};
  watch_root();
  callbacks_.on_connected();
}

void RootConnection::on_link_closed(LinkId link, CloseReason reason, const std::string& detail) {
  if (link == root_link_) {
    root_link_ = 0;
    watch_timer_.cancel();
    start_search();
    return;
  }
  std::erase(previous_links_, link);
  const auto node = queried_nodes_.extract(link);
  const auto root = candidate_roots_.extract(link);
  if (!node && !root) return;
  if (root && reason == CloseReason::kReset) unreachable_step_count_ = 0;
  if (reason != CloseReason::kReset) last_failure_ = detail;
  if (reason != CloseReason::kRefused) return;
  if (node) refusing_nodes_.insert(node.mapped().node);
  const bool is_last_root = root && root.mapped().incarnation == last_root_.incarnation;
  if (node || (is_last_root && !std::exchange(is_last_root_gone_, true))) query_nodes(1);
  const bool may_root_answer = !candidate_roots_.empty() && !is_last_root_relayed_;
  if (!may_root_answer && find_unrefused_nodes().empty()) {
    fail_search(/*is_tree_gone=*/true);
  }
}

void RootConnection::watch_root() {
  watch_timer_.start(kWatchInterval, [this] {
    watch_root();
    // The first interval may have begun before the last frame.
    if (std::exchange(silence_, silence_ + kWatchInterval) >= client_timing::kSilenceTimeout) {
      transport_.report_silence();
      start_search();
    }
  });
}

void RootConnection::start_search() {
  if (search_timer_.is_pending()) return;
  poll_timer_.cancel();
  step_count_ = 0;
  dial_step_ = 0;
  busy_step_count_ = 0;
  named_root_.reset();
  query_count_ = 1;
  dial_root(last_root_, /*is_repeated=*/false);
  search_timer_.start(kSearchInterval, [this] { continue_search(); });
}

void RootConnection::continue_search() {
  if (++step_count_ * kSearchInterval > search_timeout_) {
    fail_search(/*is_tree_gone=*/false);
    return;
  }
  if (is_tree_stopping_ && step_count_ * kSearchInterval > kDaemonExitTimeout) {
    last_failure_ = "it was stopped; its unreachable nodes end with their leases";
    fail_search(/*is_tree_gone=*/true);
    return;
  }
  search_timer_.start(kSearchInterval, [this] { continue_search(); });
  check_direct_path();
  busy_step_count_ = has_busy_peer() ? busy_step_count_ + 1 : 0;
  if (description_.hosts.empty() && busy_step_count_ != 0 && step_count_ < kFirstAnswerStepCount) {
    return;
  }
  if (!std::has_single_bit(busy_step_count_) && busy_step_count_ % kMaxBackoffStepCount != 0) {
    return;
  }
  if (step_count_ >= dial_step_ + kStepsPerRedial && !is_last_root_gone_) {
    dial_step_ = step_count_;
    dial_root(last_root_, /*is_repeated=*/true);
  }
  query_nodes(std::exchange(query_count_, std::min(2 * query_count_, kMaxQueriesPerStep)));
}

// Its kernel has answered the newest connect to a node or a root. Hundreds of clients that went on
// connecting would leave it no time to answer.
bool RootConnection::has_busy_peer() const {
  const auto is_newest_connected = [this](const auto& links) {
    return !links.empty() && !transport_.is_link_stalled(links.rbegin()->first);
  };
  return is_newest_connected(queried_nodes_) || is_newest_connected(candidate_roots_);
}

// A root that is only busy answers connects, and so gets no further ones through relays.
void RootConnection::check_direct_path() {
  const bool has_path = std::ranges::any_of(candidate_roots_, [this](const auto& entry) {
    return named_root_ && entry.second.incarnation == named_root_->incarnation &&
           !transport_.is_link_stalled(entry.first);
  });
  unreachable_step_count_ = has_path ? 0 : unreachable_step_count_ + 1;
  // A node that has no path either must be asked again, because it may know a newer root.
  std::erase_if(queried_nodes_, [this](const auto& entry) {
    const auto& [link, query] = entry;
    const bool is_expired = query.relayed_root && step_count_ >= query.start_step + kStepsPerPath;
    if (is_expired) transport_.close_link(link);
    return is_expired;
  });
}

void RootConnection::end_search() {
  search_timer_.cancel();
  for (const auto& [link, node] : std::exchange(queried_nodes_, {})) transport_.close_link(link);
  for (const auto& [link, root] : std::exchange(candidate_roots_, {})) transport_.close_link(link);
}

void RootConnection::fail_search(bool is_tree_gone) {
  close_links();
  const bool is_partly_gone = !named_root_ && (is_last_root_gone_ || !refusing_nodes_.empty());
  callbacks_.on_failed(
      {is_tree_gone, is_partly_gone, last_failure_, is_tree_stopping_, find_unrefused_nodes()});
}

void RootConnection::send_hello(LinkId link) {
  transport_.send_frame(link, make_frame(wire::ClientHelloT{.version = std::string(get_version()),
                                                            .knows_stable_protocol = true}));
}

// The oldest attempt stays, so that a slow handshake can complete. A repeated one replaces others.
void RootConnection::dial_root(const NodeEntry& root, bool is_repeated) {
  std::vector<LinkId> links;
  for (const auto& [link, candidate] : candidate_roots_) {
    if (candidate.incarnation == root.incarnation) links.push_back(link);
  }
  if (!links.empty() && !is_repeated) return;
  if (links.size() > 1) transport_.close_link(candidate_roots_.extract(links.back()).key());
  const LinkId link = transport_.open_link(root.endpoint, root.incarnation);
  send_hello(link);
  candidate_roots_.emplace(link, root);
}

void RootConnection::query_nodes(size_t node_count) {
  const uint32_t stride = get_ring_stride(static_cast<uint32_t>(get_nodes().size()));
  for (size_t step = 0; step < nodes_.size() && node_count > 0; ++step) {
    const NodeIndex node = std::exchange(next_node_, (next_node_ + stride) % nodes_.size());
    if (refusing_nodes_.contains(node) || nodes_[node].endpoint.addresses.empty() ||
        std::ranges::count(std::views::values(queried_nodes_), node, &Query::node) != 0) {
      continue;
    }
    if (queried_nodes_.size() == kMaxPendingQueryCount) {
      transport_.close_link(queried_nodes_.extract(queried_nodes_.begin()).key());
    }
    const LinkId link = transport_.open_link(nodes_[node].endpoint, nodes_[node].incarnation);
    const auto root = unreachable_step_count_ >= kStepsPerPath ? named_root_ : std::nullopt;
    if (root) {
      transport_.send_frame(link,
                            make_frame(wire::RelayRequestT{.root_incarnation = root->incarnation,
                                                           .is_long_lived = is_long_lived_}));
    }
    send_hello(link);
    queried_nodes_.emplace(link, Query{node, step_count_, root});
    --node_count;
  }
}

}  // namespace banyan
