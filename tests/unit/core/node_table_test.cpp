#include "core/topology/node_table.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "core/base/host_list_encoding.hpp"
#include "core/topology/incarnation.hpp"
#include "wire/launch_generated.h"

namespace banyan {
namespace {

NodeEntry make_entry(uint32_t index, uint32_t machine_index) {
  NodeEntry entry{.incarnation = make_incarnation(1000 + index, 7919 * index),
                  .machine_index = machine_index};
  entry.endpoint.port = 20000 + index;
  for (uint32_t address = 0; address <= machine_index % 3; ++address) {
    entry.endpoint.addresses.emplace_back(address, machine_index);
  }
  return entry;
}

std::vector<NodeEntry> make_entries(uint32_t node_count, uint32_t nodes_per_machine) {
  std::vector<NodeEntry> entries;
  entries.reserve(node_count);
  for (uint32_t node = 0; node < node_count; ++node) {
    entries.push_back(make_entry(node, node / nodes_per_machine));
  }
  return entries;
}

const NodeEntry kRootEntry = make_entry(9999, 0);

std::vector<uint64_t> get_fields(const NodeEntry& entry) {
  std::vector<uint64_t> fields{entry.incarnation, entry.machine_index, entry.endpoint.port};
  for (const auto& address : entry.endpoint.addresses) {
    fields.insert(fields.end(), {address.high(), address.low()});
  }
  return fields;
}

TEST(NodeTable, AppendedNodesFollowThoseOfTheLaunch) {
  for (const uint32_t nodes_per_machine : {1, 3, 50}) {
    const std::vector<NodeEntry> entries = make_entries(12, nodes_per_machine);
    const NodeEntry successor = make_entry(8888, 1);
    const NodeTable table = NodeTable(4, kRootEntry, {entries.begin(), entries.begin() + 4}, true)
                                .replace_root(successor)
                                ->append_nodes(std::span(entries).subspan(4, 1))
                                .append_nodes(std::span(entries).subspan(5));
    EXPECT_EQ(get_fields(table.get_entry(kRootNode)), get_fields(successor));
    const NodeTable copy = NodeTable::from_frame(table.get_frame()).value();
    EXPECT_EQ(copy.get_launch_node_count(), 4);
    EXPECT_EQ(get_fields(copy.get_entry(kRootNode)), get_fields(kRootEntry));
    ASSERT_EQ(copy.get_node_count(), entries.size());
    for (NodeIndex node = 0; node < entries.size(); ++node) {
      EXPECT_EQ(get_fields(copy.get_entry(node)), get_fields(entries[node]));
    }
  }
}

TEST(NodeTable, EncodingPreservesEveryEntry) {
  for (const uint32_t nodes_per_machine : {1, 3, 50}) {
    std::vector<NodeEntry> entries = make_entries(50, nodes_per_machine);
    entries[7].endpoint.addresses.emplace_back(9, 9);
    // A spare, an earlier daemon of the slot of node 20, and a prefix that wraps around.
    entries[11].incarnation = make_incarnation(1060, 1);
    entries[12].incarnation = make_incarnation(1020, 1);
    entries[30].incarnation = UINT64_MAX;
    entries[31].incarnation = make_incarnation(0, 1);
    const auto table = NodeTable::from_frame(NodeTable(4, kRootEntry, entries).get_frame()).value();
    EXPECT_EQ(table.get_radix(), 4U);
    EXPECT_EQ(table.get_node_count(), 50U);
    EXPECT_EQ(get_fields(table.get_entry(kRootNode)), get_fields(kRootEntry));
    for (NodeIndex node = 0; node < 50; ++node) {
      EXPECT_EQ(get_fields(table.get_entry(node)), get_fields(entries[node]));
      EXPECT_EQ(table.get_machine_index(node), entries[node].machine_index);
      EXPECT_EQ(table.find_node(entries[node].incarnation), node);
    }
    EXPECT_FALSE(table.find_node(kRootEntry.incarnation));
    EXPECT_FALSE(table.find_node(entries[5].incarnation ^ 1));
    EXPECT_FALSE(table.find_node(make_entry(11, 0).incarnation));
    EXPECT_THROW(table.get_entry(50), std::out_of_range);
  }
}

RC_GTEST_PROP(NodeTable, OmittedNodesLoseOnlyTheirOwnEntries, ()) {
  const std::vector<NodeEntry> entries = make_entries(40, *rc::gen::element(1, 3, 50));
  NodeTable table(4, kRootEntry, {entries.begin(), entries.begin() + 4}, true);
  const auto draw_nodes = [&] {
    IndexSet nodes;
    for (NodeIndex node = 0; node < table.get_node_count(); ++node) {
      if (*rc::gen::inRange(0, 4) == 0) nodes.insert(node);
    }
    return nodes;
  };
  IndexSet omitted_nodes;
  while (table.get_node_count() < entries.size()) {
    const IndexSet nodes = draw_nodes();
    omitted_nodes |= nodes;
    const auto added_entries = std::span(entries).subspan(table.get_node_count(), 3);
    table = NodeTable::from_frame(table.append_nodes(added_entries, nodes).get_frame()).value();
  }
  RC_ASSERT(table.get_launch_node_count() == 4U);
  RC_ASSERT(table.get_omitted_nodes() == omitted_nodes);
  RC_ASSERT(get_fields(table.get_entry(kRootNode)) == get_fields(kRootEntry));
  const IndexSet ignored_nodes = draw_nodes();
  const auto counted_nodes = (IndexSet({0, 40}) - omitted_nodes - ignored_nodes).to_vector();
  for (NodeIndex node = 0; node < entries.size(); ++node) {
    if (omitted_nodes.contains(node)) {
      RC_ASSERT(table.get_entry(node).endpoint.addresses.empty());
      RC_ASSERT(!table.find_node(entries[node].incarnation));
      continue;
    }
    RC_ASSERT(get_fields(table.get_entry(node)) == get_fields(entries[node]));
    RC_ASSERT(table.find_node(entries[node].incarnation).value() == node);
    RC_ASSERT(int64_t{table.count_machine_nodes(node, ignored_nodes)} ==
              std::ranges::count(counted_nodes, entries[node].machine_index,
                                 [&](NodeIndex other) { return entries[other].machine_index; }));
  }
}

TEST(NodeTable, SizeDoesNotGrowWithReplacedNodes) {
  NodeTable table(4, kRootEntry, make_entries(4, 1), true);
  const size_t launch_bytes = get_encoded_size(table.get_frame());
  for (NodeIndex node = 4; node < kNodeIndexLimit; ++node) {
    table = table.append_nodes({{make_entry(node, node)}}, IndexSet({node - 3, node - 2}));
  }
  EXPECT_LE(get_encoded_size(table.get_frame()), launch_bytes + 128);
}

TEST(NodeTable, StoresAddressesOncePerMachine) {
  const NodeTable table(16, kRootEntry, make_entries(2000, 8));
  EXPECT_LE(get_encoded_size(table.get_frame()), 2000U * 10);
}

TEST(NodeTable, RejectsInconsistentColumns) {
  const NodeTable table(2, kRootEntry, make_entries(9, 2));
  const auto decode_modified = [&](auto modify) {
    auto columns = unpack_header<wire::NodeColumnsT>(table.get_frame()).value();
    modify(columns);
    return NodeTable::from_frame(make_frame(columns));
  };
  EXPECT_FALSE(decode_modified([](auto& columns) { columns = {}; }));
  EXPECT_FALSE(decode_modified([](auto& columns) { columns.ports.pop_back(); }));
  EXPECT_FALSE(decode_modified([](auto& columns) { columns.runs.pop_back(); }));
  EXPECT_FALSE(decode_modified([](auto& columns) { columns.incarnation_suffixes.pop_back(); }));
  EXPECT_FALSE(decode_modified([](auto& columns) { columns.prefix_runs = {{1, 1}}; }));
  EXPECT_FALSE(decode_modified([](auto& columns) { columns.prefix_runs = {{1, 0}, {5, 10}}; }));
  EXPECT_FALSE(decode_modified([](auto& columns) { columns.addresses.pop_back(); }));
  EXPECT_FALSE(decode_modified([](auto& columns) { columns.runs[0] = {2, UINT32_MAX, 0}; }));
  EXPECT_FALSE(decode_modified([](auto& columns) { columns.gaps = {{9, 20}}; }));
  EXPECT_FALSE(decode_modified([](auto& columns) { columns.gaps = {{2, 8}, {4, 9}}; }));
  EXPECT_FALSE(NodeTable::from_frame(make_frame(wire::DismissalT{})));
}

TEST(HostListEncodingTest, ConsecutiveNamesTakeOneEntry) {
  std::vector<std::string> hosts(16000);
  for (size_t node = 0; node < hosts.size(); ++node) {
    hosts[node] = fmt::format("me@r2n{:02}-ib", 8 + node / 4);
  }
  hosts.emplace_back("login");
  EXPECT_EQ(encode_host_list(hosts), "me@r2n08-ib 4000 4,login");
  EXPECT_EQ(decode_host_list(encode_host_list(hosts)), hosts);
  EXPECT_EQ(decode_host_list("n1 99999999999 99999999999").size(), kMaxDecodedHostCount);
}

RC_GTEST_PROP(HostListEncodingTest, DecodingRestoresAnyList, ()) {
  const auto hosts = *rc::gen::container<std::vector<std::string>>(rc::gen::element<std::string>(
      "n", "n8", "n9", "n10", "n09", "n11", "9", "10", "n9x", "n10x", "1.9", "1.10", "2.0"));
  RC_ASSERT(decode_host_list(encode_host_list(hosts)) == hosts);
}

RC_GTEST_PROP(HostListEncodingTest, SearchesAgreeWithTheDecodedList, ()) {
  std::string text;
  for (int count = *rc::gen::inRange(1, 5); count > 0; --count) {
    text += fmt::format("{} {} {},",
                        *rc::gen::element("n", "n8", "n08", "n95", "a@n9", "u1@n", "u1@n99", "9x",
                                          "n999999998", "n99999999999999999999998"),
                        *rc::gen::inRange(1, 120), *rc::gen::inRange(1, 3));
  }
  std::vector<std::string> names = decode_host_list(text);
  for (std::string& name : names) name.erase(0, name.find('@') + 1);
  for (size_t index = 0; index < names.size(); ++index) {
    const size_t first_index = std::ranges::find(names, names[index]) - names.begin();
    RC_ASSERT(find_machine_name(text, index) == names[index]);
    RC_ASSERT(find_first_index(text, names[index]).value_or(SIZE_MAX) == first_index);
  }
  RC_ASSERT(find_machine_name(text, names.size()).empty());
  RC_ASSERT(!find_first_index(text, "m9"));
}

}  // namespace
}  // namespace banyan
