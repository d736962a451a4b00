#pragma once

#include "core/base/index_set.hpp"

namespace banyan::messaging {

// Erases `ranks` from an ordered set or map of ranks, in time that follows the smaller of the two.
// `on_erasing` gets each element first.
template <typename Container, typename Handler>
void erase_ranks(Container& container, const IndexSet& ranks, const Handler& on_erasing) {
  for (auto element = container.begin(); element != container.end();) {
    uint32_t rank = 0;
    if constexpr (requires { element->first; }) {
      rank = element->first;
    } else {
      rank = *element;
    }
    const auto next_rank = ranks.find_next(rank);
    if (!next_rank) return;
    if (*next_rank == rank) {
      on_erasing(*element);
      element = container.erase(element);
    } else {
      element = container.lower_bound(*next_rank);
    }
  }
}

template <typename Container>
void erase_ranks(Container& container, const IndexSet& ranks) {
  erase_ranks(container, ranks, [](const auto&) {});
}

}  // namespace banyan::messaging
