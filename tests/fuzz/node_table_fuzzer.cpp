// Every entry of an accepted node table is readable.
#include "core/topology/node_table.hpp"
#include "core/topology/tree.hpp"
#include "fuzz/fuzz_input.hpp"

namespace banyan::test {

void run_fuzz_case(FuzzInput& input) {
  const auto draw_entry = [&] {
    NodeEntry entry{.incarnation = input.draw_number(), .machine_index = input.draw_number()};
    entry.endpoint.addresses =
        input.draw_vector([&] { return wire::IpAddress(0, input.draw_number()); });
    return entry;
  };
  const NodeTable original{2, draw_entry(), input.draw_vector(draw_entry)};
  const auto table =
      NodeTable::from_frame(input.corrupt_frame(input.corrupt_frame(original.get_frame())));
  if (!table) return;
  const Tree tree(table->get_node_count(), table->get_radix());
  table->get_entry(kRootNode);
  for (NodeIndex node = 0; node < table->get_node_count(); ++node) {
    const NodeEntry entry = table->get_entry(node);
    check_invariant(table->find_node(entry.incarnation).has_value(), "find_node missed a node");
    check_invariant(tree.get_parent(node) != node, "a node is its own parent");
  }
}

}  // namespace banyan::test
