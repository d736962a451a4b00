// What each rank does in each round. It is drawn in advance, so every rank knows which messages and
// values to expect.
#pragma once

#include "simulation/scenario.hpp"

namespace banyan::simulation {

struct RankStep {
  Duration compute_time{};
  Duration fence_delay{};
  std::optional<ByteSpan> value;                 // to put under the round's key
  std::vector<std::pair<Rank, uint32_t>> sends;  // destination and size
  std::vector<Rank> receives;
};

struct Round {
  std::string key;
  std::vector<RankStep> steps;  // by rank
  std::vector<Rank> writers;
  std::vector<IndexSet> subsets;  // may overlap; their members fence over them in this order
};

struct Workload {
  explicit Workload(const Scenario& scenario);
  std::vector<Round> rounds;
};

}  // namespace banyan::simulation
