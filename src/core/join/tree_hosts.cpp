#include "core/join/tree_hosts.hpp"

namespace banyan {
namespace {

constexpr std::string_view kKeyPrefix = "host/";

}  // namespace

TreeHosts::TreeHosts(const Mesh& mesh, RecordStore& records, const wire::TreeDescriptionT& launch)
    : mesh_(mesh), records_(records), names_(launch.hosts), slot_counts_(launch.slot_counts) {
  update_node_count();
  const IndexSet added_nodes(
      {mesh.get_node_table().get_launch_node_count(), mesh.get_node_table().get_node_count()});
  for (auto entry = records.get_records().lower_bound(std::string(kKeyPrefix));
       entry != records.get_records().end() && entry->first.starts_with(kKeyPrefix); ++entry) {
    const auto host = unpack_header<wire::AddedHostT>(entry->second.frame).value();
    const auto name_index = names_.add_name(host.name);
    for (const NodeIndex node : (IndexSet::from_wire(host.nodes) & added_nodes).to_vector()) {
      names_.assign_name(node, name_index);
      for (const wire::SlotCountChange& change : host.slot_counts) {
        if (change.first_node() <= node) slot_counts_[node] = change.slot_count();
      }
    }
    added_hosts_.emplace(host.name, AddedHost{host, name_index});
  }
}

void TreeHosts::update_node_count() {
  names_.set_node_count(mesh_.get_node_table().get_node_count());
  slot_counts_.resize(names_.get_node_count());
}

IndexSet TreeHosts::find_nodes(std::string_view host) const {
  IndexSet nodes;
  for (NodeIndex node = 0; node < names_.get_node_count(); ++node) {
    if (names_.get_name(node) == host) nodes.insert(node);
  }
  return nodes;
}

void TreeHosts::add_node(NodeIndex node, const wire::StartedDaemonT& daemon) {
  const auto [entry, is_new] = added_hosts_.try_emplace(daemon.host);
  wire::AddedHostT& host = entry->second.record;
  IndexSet nodes = is_new ? find_nodes(daemon.host) : IndexSet::from_wire(host.nodes);
  if (is_new) {
    host = {.name = daemon.host, .max_live_count = nodes.size()};
    entry->second.name_index = names_.add_name(daemon.host);
  }
  nodes.insert(node);
  host.nodes = nodes.to_wire();
  if (host.slot_counts.empty() || host.slot_counts.back().slot_count() != daemon.slot_count) {
    host.slot_counts.emplace_back(node, daemon.slot_count);
  }
  host.max_live_count = std::max(host.max_live_count, (nodes - mesh_.get_view().dead_nodes).size());
  names_.assign_name(node, entry->second.name_index);
  slot_counts_.at(node) = daemon.slot_count;
  records_.set_record(std::string(kKeyPrefix) + daemon.host, make_frame(host));
}

IndexSet TreeHosts::find_replaced_nodes() const {
  const IndexSet& dead_nodes = mesh_.get_view().dead_nodes;
  std::vector<IndexRange> replaced_nodes;
  for (const auto& [name, added_host] : added_hosts_) {
    const wire::AddedHostT& host = added_host.record;
    const IndexSet nodes = IndexSet::from_wire(host.nodes);
    std::vector<NodeIndex> oldest_nodes = (nodes & dead_nodes).to_vector();
    oldest_nodes.resize(std::min<size_t>(oldest_nodes.size(), nodes.size() - host.max_live_count));
    for (const NodeIndex node : oldest_nodes) replaced_nodes.push_back({node, node + 1});
  }
  // Their command has ended before it named them, and so they never ran.
  const NodeIndex launch_node_count = mesh_.get_node_table().get_launch_node_count();
  return IndexSet::from_ranges(std::move(replaced_nodes)) |
         ((find_nodes("") & dead_nodes) - IndexSet({0, launch_node_count}));
}

}  // namespace banyan
