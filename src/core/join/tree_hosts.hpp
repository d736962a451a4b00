// The host and slots of each node of a resident tree. Those of the launch are in the tree's
// description. The others are in one record per host, so a host that keeps returning adds none.
#pragma once

#include "core/base/host_name_table.hpp"
#include "core/control/record_store.hpp"
#include "wire/join_generated.h"
#include "wire/resident_generated.h"

namespace banyan {

class TreeHosts {
 public:
  // Loads the records.
  TreeHosts(const Mesh& mesh, RecordStore& records, const wire::TreeDescriptionT& launch);

  // A node's name is empty until add_node.
  const HostNameTable& get_names() const { return names_; }
  // Indexed by node.
  const std::vector<uint32_t>& get_slot_counts() const { return slot_counts_; }
  IndexSet find_nodes(std::string_view host) const;
  // The dead nodes for which their hosts have since had another one.
  IndexSet find_replaced_nodes() const;

  // The mesh's table has grown.
  void update_node_count();
  void add_node(NodeIndex node, const wire::StartedDaemonT& daemon);

 private:
  struct AddedHost {
    wire::AddedHostT record;
    HostNameTable::NameIndex name_index = 0;
  };

  const Mesh& mesh_;
  RecordStore& records_;
  HostNameTable names_;
  std::vector<uint32_t> slot_counts_;
  std::map<std::string, AddedHost> added_hosts_;
};

}  // namespace banyan
