#include "core/stream/demand_estimator.hpp"

namespace banyan {

DemandEstimator::DemandEstimator(ControlTree& tree, JobTable& job_table) : tree_(tree) {
  job_table.add_observer(*this);
  tree.reporter.get_dispatcher().add_handler<wire::DemandSampleT>(
      [this](NodeIndex, const wire::DemandSampleT& sample) { handle_sample(sample); });
}

// The estimate follows as soon as the remaining samples cannot change needs_table.
void DemandEstimator::handle_sample(const wire::DemandSampleT& sample) {
  const auto job_tallies = tallies_.find(sample.id.job_id());
  if (job_tallies == tallies_.end()) return;
  Tally& tally = job_tallies->second[decode_fence_id(sample.id)];
  if (tally.has_estimate) return;
  const IndexSet nodes = IndexSet::from_wire(sample.nodes) &
                         IndexSet({0, tree_.mesh.get_node_table().get_node_count()});
  const uint32_t sample_count = get_sample_count(nodes.size());
  if (sample.level == wire::DemandLevel::Busy) {
    if (has_reader_quorum(++tally.busy_count, sample_count) &&
        !std::exchange(tally.has_probe, true)) {
      tree_.announcer.announce_frame(nodes, make_frame(wire::DemandProbeT{.id = sample.id}),
                                     Durability::kTransient);
    }
    return;
  }
  wire::ReaderDemand& demand = tally.max_light_demand;
  if (sample.level == wire::DemandLevel::Heavy) {
    ++tally.heavy_count;
  } else {
    ++tally.light_count;
    demand = {std::max(demand.miss_count(), sample.demand.miss_count()),
              std::max(demand.read_ahead_bytes(), sample.demand.read_ahead_bytes())};
  }
  const bool needs_table = has_reader_quorum(tally.heavy_count, sample_count);
  if (!needs_table && has_reader_quorum(sample_count - tally.light_count, sample_count)) return;
  tally.has_estimate = true;
  const wire::DemandEstimateT estimate{
      .id = sample.id, .demand = demand, .needs_table = needs_table};
  tree_.announcer.announce_frame(nodes, make_frame(estimate), Durability::kTransient);
}

}  // namespace banyan
