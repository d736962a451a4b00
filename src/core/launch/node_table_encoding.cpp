#include "core/launch/node_table_encoding.hpp"

#include <algorithm>

#include "wire/launch_generated.h"

namespace banyan {
namespace {

bool is_same_machine(const NodeEntry& left, const NodeEntry& right) {
  return left.machine_index == right.machine_index &&
         std::ranges::equal(left.endpoint.addresses, right.endpoint.addresses,
                            [](const wire::IpAddress& first, const wire::IpAddress& second) {
                              return first.high() == second.high() && first.low() == second.low();
                            });
}

}  // namespace

Frame encode_node_table(const NodeTable& table) {
  wire::LaunchCommitT commit;
  commit.radix = table.radix;
  const NodeEntry* previous_entry = nullptr;
  const auto append_entry = [&](const NodeEntry& entry) {
    commit.incarnations.push_back(entry.incarnation);
    commit.ports.push_back(entry.endpoint.port);
    const auto& addresses = entry.endpoint.addresses;
    if (previous_entry != nullptr && is_same_machine(*previous_entry, entry)) {
      wire::MachineRun& run = commit.runs.back();
      run = {run.node_count() + 1, run.machine_index(), run.address_count()};
    } else {
      commit.runs.emplace_back(1, entry.machine_index, addresses.size());
      commit.addresses.insert(commit.addresses.end(), addresses.begin(), addresses.end());
    }
    previous_entry = &entry;
  };
  std::ranges::for_each(table.nodes, append_entry);
  append_entry(table.root);
  return make_frame(commit);
}

std::shared_ptr<const NodeTable> decode_node_table(const Frame& frame) {
  const auto commit = unpack_header<wire::LaunchCommitT>(frame);
  if (!commit) return nullptr;
  const size_t entry_count = commit->incarnations.size();
  if (entry_count == 0 || commit->ports.size() != entry_count) return nullptr;

  std::vector<NodeEntry> entries;
  entries.reserve(entry_count);
  std::span<const wire::IpAddress> addresses = commit->addresses;
  for (const wire::MachineRun& run : commit->runs) {
    const size_t run_end = entries.size() + run.node_count();
    if (run_end > entry_count || run.address_count() > addresses.size()) return nullptr;
    for (size_t index = entries.size(); index < run_end; ++index) {
      NodeEntry& entry = entries.emplace_back();
      entry.endpoint.addresses.assign(addresses.begin(), addresses.begin() + run.address_count());
      entry.endpoint.port = commit->ports[index];
      entry.incarnation = commit->incarnations[index];
      entry.machine_index = run.machine_index();
    }
    addresses = addresses.subspan(run.address_count());
  }
  if (entries.size() != entry_count) return nullptr;

  NodeEntry root = std::move(entries.back());
  entries.pop_back();
  return std::make_shared<const NodeTable>(
      NodeTable{commit->radix, std::move(root), std::move(entries)});
}

}  // namespace banyan
