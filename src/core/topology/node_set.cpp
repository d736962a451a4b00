#include "core/topology/node_set.hpp"

#include <algorithm>
#include <bit>
#include <climits>

#include "wire/struct_span.hpp"

namespace banyan {
namespace {

IndexSet decode_fields(std::span<const wire::IndexRange> ranges, uint32_t first,
                       std::span<const uint8_t> bitmap, IndexRange bounds) {
  const auto get_end = [](const wire::IndexRange& range) { return range.first() + range.count(); };
  IndexSet nodes;
  for (auto range = std::ranges::upper_bound(ranges, bounds.first, {}, get_end);
       range != ranges.end() && range->first() < bounds.end; ++range) {
    nodes.insert({std::max(range->first(), bounds.first), std::min(get_end(*range), bounds.end)});
  }
  std::vector<IndexRange> bitmap_ranges;
  const uint64_t end = std::min<uint64_t>(bounds.end, first + bitmap.size() * CHAR_BIT);
  for (uint32_t node = std::max(first, bounds.first); node < end;) {
    const uint32_t bit_index = (node - first) % CHAR_BIT;
    const auto bits = static_cast<uint8_t>(bitmap[(node - first) / CHAR_BIT] >> bit_index);
    const uint32_t set_count = std::min<uint64_t>(std::countr_one(bits), end - node);
    if (set_count > 0) bitmap_ranges.push_back({node, node + set_count});
    node += set_count + std::min<uint32_t>(std::countr_zero(bits), CHAR_BIT - bit_index);
  }
  if (!bitmap_ranges.empty()) nodes |= IndexSet::from_ranges(std::move(bitmap_ranges));
  return nodes;
}

}  // namespace

std::unique_ptr<wire::NodeSetT> encode_node_set(const IndexSet& nodes) {
  if (nodes.empty()) return nullptr;
  const std::vector<IndexRange>& ranges = nodes.get_ranges();
  auto message = std::make_unique<wire::NodeSetT>();
  const size_t bitmap_size = (ranges.back().end - ranges.front().first - 1) / CHAR_BIT + 1;
  if (ranges.size() == 1 || ranges.size() * sizeof(wire::IndexRange) <= bitmap_size) {
    message->ranges = nodes.to_wire();
    return message;
  }
  message->first = ranges.front().first;
  message->bitmap.resize(bitmap_size);
  for (const NodeIndex node : nodes.to_vector()) {
    const uint32_t index = node - message->first;
    message->bitmap[index / CHAR_BIT] |= 1U << index % CHAR_BIT;
  }
  return message;
}

IndexSet decode_node_set(const wire::NodeSet* message, IndexRange bounds) {
  if (message == nullptr) return {};
  return decode_fields(message->ranges() == nullptr ? std::span<const wire::IndexRange>()
                                                    : as_span(*message->ranges()),
                       message->first(), flatbuffers::make_span(message->bitmap()), bounds);
}

IndexSet decode_node_set(const std::unique_ptr<wire::NodeSetT>& message, IndexRange bounds) {
  return message ? decode_fields(message->ranges, message->first, message->bitmap, bounds)
                 : IndexSet();
}

}  // namespace banyan
