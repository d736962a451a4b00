#include "core/children/child_admission.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <csignal>

#include "core/children/child_spec.hpp"
#include "core/job/result_message.hpp"
#include "core/join/host_index.hpp"

namespace banyan {
namespace {

// MPI_Comm_disconnect returns to a parent before its children have exited. So a request that needs
// the slots of earlier children waits this long for them. So does one for the slots of ranks that
// may have died: a survivor sees a peer's connection close before the root has the report.
constexpr std::chrono::seconds kRankExitTimeout{5};
// A rank's exit is reported without its job's end.
constexpr std::chrono::milliseconds kRetryInterval{50};

// An ancestor stays until its descendants have finished, and ends and failures pass recursively.
constexpr uint32_t kMaxDepth = 256;

uint32_t measure_depth(const JobTable& job_table, const Job& job) {
  uint32_t depth = 0;
  for (const Job* ancestor = &job; is_spawned(ancestor->spec); ++depth) {
    ancestor = job_table.find_job(ancestor->spec.child->parent_run_id);
  }
  return depth;
}

void add_ranks(const JobMap& map, const IndexSet& ranks, std::map<NodeIndex, uint32_t>& counts) {
  for (const IndexRange range : ranks.get_ranges()) {
    for (Rank rank = range.first; rank < range.end;) {
      const Rank end = std::min(map.find_run(rank).end, range.end);
      counts[map.get_node(rank)] += end - rank;
      rank = end;
    }
  }
}

uint32_t get_count(const std::map<NodeIndex, uint32_t>& counts, NodeIndex node) {
  const auto entry = counts.find(node);
  return entry == counts.end() ? 0 : entry->second;
}

uint32_t get_excess(uint32_t count, uint32_t limit) { return count - std::min(count, limit); }

std::string describe_shortage(std::span<const RankDemand> demands, std::span<const FreeSlots> slots,
                              const Job& parent, const wire::SpawnRequestT& request) {
  uint64_t rank_count = 0;
  std::optional<IndexSet> nodes = IndexSet();
  for (const RankDemand& demand : demands) {
    rank_count += demand.rank_count;
    nodes = nodes && demand.nodes ? std::optional(*nodes | *demand.nodes) : std::nullopt;
  }
  uint64_t free_count = 0;
  for (const FreeSlots& entry : slots) {
    if (!nodes || nodes->contains(entry.node)) free_count += entry.count;
  }
  std::string text = fmt::format("{} rank(s) do not fit in the {} free slot(s){}", rank_count,
                                 free_count, nodes ? " of the requested hosts" : "");
  IndexSet limited_nodes;
  for (const wire::NodeRankLimit& limit : request.rank_limits) limited_nodes.insert(limit.node());
  if (!limited_nodes.empty()) {
    text += fmt::format(", after {} node(s) were lost or lacked GPUs or open files",
                        limited_nodes.size());
  }
  return fmt::format("{}; the universe size is {} (--universe-size)", text,
                     get_universe_size(parent));
}

}  // namespace

ChildAdmission::ChildAdmission(ControlTree& tree, const JobTable& job_table, JobCoordinator& jobs,
                               Ports ports)
    : mesh_(tree.mesh),
      job_table_(job_table),
      jobs_(jobs),
      ports_(std::move(ports)),
      retry_timer_(tree.mesh.get_scheduler()) {
  tree.reporter.get_dispatcher().add_handler<wire::SpawnRequestT>(
      [this](NodeIndex origin, const wire::SpawnRequestT& request) {
        const TimePoint now = mesh_.get_scheduler().get_time();
        Request entry{origin, request, now + kRankExitTimeout};
        if (is_admitting_ && handle_request(entry)) return;
        requests_.push_back(std::move(entry));
        retry_timer_.start_unless_pending(kRetryInterval, [this] { handle_requests(); });
      });
}

void ChildAdmission::start_admission() {
  is_admitting_ = true;
  std::set<JobId> owner_ids;
  for (const auto& [job_id, job] : job_table_.get_jobs()) {
    if (is_spawned(job.spec)) owner_ids.insert(get_owner_id(job));
  }
  for (const JobId owner_id : owner_ids) update_slots(owner_id);
  handle_requests();
}

ChildAdmission::Usage ChildAdmission::measure_usage(JobId owner_id, const Owner& owner,
                                                    JobId requester_id) const {
  Usage usage;
  std::vector<JobId> job_ids = jobs_.get_child_jobs().list_spawned_jobs(owner_id);
  if (owner.held_map != nullptr) {
    add_ranks(*owner.held_map, owner.held_map->get_all_ranks(), usage.held_counts);
    job_ids.push_back(owner_id);
  }
  for (const JobId job_id : job_ids) {
    const JobMap& map = job_table_.find_job(job_id)->map;
    const IndexSet live_ranks =
        map.get_all_ranks() - jobs_.get_child_jobs().get_ended_ranks(job_id);
    add_ranks(map, live_ranks, usage.live_counts);
    add_ranks(map, map.get_all_ranks(), usage.total_counts);
    if (job_id != owner_id && job_id != requester_id) {
      add_ranks(map, live_ranks, usage.child_counts);
    }
  }
  return usage;
}

void ChildAdmission::update_slots(JobId owner_id) {
  if (job_table_.find_job(owner_id) == nullptr ||
      (!borrowed_counts_.contains(owner_id) &&
       jobs_.get_child_jobs().list_spawned_jobs(owner_id).empty())) {
    return;
  }
  const Owner owner = ports_.get_owner(owner_id);
  const Usage usage = measure_usage(owner_id, owner);
  const RankCounts previous_counts = std::exchange(borrowed_counts_[owner_id], {});
  for (const auto& [node, count] : previous_counts) owner.pool.return_slots(node, count);
  RankCounts& counts = borrowed_counts_[owner_id];
  for (const auto& [node, total_count] : usage.total_counts) {
    const uint32_t held_count = get_count(usage.held_counts, node);
    const uint32_t count = std::clamp(get_count(previous_counts, node),
                                      get_excess(get_count(usage.live_counts, node), held_count),
                                      get_excess(total_count, held_count));
    if (count == 0) continue;
    counts.emplace(node, count);
    owner.pool.borrow_slots(node, count);
  }
  if (counts.empty()) borrowed_counts_.erase(owner_id);
}

void ChildAdmission::handle_finished_child(const wire::JobSpecT& spec,
                                           const wire::JobFinishedT& result) {
  const JobId owner_id = spec.child->owner_run_id;
  update_slots(owner_id);
  ports_.log_event(owner_id, "child_finished", JobMap::from_blocks(spec.map)->get_all_nodes(),
                   fmt::format("child job {}: {}", spec.child->index, describe_result(result)),
                   result.exit_status);
  // Precedes the admission of queued jobs.
  if (!requests_.empty()) retry_timer_.start({}, [this] { handle_requests(); });
}

std::vector<FreeSlots> ChildAdmission::list_free_slots(JobId owner_id, const Owner& owner,
                                                       const Usage& usage,
                                                       const wire::SpawnRequestT& request) const {
  const auto borrowed = borrowed_counts_.find(owner_id);
  const IndexSet spare_nodes = owner.pool.get_reserve_nodes();
  const IndexSet silent_nodes = jobs_.get_silent_nodes();
  RankCounts limits;
  for (const wire::NodeRankLimit& limit : request.rank_limits) {
    limits[limit.node()] = limit.max_rank_count();
  }
  std::vector<FreeSlots> slots;
  const IndexSet nodes = (owner.pool.get_live_nodes() | spare_nodes) - owner.excluded_nodes;
  for (const NodeIndex node : nodes.to_vector()) {
    const uint32_t owned_count =
        get_count(usage.held_counts, node) +
        (borrowed == borrowed_counts_.end() ? 0 : get_count(borrowed->second, node));
    uint32_t limit = limits.contains(node) ? limits.at(node) : kMaxRanksPerNode;
    const auto add_slots = [&](SlotKind kind, uint32_t count) {
      count = std::min(count, limit);
      limit -= count;
      if (count == 0) return;
      slots.push_back({silent_nodes.contains(node) ? SlotKind::kSilentNode : kind, node, count,
                       owner.pool.get_rank_count(node)});
    };
    const uint32_t slot_count = owner.pool.get_child_slot_count(node);
    // On a new root, an owner may again hold slots that it has passed on, until its nodes vote.
    const uint32_t excess_count = get_excess(owner.pool.get_rank_count(node), slot_count);
    add_slots(SlotKind::kHeld,
              get_excess(owned_count, get_count(usage.live_counts, node) + excess_count));
    const bool is_drained = owner.pool.get_drained_nodes().contains(node);
    if (is_drained && owned_count == 0) continue;
    SlotKind kind = owned_count == 0 ? SlotKind::kOtherNode : SlotKind::kOwnNode;
    if (slot_count >= kMaxRanksPerNode) kind = SlotKind::kUnlimited;
    if (spare_nodes.contains(node)) kind = SlotKind::kSpareNode;
    if (is_drained) kind = SlotKind::kDrainedNode;
    add_slots(kind, get_excess(slot_count, owner.pool.get_rank_count(node)));
  }
  return slots;
}

std::vector<RankDemand> ChildAdmission::list_demands(const Job& parent,
                                                     const wire::SpawnRequestT& request) const {
  const auto resolve_host = [&](const std::string& host) {
    return is_loopback_host(host) ? parent.spec.launch_host : host;
  };
  std::optional<HostIndex> index;
  const auto find_nodes = [&](const std::string& host) {
    if (!index) {
      std::vector<std::string> hosts = jobs_.get_host_names(mesh_.get_all_nodes());
      std::ranges::transform(hosts, hosts.begin(), resolve_host);
      index.emplace(hosts);
    }
    IndexSet nodes = index->find_nodes(std::array{resolve_host(host)});
    if (nodes.empty()) {
      throw std::invalid_argument(fmt::format("the job has no node on the host '{:.256}'", host));
    }
    return nodes;
  };
  std::vector<RankDemand> demands;
  for (const auto& program : request.programs) {
    const std::vector<std::string>& hosts = program->hosts;
    // One demand per host, in the order of their first entries.
    std::map<std::string_view, size_t> indexes;
    std::vector<RankDemand> host_demands;
    for (size_t entry = 0; entry < hosts.size(); ++entry) {
      const auto [host, is_new] = indexes.try_emplace(hosts[entry], host_demands.size());
      if (is_new) host_demands.push_back({0, find_nodes(hosts[entry])});
      host_demands[host->second].rank_count +=
          (program->rank_count + hosts.size() - 1 - entry) / hosts.size();
    }
    if (host_demands.size() < hosts.size()) {
      std::ranges::move(host_demands, std::back_inserter(demands));
      continue;
    }
    RankDemand& demand = demands.emplace_back(RankDemand{program->rank_count});
    for (const RankDemand& host_demand : host_demands) {
      demand.nodes = demand.nodes.value_or(IndexSet()) | host_demand.nodes.value_or(IndexSet());
    }
  }
  return demands;
}

void ChildAdmission::handle_requests() {
  if (is_admitting_) {
    for (auto request = requests_.begin(); request != requests_.end();) {
      request = handle_request(*request) ? requests_.erase(request) : std::next(request);
    }
  }
  if (!requests_.empty()) retry_timer_.start(kRetryInterval, [this] { handle_requests(); });
}

bool ChildAdmission::handle_request(Request& request) {
  const wire::SpawnRequestT& message = request.message;
  if (!jobs_.get_child_jobs().is_request_open(request.origin, message)) return true;
  const Job& parent = *job_table_.find_job(message.job_id);
  std::optional<std::string> error = check_spawn_request(parent, message);
  if (measure_depth(job_table_, parent) == kMaxDepth) {
    error = fmt::format("child jobs are nested to the limit of {} levels", kMaxDepth);
  }
  if (!jobs_.get_child_jobs().can_have_children(parent.id)) error = "the job is being ended";
  std::vector<RankDemand> demands;
  try {
    if (!error) demands = list_demands(parent, message);
  } catch (const std::invalid_argument& exception) {
    error = exception.what();
  }
  if (error) {
    refuse_request(parent, request, *error);
    return true;
  }
  const JobId owner_id = get_owner_id(parent);
  const Owner owner = ports_.get_owner(owner_id);
  Usage usage = measure_usage(owner_id, owner, parent.id);
  const std::vector<FreeSlots> slots = list_free_slots(owner_id, owner, usage, message);
  if (auto blocks = place_child_ranks(demands, slots)) {
    // The child may be their replacement, and write the same files.
    if (jobs_.get_child_jobs().may_dead_ranks_run(owner_id)) return false;
    start_child(parent, owner, request, std::move(*blocks));
    return true;
  }
  // Stopped ranks cannot exit.
  if (owner.is_suspended) request.deadline = mesh_.get_scheduler().get_time() + kRankExitTimeout;
  if (mesh_.get_scheduler().get_time() < request.deadline) {
    for (const auto& [node, count] : usage.child_counts) usage.live_counts[node] -= count;
    if (continues_after_deaths(parent.spec)) usage.live_counts = {{request.origin, 1}};
    if (place_child_ranks(demands, list_free_slots(owner_id, owner, usage, message))) return false;
  }
  refuse_request(parent, request, describe_shortage(demands, slots, parent, message));
  return true;
}

void ChildAdmission::start_child(const Job& parent, const Owner& owner, const Request& request,
                                 std::vector<wire::MapBlock> blocks) {
  const JobId owner_id = get_owner_id(parent);
  wire::JobSpecT spec = make_child_spec(parent, request.origin, request.message);
  spec.map = std::move(blocks);
  spec.environment = ports_.get_environment(owner_id);
  if (const size_t size = get_encoded_size(make_frame(spec)); size > kMaxJobSpecSize) {
    refuse_request(
        parent, request,
        fmt::format("the programs, arguments and variables take {} bytes; the limit is {}", size,
                    kMaxJobSpecSize));
    return;
  }
  const JobId job_id =
      jobs_.get_child_jobs().submit_spawned_job(std::move(spec), owner.launch_timeout);
  update_slots(owner_id);
  const Job& child = *job_table_.find_job(job_id);
  const std::string parent_name =
      is_spawned(parent.spec) ? fmt::format(" of child job {}", parent.spec.child->index) : "";
  ports_.log_event(
      owner_id, "child_started", child.map.get_all_nodes(),
      fmt::format("child job {} with {} rank(s) of {:.256}, for rank {}{}", child.spec.child->index,
                  child.map.get_rank_count(), child.spec.programs.front()->arguments.front(),
                  request.message.rank, parent_name),
      std::nullopt);
  if (owner.is_suspended) jobs_.signal_job({.job_id = job_id, .signal_number = SIGSTOP});
}

void ChildAdmission::refuse_request(const Job& parent, const Request& request,
                                    const std::string& reason) {
  ports_.log_event(get_owner_id(parent), "child_refused", {},
                   fmt::format("rank {}: {}", request.message.rank, reason), std::nullopt);
  jobs_.get_child_jobs().refuse_spawn_request(request.origin, request.message, reason);
}

}  // namespace banyan
