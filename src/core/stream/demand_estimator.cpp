#include "core/stream/demand_estimator.hpp"

namespace banyan {

DemandEstimator::DemandEstimator(ControlTree& tree, JobTable& job_table) : tree_(tree) {
  job_table.add_observer(*this);
  tree.reporter.get_dispatcher().add_handler<wire::DemandSampleT>(
      [this](NodeIndex, const wire::DemandSampleT& sample) { handle_sample(sample); });
}

// Half of the sampled nodes start a probe. Others may be held before they are busy, so the estimate
// needs only the busy ones: a third of them heavy, or too many light for that.
void DemandEstimator::handle_sample(const wire::DemandSampleT& sample) {
  const auto job_tallies = tallies_.find(sample.id.job_id());
  if (job_tallies == tallies_.end()) return;
  Tally& tally = job_tallies->second[decode_fence_id(sample.id)];
  const IndexSet nodes = IndexSet::from_wire(sample.nodes) &
                         IndexSet({0, tree_.mesh.get_node_table().get_node_count()});
  const uint32_t quorum = get_sample_count(nodes.size()) / 2;
  wire::ReaderDemand& demand = tally.max_light_demand;
  switch (sample.level) {
    case wire::DemandLevel::Busy:
      if (++tally.busy_count != quorum || tally.has_estimate) return;
      tree_.announcer.announce_frame(nodes, make_frame(wire::DemandProbeT{.id = sample.id}),
                                     Durability::kTransient);
      break;
    case wire::DemandLevel::Light:
      ++tally.light_count;
      demand = {std::max(demand.miss_count(), sample.demand.miss_count()),
                std::max(demand.read_ahead_bytes(), sample.demand.read_ahead_bytes())};
      break;
    case wire::DemandLevel::Heavy:
      ++tally.heavy_count;
      break;
    case wire::DemandLevel::Pulling:
      ++tally.pulling_count;
      break;
    case wire::DemandLevel::WithoutBackup:
      break;
  }
  const bool is_probing = tally.busy_count >= quorum && !tally.has_estimate;
  const bool needs_table = (is_probing && 3 * tally.heavy_count >= tally.busy_count) ||
                           tally.pulling_count >= quorum ||
                           sample.level == wire::DemandLevel::WithoutBackup;
  const bool is_light = is_probing && 3 * tally.light_count > 2 * tally.busy_count;
  if (tally.needs_table || (!needs_table && !is_light)) return;
  tally.has_estimate = true;
  tally.needs_table = needs_table;
  const wire::DemandEstimateT estimate{
      .id = sample.id, .demand = demand, .needs_table = needs_table};
  tree_.announcer.announce_frame(nodes, make_frame(estimate), Durability::kTransient);
}

}  // namespace banyan
