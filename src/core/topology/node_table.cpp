#include "core/topology/node_table.hpp"

#include <algorithm>
#include <stdexcept>

#include "core/topology/incarnation.hpp"
#include "wire/struct_span.hpp"

namespace banyan {
namespace {

constexpr uint32_t kOmittedMachineIndex = UINT32_MAX;

bool is_same_machine(const NodeEntry& left, const NodeEntry& right) {
  return left.machine_index == right.machine_index &&
         are_addresses_equal(left.endpoint.addresses, right.endpoint.addresses);
}

// `previous_entry` is the last one of `columns`, or null to begin a run.
void append_entry(wire::NodeColumnsT& columns, const NodeEntry& entry,
                  const NodeEntry* previous_entry) {
  const uint64_t prefix = get_incarnation_prefix(entry.incarnation);
  if (previous_entry == nullptr ||
      prefix != get_incarnation_prefix(previous_entry->incarnation) + 1) {
    columns.prefix_runs.emplace_back(prefix, columns.ports.size());
  }
  columns.incarnation_suffixes.push_back(static_cast<uint16_t>(entry.incarnation));
  columns.ports.push_back(entry.endpoint.port);
  if (previous_entry != nullptr && is_same_machine(*previous_entry, entry)) {
    columns.runs.pop_back();
  } else {
    std::ranges::copy(entry.endpoint.addresses, std::back_inserter(columns.addresses));
  }
  columns.runs.emplace_back(columns.ports.size(), columns.addresses.size(), entry.machine_index);
}

Frame encode_columns(wire::NodeColumnsT columns, std::span<const NodeEntry> nodes,
                     const NodeEntry& root) {
  const NodeEntry* previous_entry = nullptr;
  for (const NodeEntry& entry : nodes) {
    append_entry(columns, entry, std::exchange(previous_entry, &entry));
  }
  append_entry(columns, root, previous_entry);
  return make_frame(columns);
}

}  // namespace

bool are_addresses_equal(std::span<const wire::IpAddress> left,
                         std::span<const wire::IpAddress> right) {
  return std::ranges::equal(left, right, [](const auto& first, const auto& second) {
    return first.high() == second.high() && first.low() == second.low();
  });
}

NodeTable::NodeTable(uint32_t radix, const NodeEntry& root, const std::vector<NodeEntry>& nodes,
                     bool is_resident)
    : NodeTable(encode_columns({.radix = radix, .is_resident = is_resident}, nodes, root)) {}

NodeTable::NodeTable(Frame frame)
    : frame_(std::move(frame)),
      columns_(flatbuffers::GetRoot<wire::NodeColumns>(frame_.header.data())),
      runs_(reinterpret_cast<const wire::MachineRun*>(columns_->runs()->Data()),
            columns_->runs()->size()),
      root_entry_index_(columns_->ports()->size() - 1),
      node_count_(root_entry_index_) {
  if (columns_->gaps() == nullptr || columns_->gaps()->size() == 0) return;
  gaps_ = as_span(*columns_->gaps());
  node_count_ += gaps_.back().node() - gaps_.back().entry_index();
}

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

NodeTable NodeTable::append_nodes(std::span<const NodeEntry> nodes,
                                  const IndexSet& omitted_nodes) const {
  const auto added_count = static_cast<uint32_t>(nodes.size());
  const IndexSet kept_nodes = (IndexSet({0, node_count_}) - get_omitted_nodes() - omitted_nodes) |
                              IndexSet({node_count_, node_count_ + added_count});
  wire::NodeColumnsT columns{.radix = get_radix(),
                             .is_resident = is_resident(),
                             .added_node_count = columns_->added_node_count() + added_count};
  std::vector<NodeEntry> entries;
  entries.reserve(kept_nodes.size());
  for (const IndexRange range : kept_nodes.get_ranges()) {
    if (range.first != 0) columns.gaps.emplace_back(entries.size(), range.first);
    for (NodeIndex node = range.first; node < range.end; ++node) {
      entries.push_back(node < node_count_ ? get_entry(node) : nodes[node - node_count_]);
    }
  }
  NodeTable table(
      encode_columns(std::move(columns), entries, NodeTable(frame_).get_entry(kRootNode)));
  table.replaced_root_ = replaced_root_;
  return table;
}

IndexSet NodeTable::get_omitted_nodes() const {
  IndexSet nodes;
  uint32_t omitted_count = 0;
  for (const wire::NodeGap& gap : gaps_) {
    nodes.insert({gap.entry_index() + omitted_count, gap.node()});
    omitted_count = gap.node() - gap.entry_index();
  }
  return nodes;
}

NodeEntry NodeTable::get_entry(NodeIndex node) const {
  if (node == kRootNode && replaced_root_) return *replaced_root_;
  const std::optional<uint32_t> found_index = find_entry_index(node);
  if (!found_index) return {.machine_index = kOmittedMachineIndex};
  const uint32_t entry_index = *found_index;
  const size_t run_index = find_run_index(entry_index);
  NodeEntry entry{.incarnation = get_incarnation(entry_index),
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
  const std::optional<uint32_t> entry_index = find_entry_index(node);
  return entry_index ? runs_[find_run_index(*entry_index)].machine_index() : kOmittedMachineIndex;
}

std::optional<NodeIndex> NodeTable::find_node(uint64_t incarnation) const {
  for (const wire::PrefixRun& run : as_span(*columns_->prefix_runs())) {
    // The subtraction wraps around as the prefixes do.
    const uint64_t offset =
        get_incarnation_prefix(incarnation - make_incarnation(run.first_prefix(), 0));
    if (offset >= root_entry_index_ - run.first_entry_index()) continue;
    const auto index = static_cast<uint32_t>(run.first_entry_index() + offset);
    if (get_incarnation(index) != incarnation) continue;
    const auto gap = std::ranges::upper_bound(gaps_, index, {}, &wire::NodeGap::entry_index);
    return gap == gaps_.begin() ? index : index + gap[-1].node() - gap[-1].entry_index();
  }
  return std::nullopt;
}

uint64_t NodeTable::get_incarnation(uint32_t entry_index) const {
  const auto runs = as_span(*columns_->prefix_runs());
  const wire::PrefixRun& run =
      std::ranges::upper_bound(runs, entry_index, {}, &wire::PrefixRun::first_entry_index)[-1];
  return make_incarnation(run.first_prefix() + (entry_index - run.first_entry_index()),
                          columns_->incarnation_suffixes()->Get(entry_index));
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
  if (!is_aligned(columns_->prefix_runs()) || !is_aligned(columns_->addresses())) return false;
  const uint32_t entry_count = columns_->ports()->size();
  const auto prefix_runs = as_span(*columns_->prefix_runs());
  if (prefix_runs.empty() || prefix_runs.front().first_entry_index() != 0 ||
      prefix_runs.back().first_entry_index() >= entry_count ||
      !std::ranges::is_sorted(prefix_runs, {}, &wire::PrefixRun::first_entry_index)) {
    return false;
  }
  wire::NodeGap previous_gap;
  for (const wire::NodeGap& gap : gaps_) {
    if (gap.entry_index() < previous_gap.entry_index() || gap.entry_index() >= root_entry_index_ ||
        gap.node() >= kNodeIndexLimit ||
        gap.node() <= previous_gap.node() + gap.entry_index() - previous_gap.entry_index()) {
      return false;
    }
    previous_gap = gap;
  }
  return get_radix() >= 2 && entry_count != 0 &&
         columns_->added_node_count() < std::max(node_count_, 1U) &&
         columns_->incarnation_suffixes()->size() == entry_count && !runs_.empty() &&
         runs_.back().entry_end() == entry_count &&
         runs_.back().address_end() == columns_->addresses()->size() &&
         std::ranges::adjacent_find(runs_, is_decreasing) == runs_.end();
}

uint32_t NodeTable::count_entries_below(NodeIndex node) const {
  const auto gap = std::ranges::upper_bound(gaps_, node, {}, &wire::NodeGap::node);
  const uint32_t omitted_count = gap == gaps_.begin() ? 0 : gap[-1].node() - gap[-1].entry_index();
  return std::min(node - omitted_count,
                  gap == gaps_.end() ? root_entry_index_ : gap->entry_index());
}

std::optional<uint32_t> NodeTable::find_entry_index(NodeIndex node) const {
  if (node == kRootNode) return root_entry_index_;
  if (node >= node_count_) throw std::out_of_range("node index is past the end of the node table");
  if (gaps_.empty()) return node;
  const uint32_t entry_index = count_entries_below(node);
  return count_entries_below(node + 1) > entry_index ? std::optional(entry_index) : std::nullopt;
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
  IndexSet ignored_entries;
  for (const IndexRange range : ignored_nodes.get_ranges()) {
    ignored_entries.insert({count_entries_below(range.first), count_entries_below(range.end)});
  }
  uint32_t count = 0;
  uint32_t run_begin = 0;
  for (const wire::MachineRun& run : runs_) {
    const uint32_t run_end = std::min(run.entry_end(), root_entry_index_);  // without the root
    if (run.machine_index() == machine_index) {
      count += ignored_entries.empty() ? run_end - run_begin
                                       : (IndexSet({run_begin, run_end}) - ignored_entries).size();
    }
    run_begin = run_end;
  }
  return count;
}

}  // namespace banyan
