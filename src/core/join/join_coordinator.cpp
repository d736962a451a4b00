#include "core/join/join_coordinator.hpp"

#include <fmt/format.h>

#include "wire/mesh_generated.h"

namespace banyan {

std::optional<std::string> check_node_limits(size_t node_count, size_t dead_count,
                                             size_t added_count) {
  if (node_count - dead_count + added_count > kMaxNodeCount) {
    return fmt::format("the tree has {} live nodes, and {} more exceed the limit of {}",
                       node_count - dead_count, added_count, kMaxNodeCount);
  }
  if (node_count + added_count <= kNodeIndexLimit) return std::nullopt;
  return fmt::format(
      "the tree has had {} nodes, dead ones included, and can have {} in all; restart it with "
      "`banyan stop --keep-queue` and `banyan start --resume`",
      node_count, kNodeIndexLimit);
}

std::optional<View> find_first_view(const NodeTable& table) {
  const auto frame = decode_frame(table.get_frame().payload);
  const auto message = frame ? unpack_header<wire::MeshViewT>(*frame) : std::nullopt;
  return message ? std::optional(decode_view(*message)) : std::nullopt;
}

JoinCoordinator::JoinCoordinator(ControlTree& tree, const wire::TreeDescriptionT& launch,
                                 Ports ports)
    : tree_(tree),
      ports_(std::move(ports)),
      hosts_(tree.mesh, tree.records, launch),
      voter_end_(tree.mesh.get_voter_end()) {
  tree.records.get_replicator().set_summary_observer(
      std::bind_front(&JoinCoordinator::record_summary, this));
  tree.mesh.add_view_observer([this](const IndexSet&) { handle_view(); });
  handle_view();
}

void JoinCoordinator::add_request(LinkId link, const wire::AddNodesT& request) {
  remove_request(link);
  requests_.push_back({link, request});
  serve_requests();
}

void JoinCoordinator::remove_request(LinkId link) {
  std::erase_if(requests_, [&](const Request& request) { return request.link == link; });
}

void JoinCoordinator::handle_view() {
  const Mesh& mesh = tree_.mesh;
  hosts_.update_node_count();
  if (const NodeIndex first_node = std::exchange(voter_end_, mesh.get_voter_end());
      first_node != voter_end_) {
    progress_.reset();
    ports_.on_promoted({first_node, voter_end_});
  }
  if (!progress_ && !mesh.get_view().joins.joining_nodes.empty()) {
    // That batch also completes the log's change to the current voters.
    progress_ = Progress{.required_position = {mesh.get_view().get_term(),
                                               tree_.records.get_replicator().get_next_index()}};
    tree_.announcer.run_after_quorum([this] {
      progress_->is_position_committed = true;
      promote_if_ready();
    });
  }
  serve_requests();
  promote_if_ready();
}

// A later join may have omitted the entries of the request's dead nodes.
std::optional<NodeIndex> JoinCoordinator::find_first_node(const wire::AddNodesT& request) const {
  for (uint32_t offset = 0; offset < request.daemons.size(); ++offset) {
    const auto node = tree_.mesh.get_node_table().find_node(request.daemons[offset]->incarnation);
    if (node && *node >= offset) return *node - offset;
  }
  return std::nullopt;
}

void JoinCoordinator::serve_requests() {
  for (auto request = requests_.begin(); request != requests_.end();) {
    request = serve_request(*request) ? std::next(request) : requests_.erase(request);
  }
}

bool JoinCoordinator::serve_request(Request& request) {
  const Mesh& mesh = tree_.mesh;
  const auto& daemons = request.message.daemons;
  const auto first_node = find_first_node(request.message);
  const auto answer_request = [&](const Frame& frame) {
    tree_.announcer.run_after_quorum(
        [this, link = request.link, frame] { ports_.send_to_client(link, frame); });
  };
  if (!first_node || *first_node + daemons.size() > mesh.get_node_table().get_node_count()) {
    if (progress_ || requested_joins_ > mesh.get_view().joins) return true;
    if (auto reason = find_refusal(request.message)) {
      answer_request(make_frame(wire::JoinRefusedT{.reason = std::move(*reason)}));
      return false;
    }
    propose_admission(request.message);
    return true;
  }
  if (!std::exchange(request.is_admitted, true)) admit_nodes(request, *first_node);
  if (*first_node >= voter_end_) return true;
  const IndexSet nodes({*first_node, *first_node + static_cast<uint32_t>(daemons.size())});
  answer_request(make_frame(wire::NodesJoinedT{
      .first_node = *first_node, .dead_nodes = (nodes & mesh.get_view().dead_nodes).to_wire()}));
  return false;
}

std::optional<std::string> JoinCoordinator::find_refusal(const wire::AddNodesT& request) const {
  const Mesh& mesh = tree_.mesh;
  if (request.daemons.empty() || request.daemons.size() > kMaxJoiningNodeCount) {
    return fmt::format("a request adds 1 to {} nodes", kMaxJoiningNodeCount);
  }
  if (auto reason = check_node_limits(mesh.get_all_nodes().size(),
                                      mesh.get_view().dead_nodes.size(), request.daemons.size())) {
    return reason;
  }
  std::map<std::string, uint32_t> node_counts;
  for (const auto& daemon : request.daemons) ++node_counts[daemon->host];
  for (const auto& [host, count] : node_counts) {
    const uint32_t live_count = (hosts_.find_nodes(host) - mesh.get_view().dead_nodes).size();
    if (request.max_host_node_count != 0 && live_count + count > request.max_host_node_count) {
      return fmt::format("another command has just added {}", host);
    }
  }
  return std::nullopt;
}

void JoinCoordinator::propose_admission(const wire::AddNodesT& request) {
  const NodeTable& table = tree_.mesh.get_node_table();
  requested_joins_ = tree_.mesh.get_view().joins;
  // The incarnation of node 0 names the root's lock on the tree file.
  requested_joins_.omitted_nodes = tree_.mesh.get_view().dead_nodes - table.get_omitted_nodes() -
                                   ports_.get_job_nodes() - IndexSet({0, 1});
  std::map<std::string, uint32_t> machine_indexes;
  for (const auto& daemon : request.daemons) {
    // A repaired host is a new machine, whose memory its dead nodes do not share.
    const auto [entry, is_new] =
        machine_indexes.try_emplace(daemon->host, requested_joins_.get_node_count(table));
    if (is_new) {
      const IndexSet nodes = hosts_.find_nodes(daemon->host) - tree_.mesh.get_view().dead_nodes;
      if (const auto node = nodes.find_next(0)) entry->second = table.get_machine_index(*node);
    }
    requested_joins_.joining_nodes.push_back(
        {*daemon->endpoint, daemon->incarnation, entry->second});
  }
  ports_.request_joins(requested_joins_);
}

void JoinCoordinator::admit_nodes(const Request& request, NodeIndex first_node) {
  NodeIndex node = first_node;
  for (const auto& daemon : request.message.daemons) {
    if (hosts_.get_names().get_name(node).empty()) hosts_.add_node(node, *daemon);
    ++node;
  }
  ports_.on_hosts_named();
  tree_.announcer.run_after_commit([this, link = request.link] {
    Frame table = tree_.mesh.get_node_table().get_frame();
    table.payload = encode_frame(make_frame(encode_view<wire::MeshViewT>(tree_.mesh.get_view())));
    ports_.send_to_client(link, make_frame(wire::NodesAdmittedT{}, encode_frame(table)));
  });
}

void JoinCoordinator::record_summary(const LogSummary& summary, const IndexSet& nodes) {
  if (!progress_) return;
  progress_->informed_nodes |= nodes;
  if (summary.position >= progress_->required_position && summary.first_index != 0) {
    progress_->current_nodes |= nodes;
  }
  promote_if_ready();
}

void JoinCoordinator::promote_if_ready() {
  const View& view = tree_.mesh.get_view();
  if (!progress_ || !progress_->is_position_committed || requested_joins_ > view.joins) return;
  const IndexSet live_nodes = tree_.mesh.get_all_nodes() - view.dead_nodes;
  if (!progress_->informed_nodes.contains(live_nodes) ||
      !progress_->current_nodes.contains(live_nodes - IndexSet({0, voter_end_}))) {
    return;
  }
  requested_joins_ = view.joins.promote_nodes();
  ports_.request_joins(requested_joins_);
}

}  // namespace banyan
