#include "core/admission/tree_nodes.hpp"

#include "core/base/host_list_encoding.hpp"

namespace banyan {
namespace {

// Of a node whose command has ended before it named the host. No host has this name.
constexpr char kUnnamedHost = '?';
constexpr const char* kRegularNodeCountKey = "regular_node_count";

// RootConnection restores both vectors.
void compact_description(wire::TreeDescriptionT& description) {
  std::ranges::replace(description.hosts, std::string(), std::string(1, kUnnamedHost));
  description.host_list = encode_host_list(std::exchange(description.hosts, {}));
  std::vector<uint32_t>& counts = description.slot_counts;
  while (counts.size() > 1 && counts.back() == counts[counts.size() - 2]) counts.pop_back();
}

}  // namespace

JoinCoordinator::Ports TreeNodes::make_join_ports() {
  return {.request_joins = ports_.request_joins,
          // A client that learns of a join finds it in the event log.
          .send_to_client =
              [this](LinkId link, const Frame& frame) {
                queue_.get_decision_log().run_after_write(
                    [this, link, frame] { links_.send_frame(link, frame); });
              },
          .get_job_nodes = [this] { return queue_.find_job_nodes(); },
          .on_hosts_named =
              [this] {
                ports_.set_event_hosts(get_host_names());
                queue_.get_recorder().record_nodes();
              },
          .on_promoted = std::bind_front(&TreeNodes::add_promoted_nodes, this)};
}

std::vector<uint32_t> TreeNodes::list_slot_counts() const {
  const std::vector<uint32_t>& counts = joins_.get_hosts().get_slot_counts();
  return {counts.begin(), counts.begin() + root_.control_tree.mesh.get_voter_end()};
}

// Joins first refill the reserve, and then enlarge the tree.
void TreeNodes::update_regular_node_count() {
  const uint32_t spare_count = description_.spare_node_count;
  if (spare_count == 0) return;
  ControlTree& tree = root_.control_tree;
  uint32_t& node_count = description_.regular_node_count;
  if (const Frame* record = tree.records.find_record(kRegularNodeCountKey)) {
    node_count = unpack_header<wire::RegularNodeCountT>(*record).value().node_count;
  }
  const uint32_t live_count =
      (IndexSet({0, tree.mesh.get_voter_end()}) - tree.mesh.get_view().dead_nodes).size();
  if (live_count <= node_count + spare_count) return;
  node_count = live_count - spare_count;
  tree.records.set_record(kRegularNodeCountKey,
                          make_frame(wire::RegularNodeCountT{.node_count = node_count}));
}

void TreeNodes::update_pool() {
  update_regular_node_count();
  queue_.update_nodes({.slot_counts = list_slot_counts(),
                       .regular_node_count = description_.regular_node_count,
                       .spare_node_count = description_.spare_node_count});
}

Frame TreeNodes::make_contacts_frame(IndexRange nodes) const {
  const Mesh& mesh = root_.control_tree.mesh;
  wire::NodeContactsT contacts;
  for (const NodeIndex node : (IndexSet(nodes) - mesh.get_view().dead_nodes).to_vector()) {
    const NodeEntry entry = mesh.get_entry(node);
    auto& contact = *contacts.nodes.emplace_back(std::make_unique<wire::NodeContactT>());
    contact.node = node;
    contact.endpoint = std::make_unique<Endpoint>(entry.endpoint);
    contact.incarnation = entry.incarnation;
  }
  return make_frame(contacts);
}

void TreeNodes::add_promoted_nodes(IndexRange nodes) {
  update_pool();
  const IndexSet live_nodes = IndexSet(nodes) - root_.control_tree.mesh.get_view().dead_nodes;
  if (live_nodes.empty()) return;
  queue_.get_decision_log().log_event(
      {.type = "node_added", .message = "banyan nodes add", .nodes = live_nodes});
  const Frame frame = make_contacts_frame(nodes);
  for (const auto& [link, client] : links_.get_clients()) {
    if (client.knows_stable_protocol) links_.send_frame(link, frame);
  }
}

// Clients place jobs by it, so it omits the nodes that are still joining.
Frame TreeNodes::make_description_frame(bool is_compact) const {
  const Mesh& mesh = root_.control_tree.mesh;
  const View& view = mesh.get_view();
  const IndexSet nodes({0, mesh.get_voter_end()});
  wire::TreeDescriptionT description = description_;
  description.term = view.get_term();
  description.hosts = get_host_names().list_names(nodes.size());
  description.slot_counts = list_slot_counts();
  description.dead_nodes = (view.dead_nodes & nodes).to_wire();
  description.drained_nodes = queue_.get_drained_nodes().to_wire();
  description.replaced_nodes = (joins_.get_hosts().find_replaced_nodes() & nodes).to_wire();
  description.reserve_nodes = queue_.get_reserve_nodes().to_wire();
  const IndexRange added_nodes{mesh.get_node_table().get_launch_node_count(), nodes.size()};
  description.has_added_nodes = added_nodes.size() != 0;
  if (is_compact) compact_description(description);
  return make_frame(description, description.has_added_nodes
                                     ? encode_frame(make_contacts_frame(added_nodes))
                                     : Bytes());
}

// Encoding the hosts of a large tree takes longer than the rest of a short job.
const Frame& TreeNodes::get_description_frame() {
  const std::pair key(root_.control_tree.mesh.get_view().epoch, queue_.get_drained_nodes());
  if (!description_frame_ || description_key_ != key) {
    description_frame_ = make_description_frame(/*is_compact=*/true);
    description_key_ = key;
  }
  return *description_frame_;
}

void TreeNodes::complete_status(wire::TreeStatusT& status) const {
  const Mesh& mesh = root_.control_tree.mesh;
  status.joining_nodes =
      (mesh.get_all_nodes() - IndexSet({0, mesh.get_voter_end()}) - mesh.get_view().dead_nodes)
          .to_wire();
  status.replaced_nodes = joins_.get_hosts().find_replaced_nodes().to_wire();
  status.reserve_nodes = queue_.get_reserve_nodes().to_wire();
}

}  // namespace banyan
