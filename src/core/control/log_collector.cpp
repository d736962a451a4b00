#include "core/control/log_collector.hpp"

#include "core/base/event_log.hpp"

namespace banyan {
namespace {

constexpr uint32_t kPageBytes = 1U << 20;
// After this long without a segment, up to kMaxRequestCount further nodes are asked for one.
constexpr std::chrono::milliseconds kRequestTimeout{100};
constexpr size_t kMaxRequestCount = 8;

bool have_all_live_nodes_reported(const Mesh& mesh, const std::map<LogSummary, IndexSet>& holders) {
  IndexSet nodes = mesh.get_view().dead_nodes;
  for (const auto& [summary, summary_nodes] : holders) nodes |= summary_nodes;
  return nodes.contains(mesh.get_all_nodes());
}

// Continuing from an older log could forget a confirmed result, or run a finished job again.
void stop_tree(Mesh& mesh) {
  log_event(
      mesh.get_scheduler(), "tree_stopping", {},
      "half of the nodes were lost with the root, and the others may lack its last decisions");
  mesh.get_dispatcher().dispatch_frame({kRootNode, mesh.get_view().epoch, 0},
                                       make_frame(wire::StopTreeT{}));
}

}  // namespace

LogCollector::LogCollector(Mesh& mesh, LogReplicator& replicator)
    : mesh_(mesh), replicator_(replicator) {
  if (!mesh.get_node_table().is_resident()) return;
  auto& dispatcher = mesh.get_dispatcher();
  if (!mesh.is_root()) {
    dispatcher.add_handler<wire::LogPageRequest>(
        [this](const Sender&, const wire::LogPageRequest& request) { send_page(request); });
    return;
  }
  dispatcher.add_handler<wire::LogSegmentT>(
      [this](const Sender& sender, const wire::LogSegmentT& header, const Frame& frame) {
        handle_segment(sender.node,
                       LogSegment::from_wire(header, frame, mesh_.get_scheduler().get_time()));
      });
  dispatcher.add_handler<wire::LogPageEnd>(
      [this](const Sender& sender, const wire::LogPageEnd& end) {
        handle_page_end(sender.node, end.next_index());
      });
}

void LogCollector::collect_log(Completion on_collected) {
  on_collected_ = std::move(on_collected);
  replicator_.collect_summaries([this](const LogSummary& summary, const IndexSet& nodes) {
    if (!on_collected_) return;
    holders_[summary] |= nodes;
    if (requested_nodes_.empty()) start_reading();
  });
}

std::map<LogSummary, IndexSet> LogCollector::find_adoptable_logs() const {
  const IndexSet live_nodes = mesh_.get_all_nodes() - mesh_.get_view().dead_nodes;
  std::map<LogSummary, IndexSet> logs;
  IndexSet voters;
  for (const auto& [summary, nodes] : holders_) {
    voters |= nodes;
    const bool is_empty = summary == LogSummary{};
    const uint32_t launch_node_count = mesh_.get_node_table().get_launch_node_count();
    const IndexSet voter_range({0, is_empty ? launch_node_count : summary.voter_end});
    const bool has_majority = 2 * (voters & voter_range).size() >
                              (is_empty ? launch_node_count : summary.live_node_count);
    if (has_majority && (is_empty || summary.first_index != 0) && !(nodes & live_nodes).empty()) {
      logs.emplace(summary, nodes & live_nodes);
    }
  }
  return logs;
}

// The lowest node probably hosts this root.
void LogCollector::start_reading() {
  const auto logs = find_adoptable_logs();
  if (logs.empty()) {
    // request_other_nodes then stops the tree.
    if (have_all_live_nodes_reported(mesh_, holders_)) start_request_timer();
    return;
  }
  const auto& [summary, nodes] =
      *std::ranges::min_element(logs, {}, [](const auto& log) { return log.second.find_next(0); });
  if (summary.first_index == 0) {
    finish_collection({});
  } else {
    request_page(nodes.get_ranges().front().first, summary, kPageBytes);
  }
}

void LogCollector::request_page(NodeIndex node, const LogSummary& summary, uint32_t page_bytes) {
  requested_nodes_.emplace(node, summary);
  const wire::LogPageRequestT request{
      .first_index = summary.first_index + received_segments_[summary].size(),
      .page_bytes = page_bytes};
  mesh_.send_frame(node, Channel::kControl, make_frame(request));
  start_request_timer();
}

void LogCollector::start_request_timer() {
  request_timer_.start(kRequestTimeout, [this] { request_other_nodes(); });
}

void LogCollector::request_other_nodes() {
  const auto logs = find_adoptable_logs();
  if (logs.empty() && have_all_live_nodes_reported(mesh_, holders_)) {
    on_collected_ = {};
    requested_nodes_.clear();
    stop_tree(mesh_);
    return;
  }
  std::vector<std::pair<NodeIndex, LogSummary>> candidates;
  for (const auto& [summary, nodes] : logs) {
    if (summary.first_index == 0) {
      finish_collection({});
      return;
    }
    for (const NodeIndex node : nodes.to_vector()) {
      if (!requested_nodes_.contains(node)) candidates.emplace_back(node, summary);
    }
  }
  const size_t request_count =
      std::min({requested_nodes_.size() + 1, kMaxRequestCount, candidates.size()});
  for (size_t index = 0; index < request_count; ++index) {
    const auto& [node, summary] = candidates[index * candidates.size() / request_count];
    request_page(node, summary, /*page_bytes=*/1);
  }
  start_request_timer();
}

// No node's log changes during the collection.
void LogCollector::handle_segment(NodeIndex sender, LogSegment segment) {
  const auto request = requested_nodes_.find(sender);
  if (request == requested_nodes_.end()) return;
  const LogSummary& summary = request->second;
  std::vector<LogSegment>& segments = received_segments_.at(summary);
  if (segment.header.index != summary.first_index + segments.size()) return;
  segments.push_back(std::move(segment));
  start_request_timer();
  if (segments.back().header.index == summary.position.sequence) {
    finish_collection(std::exchange(segments, {}));
  }
}

void LogCollector::handle_page_end(NodeIndex sender, uint64_t next_index) {
  const auto request = requested_nodes_.find(sender);
  if (request == requested_nodes_.end()) return;
  const LogSummary summary = request->second;
  if (next_index != summary.first_index + received_segments_.at(summary).size()) {
    requested_nodes_.erase(request);  // another node is ahead, and this one may be asked again
    return;
  }
  requested_nodes_.clear();
  request_page(sender, summary, kPageBytes);
}

void LogCollector::finish_collection(const std::vector<LogSegment>& segments) {
  request_timer_.cancel();
  holders_.clear();
  received_segments_.clear();
  requested_nodes_.clear();
  replicator_.adopt_log(segments);
  std::exchange(on_collected_, {})(segments);
}

void LogCollector::send_page(const wire::LogPageRequest& request) {
  uint64_t index = request.first_index();
  for (size_t byte_count = 0; byte_count < request.page_bytes(); ++index) {
    const LogSegment* segment = replicator_.get_log().find_segment(index);
    if (segment == nullptr) break;
    const Frame frame = segment->to_frame(mesh_.get_scheduler().get_time());
    byte_count += get_encoded_size(frame);
    mesh_.send_frame(kRootNode, Channel::kControl, frame);
  }
  mesh_.send_frame(kRootNode, Channel::kControl,
                   make_frame(wire::LogPageEndT{.next_index = index}));
}

}  // namespace banyan
