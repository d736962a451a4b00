#include "simulation/admission/bulk_simulation.hpp"

#include "simulation/admission/processes.hpp"
#include "simulation/admission/resident_simulation.hpp"

namespace banyan::simulation::admission {
namespace {

constexpr uint32_t kNodeCount = 8;
// Of the segments that await a commit, which a death's announcement may have to follow.
constexpr size_t kMaxUncommittedBytes = size_t{2} << 20;
// Much shorter than the time until a silent node is declared dead.
constexpr Duration kSingleJobTimeout = 300ms;
constexpr Duration kDeathTimeout = 10s;
constexpr Duration kBulkTimeout = 30s;
constexpr int kAbortStatus = 143;

// The submitter of jobs that never start.
struct Ensemble {
  Ensemble(test::SimulatedProcess& process, const NodeTable& table, std::vector<JobId> ids)
      : job_ids(std::move(ids)),
        connection(process, process.get_transport(test::SimulatedService::kClient),
                   table.get_entry(kRootNode), {table.get_entry(0)}),
        submitter(process, connection,
                  {.submission_id = job_ids.front(),
                   .job_count = static_cast<uint32_t>(job_ids.size()),
                   .launch_timeout_ms = 60'000},
                  {.on_frame = [this](const Frame& frame) { handle_frame(frame); },
                   .on_committed = [this] { is_committed = true; }}) {}

  void handle_frame(const Frame& frame) {
    const auto result = unpack_header<wire::JobFinishedT>(frame);
    if (result &&
        (result->exit_status != kAbortStatus || !finished_jobs.insert(result->job_id).second)) {
      report_violation("bulk: job {:x} has an unexpected result: {}", result->job_id,
                       result->reason);
    }
  }

  void abort_jobs() {
    for (const JobId job_id : job_ids) {
      submitter.send_request(make_frame(
          wire::AbortJobT{.job_id = job_id, .exit_status = kAbortStatus, .reason = "aborted"}));
    }
  }

  bool is_finished() const { return finished_jobs.size() == job_ids.size(); }

  std::vector<JobId> job_ids;
  RootConnection connection;
  Submitter submitter;
  bool is_committed = false;
  std::set<JobId> finished_jobs;
};

class BulkSimulation final : public Observer {
 public:
  explicit BulkSimulation(Context& context) : context_(context) {
    std::vector<NodeEntry> entries;
    for (NodeIndex node = 0; node < kNodeCount; ++node) {
      daemons_.emplace_back(context, hosts_, context.network.add_process(), node);
      entries.push_back(daemons_.back().get_process().get_node_entry());
    }
    table_ =
        std::make_shared<NodeTable>(context.scenario.radix, root_.get_process().get_node_entry(),
                                    entries, /*is_resident=*/true);
    checker_.slot_count = 1;
    for (Daemon& daemon : daemons_) {
      daemon.join_tree(checker_, table_, SIZE_MAX, [](const auto&, const auto&) {});
    }
    root_.join_tree(checker_, table_, SIZE_MAX, std::nullopt);
    root_.get_queue().set_nodes_drained(IndexSet({0, kNodeCount}), /*is_drained=*/true);
  }

  void run_to_end() {
    const bool has_large_specs = context_.scenario.seed / 2 % 2 == 1;
    const uint32_t member_count = has_large_specs ? 400 : 4000;
    const size_t variable_bytes = has_large_specs ? 20'000 : 1;
    context_.network.run_for(kResidentStartDelay);

    silence_node(kNodeCount - 1);
    Ensemble& ensemble = submit_jobs(member_count, variable_bytes);
    run_for(500ms);
    check_single_job();
    Ensemble& interrupted = submit_jobs(member_count, variable_bytes);
    run_for(100ms);
    interrupted.abort_jobs();
    run_until("the abort of an incomplete submission's first job", kSingleJobTimeout,
              [&] { return interrupted.finished_jobs.contains(interrupted.job_ids.front()); });
    run_until("the submission", kBulkTimeout,
              [&] { return ensemble.is_committed && interrupted.is_finished(); });

    silence_node(kNodeCount - 2);
    ensemble.abort_jobs();
    run_for(500ms);
    check_single_job();
    run_until("the abort", kBulkTimeout,
              [&] { return ensemble.is_finished() && root_.get_queue().is_idle(); });
  }

 private:
  void silence_node(NodeIndex node) {
    daemons_[node].exit_process("a fault", /*is_silent=*/true);
    silent_nodes_.insert(node);
    death_deadline_ = context_.get_time() + kDeathTimeout;
  }

  // Each job has a variable of its own, with a value of variable_bytes.
  Ensemble& submit_jobs(uint32_t job_count, size_t variable_bytes) {
    std::vector<JobId> job_ids(job_count);
    for (JobId& job_id : job_ids) {
      job_id = ++job_count_ * Checker::kJobIdStep;
      checker_.add_job({.id = job_id});
    }
    Ensemble& ensemble = ensembles_.emplace_back(context_.network.add_process(), *table_, job_ids);
    for (const JobId job_id : job_ids) {
      wire::JobSpecT spec;
      spec.job_id = job_id;
      spec.map = {{0, 1, 1}};
      spec.environment = {fmt::format("JOB{}={}", job_id, std::string(variable_bytes, 'x'))};
      ensemble.submitter.send_request(make_frame(spec));
    }
    return ensemble;
  }

  void check_single_job() {
    Ensemble& single = submit_jobs(/*job_count=*/1, /*variable_bytes=*/1);
    run_until("a single job's submission", kSingleJobTimeout, [&] { return single.is_committed; });
    single.abort_jobs();
    run_until("a single job's abort", kSingleJobTimeout, [&] { return single.is_finished(); });
  }

  void run_until(std::string_view action, Duration timeout, const std::function<bool()>& is_done) {
    const TimePoint deadline = context_.get_time() + timeout;
    while (!is_done()) {
      if (context_.get_time() > deadline) {
        report_violation("bulk: {} takes over {} s", action, to_seconds(timeout));
      }
      run_for(10ms);
    }
  }

  void run_for(Duration duration) {
    context_.network.run_for(duration);
    const SegmentLog& log = root_.get_control_tree().records.get_log();
    size_t uncommitted_bytes = 0;
    for (uint64_t index = log.get_committed_index() + 1; log.find_segment(index) != nullptr;
         ++index) {
      uncommitted_bytes += log.find_segment(index)->header.content_size;
    }
    if (uncommitted_bytes > kMaxUncommittedBytes) {
      report_violation("bulk: {} bytes of the log await a commit", uncommitted_bytes);
    }
    if (context_.get_time() > death_deadline_ &&
        !context_.truth.newest_view.dead_nodes.contains(silent_nodes_)) {
      report_violation("bulk: a silent node is live after {} s", to_seconds(kDeathTimeout));
    }
  }

  Context& context_;
  Checker checker_{context_};
  test::SimulatedHosts hosts_{context_.network};
  std::shared_ptr<const NodeTable> table_;
  std::deque<Daemon> daemons_;
  ResidentRoot root_{context_, hosts_, context_.network.add_process(), kRootNode};
  std::deque<Ensemble> ensembles_;
  JobId job_count_ = 0;
  IndexSet silent_nodes_;
  TimePoint death_deadline_;
};

}  // namespace

SimulationResult run_bulk_simulation(uint64_t seed, TraceLevel trace_level) {
  return run_resident_simulation<BulkSimulation>(seed, kNodeCount, trace_level, std::nullopt);
}

}  // namespace banyan::simulation::admission
