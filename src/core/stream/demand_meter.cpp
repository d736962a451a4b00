#include "core/stream/demand_meter.hpp"

#include "core/stream/stream_plan.hpp"

namespace banyan {
namespace {

// A sample may be this factor below other readers of the same program.
constexpr uint64_t kExpectedDemandFactor = 2;

uint64_t subtract_saturated(uint64_t left, uint64_t right) { return left - std::min(left, right); }

}  // namespace

wire::ReaderDemand DemandMeter::record_miss(Rank reader, Rank rank, size_t read_ahead_bytes) {
  wire::ReaderDemand& demand = demands_[reader];
  demand = {demand.miss_count() + 1, demand.read_ahead_bytes() + read_ahead_bytes};
  ++miss_count_;
  if (std::exchange(recent_ranks_[rank % recent_ranks_.size()], rank) == rank) ++shared_miss_count_;
  round_count_ = std::max(round_count_, demand.miss_count());
  read_ahead_bytes_ += read_ahead_bytes;
  return demand;
}

// Readers that miss the same ranks share the fetches.
MissCost DemandMeter::compute_cost(uint64_t miss_count, uint64_t round_count,
                                   size_t read_ahead_bytes) const {
  const size_t work_bytes = (miss_count * miss_bytes_ + read_ahead_bytes) / (miss_count_ + 1) *
                            (miss_count_ + 1 - shared_miss_count_);
  return {work_bytes, round_count * kRoundTripBytes};
}

MissCost DemandMeter::project_cost(const wire::ReaderDemand& demand, uint32_t reader_count) const {
  return compute_cost(reader_count * demand.miss_count(), demand.miss_count(),
                      reader_count * demand.read_ahead_bytes());
}

MissCost DemandMeter::project_cost(const std::vector<Rank>& readers, uint32_t reader_count) const {
  MissCost cost = project_cost(get_mean_demand(readers), reader_count);
  for (const Rank reader : readers) {
    cost.round_bytes =
        std::max(cost.round_bytes, demands_.at(reader).miss_count() * kRoundTripBytes);
  }
  return cost;
}

wire::ReaderDemand DemandMeter::get_mean_demand(const std::vector<Rank>& readers) const {
  uint64_t miss_count = 0;
  uint64_t read_ahead_bytes = 0;
  for (const Rank reader : readers) {
    miss_count += demands_.at(reader).miss_count();
    read_ahead_bytes += demands_.at(reader).read_ahead_bytes();
  }
  const size_t count = std::max<size_t>(readers.size(), 1);
  return {miss_count / count, read_ahead_bytes / count};
}

MissCost DemandMeter::get_unexpected_cost() const {
  const uint64_t miss_count =
      std::max(kFreeMissCount, kExpectedDemandFactor * expected_demand_.miss_count());
  const size_t read_ahead_bytes = kExpectedDemandFactor * expected_demand_.read_ahead_bytes();
  return compute_cost(subtract_saturated(miss_count_, reader_count_ * miss_count),
                      subtract_saturated(round_count_, miss_count),
                      subtract_saturated(read_ahead_bytes_, reader_count_ * read_ahead_bytes));
}

}  // namespace banyan
