#include "core/topology/node_table.hpp"

#include <algorithm>
#include <stdexcept>

namespace banyan {
namespace {

bool is_same_machine(const NodeEntry& left, const NodeEntry& right) {
  return left.machine_index == right.machine_index &&
         std::ranges::equal(left.endpoint.addresses, right.endpoint.addresses,
                            [](const wire::IpAddress& first, const wire::IpAddress& second) {
                              return first.high() == second.high() && first.low() == second.low();
                            });
}

// `previous_entry` is the last one of `columns`, or null to begin a run.
void append_entry(wire::NodeColumnsT& columns, const NodeEntry& entry,
                  const NodeEntry* previous_entry) {
  columns.incarnations.push_back(entry.incarnation);
  columns.ports.push_back(entry.endpoint.port);
  if (previous_entry != nullptr && is_same_machine(*previous_entry, entry)) {
    columns.runs.pop_back();
  } else {
    std::ranges::copy(entry.endpoint.addresses, std::back_inserter(columns.addresses));
  }
  columns.runs.emplace_back(columns.ports.size(), columns.addresses.size(), entry.machine_index);
}

Frame encode_columns(wire::NodeColumnsT columns, const NodeEntry* previous_entry,
                     std::span<const NodeEntry> nodes, const NodeEntry& root) {
  for (const NodeEntry& entry : nodes) {
    append_entry(columns, entry, std::exchange(previous_entry, &entry));
  }
  append_entry(columns, root, previous_entry);
  return make_frame(columns);
}

}  // namespace

NodeTable::NodeTable(uint32_t radix, const NodeEntry& root, const std::vector<NodeEntry>& nodes,
                     bool is_resident)
    : NodeTable(
          encode_columns({.radix = radix, .is_resident = is_resident}, nullptr, nodes, root)) {}

NodeTable::NodeTable(Frame frame)
    : frame_(std::move(frame)),
      columns_(flatbuffers::GetRoot<wire::NodeColumns>(frame_.header.data())),
      runs_(reinterpret_cast<const wire::MachineRun*>(columns_->runs()->Data()),
            columns_->runs()->size()),
      node_count_(columns_->ports()->size() - 1) {}

std::optional<NodeTable> NodeTable::from_frame(const Frame& frame) {
  if (get_header<wire::NodeColumns>(frame) == nullptr) return std::nullopt;
  NodeTable table(frame);
  if (!table.is_consistent()) return std::nullopt;
  return table;
}

std::shared_ptr<const NodeTable> NodeTable::replace_root(const NodeEntry& root) const {
  auto table = std::make_shared<NodeTable>(*this);
  table->replaced_root_ = root;
  return table;
}

NodeTable NodeTable::append_nodes(std::span<const NodeEntry> nodes) const {
  wire::NodeColumnsT columns;
  columns_->UnPackTo(&columns);
  columns.added_node_count += nodes.size();
  // The root's entry stays the last one.
  const size_t run_index = find_run_index(node_count_ - 1);
  const wire::MachineRun run = runs_[run_index];
  columns.incarnations.pop_back();
  columns.ports.pop_back();
  columns.addresses.resize(run.address_end());
  columns.runs.resize(run_index);
  columns.runs.emplace_back(node_count_, run.address_end(), run.machine_index());
  const NodeEntry last_node = get_entry(node_count_ - 1);
  NodeTable table(encode_columns(std::move(columns), &last_node, nodes,
                                 NodeTable(frame_).get_entry(kRootNode)));
  table.replaced_root_ = replaced_root_;
  return table;
}

NodeEntry NodeTable::get_entry(NodeIndex node) const {
  if (node == kRootNode && replaced_root_) return *replaced_root_;
  const uint32_t entry_index = get_entry_index(node);
  const size_t run_index = find_run_index(entry_index);
  NodeEntry entry{.incarnation = columns_->incarnations()->Get(entry_index),
                  .machine_index = runs_[run_index].machine_index()};
  entry.endpoint.port = columns_->ports()->Get(entry_index);
  const uint32_t first_address = run_index == 0 ? 0 : runs_[run_index - 1].address_end();
  for (uint32_t index = first_address; index < runs_[run_index].address_end(); ++index) {
    entry.endpoint.addresses.push_back(*columns_->addresses()->Get(index));
  }
  return entry;
}

uint32_t NodeTable::get_machine_index(NodeIndex node) const {
  if (node == kRootNode && replaced_root_) return replaced_root_->machine_index;
  return runs_[find_run_index(get_entry_index(node))].machine_index();
}

std::optional<NodeIndex> NodeTable::find_node(uint64_t incarnation) const {
  const std::span incarnations(columns_->incarnations()->data(), node_count_);
  const auto entry = std::ranges::find(incarnations, incarnation);
  if (entry == incarnations.end()) return std::nullopt;
  return entry - incarnations.begin();
}

bool NodeTable::is_consistent() const {
  const auto is_decreasing = [](const wire::MachineRun& run, const wire::MachineRun& next_run) {
    return next_run.entry_end() < run.entry_end() || next_run.address_end() < run.address_end();
  };
  // The FlatBuffers verifier checks only the alignment of a vector's length field.
  const auto is_aligned = [](const auto* words) {
    return words->size() == 0 ||
           reinterpret_cast<uintptr_t>(words->Data()) % alignof(uint64_t) == 0;
  };
  if (!is_aligned(columns_->incarnations()) || !is_aligned(columns_->addresses())) return false;
  const uint32_t entry_count = columns_->ports()->size();
  return get_radix() >= 2 && entry_count != 0 &&
         columns_->added_node_count() < std::max(node_count_, 1U) &&
         columns_->incarnations()->size() == entry_count && !runs_.empty() &&
         runs_.back().entry_end() == entry_count &&
         runs_.back().address_end() == columns_->addresses()->size() &&
         std::ranges::adjacent_find(runs_, is_decreasing) == runs_.end();
}

uint32_t NodeTable::get_entry_index(NodeIndex node) const {
  if (node == kRootNode) return node_count_;
  if (node >= node_count_) throw std::out_of_range("node index is past the end of the node table");
  return node;
}

size_t NodeTable::find_run_index(uint32_t entry_index) const {
  // Most machines have as many nodes as the first.
  const size_t guess = entry_index / std::max(1U, runs_.front().entry_end());
  if (guess < runs_.size() && entry_index < runs_[guess].entry_end() &&
      (guess == 0 || runs_[guess - 1].entry_end() <= entry_index)) {
    return guess;
  }
  return std::ranges::upper_bound(runs_, entry_index, {}, &wire::MachineRun::entry_end) -
         runs_.begin();
}

uint32_t NodeTable::count_machine_nodes(NodeIndex node, const IndexSet& ignored_nodes) const {
  const uint32_t machine_index = get_machine_index(node);
  uint32_t count = 0;
  uint32_t run_begin = 0;
  for (const wire::MachineRun& run : runs_) {
    const uint32_t run_end = std::min(run.entry_end(), node_count_);  // without the root
    if (run.machine_index() == machine_index) {
      count += ignored_nodes.empty() ? run_end - run_begin
                                     : (IndexSet({run_begin, run_end}) - ignored_nodes).size();
    }
    run_begin = run_end;
  }
  return count;
}

}  // namespace banyan
