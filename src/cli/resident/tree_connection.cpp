#include "cli/resident/tree_connection.hpp"

#include <fmt/format.h>

#include <ranges>

namespace banyan::cli {
namespace {

// Covers two failovers in a row.
constexpr std::chrono::seconds kSearchTimeout{30};
constexpr std::chrono::milliseconds kQueryInterval{100};
// The number of queries per interval doubles up to this, to get past a lost machine's nodes.
constexpr size_t kMaxQueriesPerInterval = 32;
constexpr size_t kMaxPendingQueryCount = 128;

}  // namespace

TreeConnection::TreeConnection(asio::io_context& context, const std::string& tree_path)
    : context_(context),
      tree_(tree_path),
      scheduler_(context),
      transport_(context, tree_.get_key(),
                 [this]() -> Transport& {
                   network_.emplace(
                       context_, context_,
                       net::NetworkOptions{.key = tree_.get_key(), .is_listening = false});
                   return network_->get_transport(net::Service::kClient);
                 }),
      query_timer_(scheduler_) {
  transport_.set_handler(this);
}

wire::TreeDescriptionT TreeConnection::connect_to_root() {
  description_.reset();
  callbacks_ = {};
  try_root(tree_.get_root().endpoint, tree_.get_root().incarnation);
  schedule_queries(1);
  const TimePoint deadline = scheduler_.get_time() + kSearchTimeout;
  while (root_link_ == 0 || !description_) {
    if (candidate_roots_.empty() && refusing_nodes_.size() == tree_.get_nodes().size()) {
      throw TreeNotRunningError(
          fmt::format("the tree of {} is not running: {}", tree_.get_path(), last_failure_));
    }
    if (scheduler_.get_time() > deadline) {
      throw std::runtime_error(fmt::format("cannot reach the tree of {} within {} s: {}",
                                           tree_.get_path(), kSearchTimeout.count(),
                                           last_failure_));
    }
    context_.run_one();
  }
  end_search();
  return *description_;
}

LinkId TreeConnection::send_hello(const Endpoint& endpoint, uint64_t incarnation) {
  const LinkId link = transport_.open_link(endpoint, incarnation);
  transport_.send_frame(link, make_frame(wire::ClientHelloT{}));
  return link;
}

void TreeConnection::try_root(const Endpoint& endpoint, uint64_t incarnation) {
  if (std::ranges::count(std::views::values(candidate_roots_), incarnation) != 0) return;
  candidate_roots_.emplace(send_hello(endpoint, incarnation), incarnation);
}

void TreeConnection::query_nodes(size_t node_count) {
  has_queried_nodes_ = true;
  for (size_t step = 0; step < tree_.get_nodes().size() && node_count > 0; ++step) {
    const NodeIndex node = std::exchange(next_node_, (next_node_ + 1) % tree_.get_nodes().size());
    if (refusing_nodes_.contains(node) ||
        std::ranges::count(std::views::values(queried_nodes_), node) != 0) {
      continue;
    }
    if (queried_nodes_.size() == kMaxPendingQueryCount) {
      transport_.close_link(queried_nodes_.extract(queried_nodes_.begin()).key());
    }
    const NodeEntry& entry = tree_.get_nodes()[node];
    queried_nodes_.emplace(send_hello(entry.endpoint, entry.incarnation), node);
    --node_count;
  }
}

void TreeConnection::schedule_queries(size_t node_count) {
  query_timer_.start(kQueryInterval, [this, node_count] {
    query_nodes(node_count);
    schedule_queries(std::min(2 * node_count, kMaxQueriesPerInterval));
  });
}

void TreeConnection::end_search() {
  query_timer_.cancel();
  for (const auto& [link, node] : std::exchange(queried_nodes_, {})) transport_.close_link(link);
  for (const auto& [link, root] : std::exchange(candidate_roots_, {})) transport_.close_link(link);
}

void TreeConnection::on_frame(LinkId link, const Frame& frame) {
  if (link == root_link_) {
    unreleased_bytes_ += get_encoded_size(frame);
    // Only a heartbeat can precede the callbacks.
    if (callbacks_.on_frame) callbacks_.on_frame(frame);
  } else if (const auto location = unpack_header<wire::RootLocationT>(frame)) {
    try_root(*location->root->endpoint, location->root->incarnation);
  } else if (auto description = unpack_header<wire::TreeDescriptionT>(frame)) {
    description_ = std::move(description);
    candidate_roots_.erase(link);
    root_link_ = link;
    unreleased_bytes_ = 0;
  }
}

void TreeConnection::on_link_closed(LinkId link, CloseReason reason, const std::string& detail) {
  if (link == root_link_) {
    root_link_ = 0;
    if (callbacks_.on_closed) callbacks_.on_closed();
    return;
  }
  if (reason != CloseReason::kReset) last_failure_ = detail;
  const auto node = queried_nodes_.extract(link);
  const bool is_first_root = candidate_roots_.erase(link) != 0 && !has_queried_nodes_;
  const bool is_node_gone = node && reason == CloseReason::kRefused;
  if (is_node_gone) refusing_nodes_.insert(node.mapped());
  if (is_node_gone || is_first_root) query_nodes(1);
}

void TreeConnection::release_frames(size_t held_bytes) {
  constexpr size_t kMinReleaseBytes = size_t{256} << 10;
  if (unreleased_bytes_ < held_bytes + kMinReleaseBytes) return;
  send_frame(make_frame(wire::FramesConsumedT{.size_bytes = unreleased_bytes_ - held_bytes}));
  unreleased_bytes_ = held_bytes;
}

void TreeConnection::close_link() { transport_.close_link(std::exchange(root_link_, 0)); }

}  // namespace banyan::cli
