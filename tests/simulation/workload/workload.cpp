#include "simulation/workload/workload.hpp"

#include "simulation/random.hpp"

namespace banyan::simulation {
namespace {

// Per round. All nodes share one address space, and each stores every value.
constexpr uint32_t kMaxWriterCount = 24;
constexpr uint32_t kMaxMessageCount = 500;

ByteSpan draw_value(Random& random, uint32_t size) {
  static const std::vector<uint8_t> random_bytes = [] {
    std::vector<uint8_t> bytes(size_t{2} << 20);
    std::ranges::generate(bytes, std::mt19937());
    return bytes;
  }();
  return ByteSpan(random_bytes).subspan(random.draw_integer(random_bytes.size() - size), size);
}

void add_puts(Round& round, Random& random, uint32_t max_value_size) {
  const uint32_t put_count = 1 + random.draw_integer(kMaxWriterCount);
  for (uint32_t index = 0; index < put_count; ++index) {
    const Rank rank = random.draw_integer(round.steps.size());
    if (round.steps[rank].value) continue;
    const uint32_t size = index == 0 ? max_value_size : random.draw_skewed_integer(max_value_size);
    round.steps[rank].value = draw_value(random, size);
    round.writers.push_back(rank);
  }
}

void add_unread_puts(Round& round, Random& random, uint32_t value_size) {
  round.writers.resize(1);  // which every rank reads
  for (RankStep& step : round.steps) {
    if (!step.value) step.value = draw_value(random, value_size);
  }
}

void add_messages(Round& round, Random& random, uint32_t max_message_size) {
  const auto rank_count = static_cast<uint32_t>(round.steps.size());
  const Rank busiest_source = random.draw_integer(rank_count);
  const uint32_t message_count = random.draw_integer(std::min(2 * rank_count, kMaxMessageCount));
  for (uint32_t index = 0; index < message_count; ++index) {
    const Rank source = (busiest_source + random.draw_skewed_integer(rank_count)) % rank_count;
    const Rank destination = random.draw_boolean(50) ? random.draw_skewed_integer(rank_count)
                                                     : random.draw_integer(rank_count);
    round.steps[source].sends.emplace_back(destination,
                                           random.draw_skewed_integer(max_message_size));
    round.steps[destination].receives.push_back(source);
  }
}

IndexSet draw_subset(Random& random, uint32_t rank_count) {
  IndexSet subset;
  for (uint32_t range_count = 1 + random.draw_integer(3); range_count > 0; --range_count) {
    const Rank first = random.draw_integer(rank_count);
    subset.insert(IndexRange{first, first + 1 + random.draw_skewed_integer(rank_count - first)});
  }
  return subset;
}

}  // namespace

Workload::Workload(const Scenario& scenario) : rounds(scenario.workload.round_count) {
  Random random(~scenario.seed);
  const WorkloadOptions& options = scenario.workload;
  const uint32_t rank_count = scenario.get_rank_count();
  for (size_t index = 0; Round & round : rounds) {
    round.key = "round-" + std::to_string(index++);
    round.steps.resize(rank_count);
    for (RankStep& step : round.steps) {
      step.compute_time = random.draw_duration(options.max_compute_time);
    }
    add_puts(round, random, options.max_value_size);
    if (options.has_only_puts) {
      add_unread_puts(round, random, options.max_value_size);
    } else {
      add_messages(round, random, options.max_message_size);
    }
    round.subsets.resize(random.draw_integer(options.max_subset_count + 1));
    for (IndexSet& subset : round.subsets) subset = draw_subset(random, rank_count);
  }
  rounds.back().steps[random.draw_integer(rank_count)].fence_delay = options.late_rank_delay;
}

}  // namespace banyan::simulation
