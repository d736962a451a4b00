#include "core/queue/state/node_pool.hpp"

#include "core/job/slot_allocation.hpp"
#include "wire/resident_generated.h"

namespace banyan {
namespace {

constexpr const char* kDrainedNodesKey = "drained";
// A node is drained when this many jobs in a row have failed on it and then succeeded elsewhere.
constexpr uint32_t kDrainFailureCount = 3;
// Short against the silence after which a node is a suspect.
constexpr std::chrono::milliseconds kSuspectsLifetime{20};

template <typename Value>
void erase_nodes(std::map<NodeIndex, Value>& entries, const IndexSet& nodes) {
  std::erase_if(entries, [&](const auto& entry) { return nodes.contains(entry.first); });
}

IndexSet take_highest_nodes(const IndexSet& nodes, uint32_t max_count) {
  IndexSet highest_nodes;
  for (auto range = nodes.get_ranges().rbegin();
       range != nodes.get_ranges().rend() && max_count > 0; ++range) {
    const uint32_t count = std::min(max_count, range->size());
    highest_nodes.insert({range->end - count, range->end});
    max_count -= count;
  }
  return highest_nodes;
}

}  // namespace

NodePool::NodePool(ControlTree& tree, DecisionLog& decision_log, const RankLimits& rank_limits,
                   std::vector<uint32_t> slot_counts)
    : tree_(tree),
      decision_log_(decision_log),
      rank_limits_(rank_limits),
      slot_counts_(std::move(slot_counts)),
      rank_counts_(slot_counts_.size()),
      job_counts_(slot_counts_.size()) {
  const Frame* record = tree.records.find_record(kDrainedNodesKey);
  if (const auto drained = record ? unpack_header<wire::DrainNodesT>(*record) : std::nullopt) {
    drained_nodes_ = IndexSet::from_wire(drained->nodes);
  }
}

NodePool::NodePool(ControlTree& tree, DecisionLog& decision_log, const RankLimits& rank_limits,
                   const JobMap& map)
    : tree_(tree), decision_log_(decision_log), rank_limits_(rank_limits) {
  add_slots(map);
  rank_counts_.resize(slot_counts_.size());
  job_counts_.resize(slot_counts_.size());
}

void NodePool::add_slots(const JobMap& map) { add_rank_counts(map, slot_counts_); }

void NodePool::update_nodes(ResidentNodes nodes) {
  slot_counts_ = std::move(nodes.slot_counts);
  std::ranges::replace(slot_counts_, 0U, kMaxRanksPerNode);
  rank_counts_.resize(slot_counts_.size());
  job_counts_.resize(slot_counts_.size());
  regular_node_count_ = nodes.regular_node_count;
  spare_node_count_ = nodes.spare_node_count;
}

IndexSet NodePool::get_live_nodes() const {
  const IndexSet nodes =
      IndexSet({0, static_cast<uint32_t>(job_counts_.size())}) - tree_.mesh.get_view().dead_nodes;
  return spare_node_count_ == 0 ? nodes : nodes - get_reserve_nodes();
}

IndexSet NodePool::get_reserve_nodes() const {
  const IndexSet nodes =
      IndexSet({0, static_cast<uint32_t>(job_counts_.size())}) - tree_.mesh.get_view().dead_nodes;
  const uint32_t count =
      std::min(spare_node_count_, nodes.size() - std::min(nodes.size(), regular_node_count_));
  const IndexSet candidates = take_highest_nodes(nodes, spare_node_count_);
  const IndexSet drained_nodes = take_highest_nodes(candidates & drained_nodes_, count);
  return drained_nodes |
         take_highest_nodes(candidates - drained_nodes_, count - drained_nodes.size());
}

IndexSet NodePool::find_job_nodes() const {
  IndexSet nodes;
  for (NodeIndex node = 0; node < job_counts_.size(); ++node) {
    if (job_counts_[node] != 0) nodes.insert(node);
  }
  return nodes;
}

uint32_t NodePool::get_max_slot_count(const IndexSet& nodes, uint64_t resource_class) const {
  uint32_t count = 0;
  for (const NodeIndex node : nodes.to_vector()) {
    count = std::max(count, get_slot_count(node, resource_class));
  }
  return count;
}

std::vector<uint32_t> NodePool::get_slot_counts(const IndexSet& nodes,
                                                uint64_t resource_class) const {
  std::vector<uint32_t> counts(slot_counts_.size());
  for (const NodeIndex node : nodes.to_vector()) {
    counts[node] = get_slot_count(node, resource_class);
  }
  return counts;
}

std::vector<uint32_t> NodePool::get_free_slot_counts(const IndexSet& nodes,
                                                     uint64_t resource_class) const {
  std::vector<uint32_t> counts(slot_counts_.size());
  for (const NodeIndex node : nodes.to_vector()) {
    counts[node] = get_free_slot_count(node, resource_class);
  }
  return counts;
}

bool NodePool::can_hold(const JobMap& shape, uint64_t resource_class, uint32_t run_size,
                        const IndexSet& nodes) const {
  // Each death asks this for every waiting job, so the usual case reads only the first few nodes.
  uint64_t max_rank_count = 0;  // an upper bound for one node
  for (const wire::MapBlock& block : shape.get_blocks()) max_rank_count += block.ranks_per_node();
  uint32_t missing_count = shape.get_all_nodes().size();
  for (const IndexRange range : nodes.get_ranges()) {
    for (NodeIndex node = range.first; node < range.end; ++node) {
      if (get_slot_count(node, resource_class) >= max_rank_count && --missing_count == 0) {
        return true;
      }
    }
  }
  return allocate_slots(shape, get_slot_counts(nodes, resource_class), run_size).has_value();
}

uint32_t NodePool::get_free_slot_count(NodeIndex node, uint64_t resource_class) const {
  const uint32_t count = slot_counts_[node] - std::min(slot_counts_[node], rank_counts_[node]);
  if (load_limits_.empty()) return count;  // no node has refused a run
  return std::min(
      {count, get_acceptable_rank_count(node), rank_limits_.get_free_count(resource_class, node)});
}

// Asking another thread would block this one for each job.
const IndexSet& NodePool::update_suspects(const std::function<IndexSet()>& get_suspects) {
  const TimePoint now = tree_.mesh.get_scheduler().get_time();
  if (now >= suspects_expiry_time_) {
    suspects_ = get_suspects();
    suspects_expiry_time_ = now + kSuspectsLifetime;
  }
  return suspects_;
}

std::optional<std::vector<wire::MapBlock>> NodePool::choose_nodes(
    const JobMap& shape, uint64_t resource_class, uint32_t run_size, const IndexSet& nodes,
    bool prefers_own_nodes, const std::function<IndexSet()>& get_suspects) {
  const IndexSet& suspects = update_suspects(get_suspects);
  const IndexSet own_nodes = prefers_own_nodes ? shape.get_all_nodes() : IndexSet();
  // In ascending order of nodes within each cost.
  const auto visit_nodes = [&](const auto& visit) {
    const auto visit_set = [&](const IndexSet& set, const auto& get_cost) {
      for (const IndexRange range : set.get_ranges()) {
        for (NodeIndex node = range.first; node < range.end; ++node) visit(node, get_cost(node));
      }
    };
    visit_set((nodes & own_nodes) - suspects, [](NodeIndex) { return 0U; });
    visit_set(nodes - own_nodes - suspects, [&](NodeIndex node) { return rank_counts_[node] + 1; });
    visit_set(nodes & suspects, [](NodeIndex) { return UINT32_MAX; });
  };

  // The same choice as below, in one pass and without a vector of all nodes.
  if (shape.get_all_nodes().size() == 1) {
    const uint32_t rank_count = shape.get_rank_count();
    uint64_t best_cost = UINT64_MAX;
    NodeIndex best_node = 0;
    visit_nodes([&](NodeIndex node, uint32_t cost) {
      if (cost >= best_cost || get_free_slot_count(node, resource_class) < rank_count) return;
      best_cost = cost;
      best_node = node;
    });
    if (best_cost == UINT64_MAX) return std::nullopt;
    return move_nodes(shape.get_blocks(), [&](NodeIndex) { return best_node; });
  }

  std::vector<uint32_t> free_counts(slot_counts_.size());
  std::map<uint32_t, std::vector<NodeIndex>> nodes_by_cost;
  visit_nodes([&](NodeIndex node, uint32_t cost) {
    free_counts[node] = get_free_slot_count(node, resource_class);
    if (free_counts[node] != 0) nodes_by_cost[cost].push_back(node);
  });
  if (allocate_slots(shape, free_counts)) {
    run_size = 0;  // the submitted order is possible
  } else if (!allocate_slots(shape, free_counts, run_size)) {
    return std::nullopt;
  }
  std::vector<uint32_t> usable_counts(slot_counts_.size());
  for (const auto& [cost, added_nodes] : nodes_by_cost) {
    for (const NodeIndex node : added_nodes) usable_counts[node] = free_counts[node];
    if (auto blocks = allocate_slots(shape, usable_counts, run_size)) return blocks;
  }
  return std::nullopt;
}

void NodePool::add_job(const JobMap& map) {
  add_rank_counts(map, rank_counts_);
  for (const NodeIndex node : map.get_all_nodes().to_vector()) ++job_counts_.at(node);
}

void NodePool::free_slots(const JobMap& map) {
  for (const wire::MapBlock& block : map.get_blocks()) {
    for (uint32_t offset = 0; offset < block.node_count(); ++offset) {
      rank_counts_[block.first_node() + offset] -= block.ranks_per_node();
    }
  }
}

void NodePool::remove_job(const JobMap& map) {
  for (const NodeIndex node : map.get_all_nodes().to_vector()) --job_counts_[node];
}

void NodePool::limit_load(const IndexSet& nodes, uint32_t max_load) {
  erase_nodes(load_limits_, tree_.mesh.get_view().dead_nodes);
  for (const NodeIndex node : nodes.to_vector()) {
    uint32_t& limit = load_limits_.try_emplace(node, max_load).first->second;
    limit = std::min(limit, max_load);
  }
}

uint32_t NodePool::get_acceptable_rank_count(NodeIndex node) const {
  const auto limit = load_limits_.find(node);
  if (limit == load_limits_.end() || job_counts_[node] == 0) return UINT32_MAX;
  return limit->second - std::min(limit->second, job_counts_[node] + 1 + rank_counts_[node]);
}

bool NodePool::is_within_load_limits(const JobMap& map, uint64_t resource_class) const {
  if (load_limits_.empty()) return true;
  return std::ranges::all_of(
      (map.get_all_nodes() & get_live_nodes()).to_vector(), [&](NodeIndex node) {
        const uint32_t rank_count = map.get_ranks(node).size();
        return rank_count <= get_acceptable_rank_count(node) &&
               (rank_count <= rank_limits_.get_free_count(resource_class, node) ||
                rank_count > rank_limits_.get_capacity(resource_class, node));
      });
}

void NodePool::set_drained(const IndexSet& nodes, bool is_drained, std::string_view cause) {
  const IndexSet changed_nodes =
      is_drained ? (nodes & (get_live_nodes() | get_reserve_nodes())) - drained_nodes_
                 : nodes & drained_nodes_;
  if (changed_nodes.empty()) return;
  drained_nodes_ = is_drained ? drained_nodes_ | changed_nodes : drained_nodes_ - changed_nodes;
  for (const NodeIndex node : changed_nodes.to_vector()) failures_.erase(node);
  tree_.records.set_record(kDrainedNodesKey,
                           make_frame(wire::DrainNodesT{.nodes = drained_nodes_.to_wire()}));
  decision_log_.log_event({.type = is_drained ? "node_drained" : "node_resumed",
                           .message = std::string(cause),
                           .nodes = changed_nodes});
}

void NodePool::record_failure(JobId job_id, const IndexSet& cause_nodes) {
  for (const NodeIndex node : cause_nodes.to_vector()) {
    failures_.try_emplace(node, FailureSeries{first_attempt_success_count_})
        .first->second.failed_jobs.insert(job_id);
  }
  erase_nodes(failures_, tree_.mesh.get_view().dead_nodes);
}

IndexSet NodePool::record_success(JobId job_id, const IndexSet& nodes,
                                  const IndexSet& earlier_cause_nodes) {
  erase_nodes(failures_, nodes);
  if (earlier_cause_nodes.empty()) ++first_attempt_success_count_;
  const IndexSet live_nodes = get_live_nodes();
  const uint32_t max_drained_count = std::max(live_nodes.size() / kNodesPerBadNode, 1U);
  IndexSet newly_drained_nodes;
  for (const NodeIndex node : ((earlier_cause_nodes & live_nodes) - drained_nodes_).to_vector()) {
    const auto series = failures_.find(node);
    // If no job succeeds at its first attempt, the fault is the program's.
    if (series == failures_.end() || !series->second.failed_jobs.contains(job_id) ||
        ++series->second.recovered_job_count < kDrainFailureCount ||
        series->second.first_attempt_success_count == first_attempt_success_count_ ||
        (drained_nodes_ & live_nodes).size() >= max_drained_count) {
      continue;
    }
    newly_drained_nodes.insert(node);
    set_drained(IndexSet::from_indexes({node}), true,
                fmt::format("{} jobs in a row failed there and then succeeded elsewhere",
                            series->second.recovered_job_count));
  }
  return newly_drained_nodes;
}

}  // namespace banyan
