// A list with one set of CPU or GPU numbers per rank, and its form on the wire.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "core/base/index_set.hpp"
#include "wire/job_spec_generated.h"

namespace banyan {

inline std::vector<IndexSet> unpack_listed_indexes(std::span<const wire::ListedCpus> ranges) {
  std::vector<IndexSet> entries;
  for (const wire::ListedCpus& range : ranges) {
    entries.resize(std::max<size_t>(entries.size(), range.entry_index() + 1));
    entries[range.entry_index()].insert({range.first(), range.first() + range.count()});
  }
  return entries;
}

// No entry may be empty.
inline std::vector<wire::ListedCpus> pack_listed_indexes(std::span<const IndexSet> entries) {
  std::vector<wire::ListedCpus> ranges;
  for (uint32_t index = 0; index < entries.size(); ++index) {
    for (const IndexRange range : entries[index].get_ranges()) {
      ranges.emplace_back(index, range.first, range.size());
    }
  }
  return ranges;
}

}  // namespace banyan
