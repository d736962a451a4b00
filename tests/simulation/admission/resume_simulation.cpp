#include "simulation/admission/resume_simulation.hpp"

#include "simulation/admission/processes.hpp"
#include "simulation/admission/resident_simulation.hpp"
#include "simulation/admission/simulated_store.hpp"
#include "simulation/random.hpp"

namespace banyan::simulation::admission {
namespace {

constexpr Duration kTimeout = 400s;
constexpr std::array kTriggerNames{"JobSpec",    "JobPrepared", "StartJob",          "JobStarted",
                                   "EndJob",     "RanksExited", "JobDrained",        "RemoveJob",
                                   "LogSegment", "JobFinished", "RequestsCommitted", "RanksFailed"};

struct Submission {
  std::vector<JobScript> jobs;
  std::vector<JobId> dependency_ids;
  int32_t priority = 0;
  uint32_t node_count = 0;
  TimePoint submission_time;
  std::optional<TimePoint> confirmation_time;
  test::SimulatedProcess* process = nullptr;
  std::optional<RootConnection> connection;
  std::optional<Submitter> submitter;
};

// The Checker reports a job that runs twice at once, too often, or again under the same run id.
class Simulation final : public Observer {
 public:
  Simulation(Context& context, bool has_disk_faults)
      : context_(context), random_(context.scenario.seed), has_disk_faults_(has_disk_faults) {
    checker_.slot_count = 1;
    checker_.is_order_strict = false;
    checker_.is_log_blocked = true;  // so that results survive only through the store
    max_write_time_ = random_.draw_boolean(50) ? 2ms : 300ms;
    is_store_shared_ = !has_disk_faults || random_.draw_boolean(50);
    start_tree();
    remaining_submission_count_ = 3 + random_.draw_integer(10);
    remaining_fault_count_ = 1 + random_.draw_integer(6);
    schedule_task(kResidentStartDelay, [this] {
      add_submission();
      arm_fault();
    });
  }

  void run_to_end() {
    while (!is_complete()) {
      context_.network.run_for(100ms);
      if (is_stopping_ && std::ranges::none_of(list_processes(), is_alive)) resume_queue();
      if (context_.get_time() > context_.start_time + kTimeout) {
        report_violation("resume: jobs remain after {} s", to_seconds(kTimeout));
      }
    }
    for (const Submission& submission : submissions_) {
      for (const JobScript& job : submission.jobs) check_result(submission, job);
    }
  }

 private:
  static bool is_alive(TreeProcess* process) { return process->get_process().is_alive(); }
  Duration draw_duration(Duration maximum) { return context_.network.draw_duration(maximum); }
  void schedule_task(Duration delay, std::function<void()> task) {
    context_.get_scheduler().schedule_task(delay, std::move(task));
  }

  std::vector<TreeProcess*> list_processes() {
    std::vector<TreeProcess*> processes;
    processes.reserve(roots_.size() + daemons_.size());
    for (ResidentRoot& root : roots_) processes.push_back(&root);
    for (Daemon& daemon : daemons_) processes.push_back(&daemon);
    return processes;
  }

  ResidentRoot* find_root() {
    const auto root =
        std::ranges::find_if(roots_.rbegin(), roots_.rend(), &ResidentRoot::is_serving);
    return root == roots_.rend() ? nullptr : &*root;
  }

  // A failed write may be on the disk, as after an error of the sync or of close. One that is
  // refused is not, as with a replaced file. A stalled one can complete after a later writer's.
  QueueWriterSet::WriteFunction make_writer(test::SimulatedProcess& process, bool has_store) {
    return [this, &process, has_store, generation = generation_](QueueUpdate update,
                                                                 const auto& on_result) {
      const bool survives_crash = random_.draw_boolean(50);
      Duration duration = draw_duration(max_write_time_);
      if (has_disk_faults_ && remaining_fault_count_ != 0 && random_.draw_boolean(10)) {
        if (random_.draw_boolean(50)) {
          duration += draw_duration(12s);
        } else {
          outage_end_time_ = context_.get_time() + draw_duration(4s);
        }
      }
      const bool fails = !has_store || context_.get_time() < outage_end_time_;
      const bool is_applied = !fails || (has_store && random_.draw_boolean(30));
      schedule_task(duration, [=, this, &process, update = std::move(update)] {
        if (generation != generation_ || (!process.is_alive() && !survives_crash)) return;
        const bool is_written = is_applied && store_.write_update(generation, update) && !fails;
        on_result({.failure = is_written ? "" : "a disk fault"});
      });
    };
  }

  ResidentRoot& add_root(StoredQueue resumed_queue, bool has_store = true) {
    ResidentRoot& root =
        roots_.emplace_back(context_, hosts_, context_.network.add_process(), kRootNode);
    root.set_store({make_writer(root.get_process(), has_store),
                    std::bind_front(&Simulation::check_event, this), std::move(resumed_queue)});
    return root;
  }

  void start_store_process() {
    test::SimulatedProcess& process = context_.network.add_process();
    store_process_ = &process;
    process.schedule_task(kResidentStartDelay, [this, &process] {
      store_processes_.emplace_back(process, *table_, make_writer(process, /*has_store=*/true));
    });
  }

  void start_tree() {
    ++generation_;
    std::vector<NodeEntry> entries;
    const size_t first_index = daemons_.size();
    for (NodeIndex node = 0, count = 3 + random_.draw_integer(4); node < count; ++node) {
      daemons_.emplace_back(context_, hosts_, context_.network.add_process(), node);
      entries.push_back(daemons_.back().get_process().get_node_entry());
    }
    ResidentRoot& root = add_root(store_.read_queue());
    table_ =
        std::make_shared<NodeTable>(context_.scenario.radix, root.get_process().get_node_entry(),
                                    entries, /*is_resident=*/true);
    for (size_t index = first_index; index < daemons_.size(); ++index) {
      Daemon& daemon = daemons_[index];
      daemon.join_tree(
          checker_, table_, SIZE_MAX, [this, &daemon](const auto&, const auto& candidacy) {
            schedule_task(draw_duration(20ms),
                          [this, &daemon, candidacy] { start_successor(daemon, candidacy); });
          });
    }
    root.join_tree(checker_, table_, SIZE_MAX, std::nullopt);
    tree_start_time_ = context_.get_time();
    if (has_disk_faults_) start_store_process();
  }

  void start_successor(Daemon& host, const wire::CandidacyT& candidacy) {
    if (!is_alive(&host)) return;
    ResidentRoot& root = add_root({}, is_store_shared_);
    host.add_hosted_root(root);
    root.join_tree(checker_,
                   host.get_node_table().replace_root(root.get_process().get_node_entry()),
                   SIZE_MAX, candidacy);
  }

  void resume_queue() {
    is_stopping_ = false;
    for (TreeProcess* process : list_processes()) process->exit_process("a power loss", true);
    for (const Submission& submission : submissions_) submission.process->crash();
    if (store_process_ != nullptr) store_process_->crash();
    start_tree();
  }

  void add_submission() {
    if (remaining_submission_count_ == 0) return;
    --remaining_submission_count_;
    schedule_task(draw_duration(600ms), [this] { add_submission(); });
    Submission& submission = submissions_.emplace_back();
    submission.priority = static_cast<int32_t>(random_.draw_integer(3)) - 1;
    submission.node_count = 1 + random_.draw_integer(2);
    submission.submission_time = context_.get_time();
    for (const Submission& other : submissions_) {
      for (const JobScript& job : other.jobs) {
        if (other.confirmation_time && random_.draw_boolean(10)) {
          submission.dependency_ids.push_back(job.id);
        }
      }
    }
    const uint64_t submission_id = submissions_.size();
    const uint32_t max_retry_count = random_.draw_integer(4);
    const bool has_failures = random_.draw_boolean(20);
    for (uint32_t count = 1 + random_.draw_integer(4); count > 0; --count) {
      const JobScript& job = submission.jobs.emplace_back(
          JobScript{.id = (submissions_by_job_.size() + 1) * Checker::kJobIdStep,
                    .submission_id = submission_id,
                    .output_count = random_.draw_integer(20),
                    .output_interval = 1ms + draw_duration(60ms),
                    .max_retry_count = max_retry_count,
                    .is_detached = true,
                    .is_failing = has_failures});
      checker_.add_job(job);
      submissions_by_job_[job.id] = &submission;
    }
    submission.process = &context_.network.add_process();
    submission.process->schedule_task(
        {}, [this, &submission, submission_id] { submit_jobs(submission, submission_id); });
  }

  void submit_jobs(Submission& submission, uint64_t submission_id) {
    test::SimulatedProcess& process = *submission.process;
    submission.connection.emplace(process, process.get_transport(test::SimulatedService::kClient),
                                  table_->get_entry(kRootNode), list_nodes(*table_));
    const auto on_final_answer = [this, &submission](const wire::RequestsCommittedT& answer) {
      if (!answer.has_unstored_jobs) {
        submission.confirmation_time = context_.get_time();
      } else if (!has_disk_faults_) {
        report_violation("resume: a working disk has not stored jobs");
      }
      submission.process->crash();
    };
    Submitter& submitter = submission.submitter.emplace(
        process, *submission.connection,
        wire::SubmitOptionsT{.submission_id = submission_id,
                             .job_count = static_cast<uint32_t>(submission.jobs.size()),
                             .is_detached = true,
                             .launch_timeout_ms = 60'000,
                             .priority = submission.priority,
                             .dependency_ids = submission.dependency_ids},
        Submitter::Callbacks{.on_frame = [](const Frame&) {}, .on_final_answer = on_final_answer});
    for (const JobScript& job : submission.jobs) {
      wire::JobSpecT spec;
      spec.job_id = job.id;
      spec.map = {{0, submission.node_count, 1}};
      spec.environment = {"SHARED=1", fmt::format("JOB={}", job.id)};
      spec.failure_policy = wire::FailurePolicy::Abort;
      spec.max_retry_count = job.max_retry_count;
      submitter.send_request(make_frame(spec));
    }
  }

  void arm_fault() {
    if (remaining_fault_count_ == 0) return;
    trigger_name_ = kTriggerNames.at(random_.draw_integer(kTriggerNames.size()));
    skipped_frame_count_ = random_.draw_skewed_integer(20);
    fault_timer_.start(draw_duration(3s), [this] { inject_fault("time"); });
  }

  void on_frame_sent(std::string_view type_name) override {
    if (type_name != trigger_name_ || skipped_frame_count_-- != 0) return;
    fault_timer_.start(draw_duration(random_.draw_boolean(50) ? 10ms : 0ms),
                       [this, name = std::exchange(trigger_name_, {})] { inject_fault(name); });
  }

  void inject_fault(std::string_view trigger_name) {
    context_.result.fault_triggers.push_back(trigger_name);
    --remaining_fault_count_;
    last_fault_time_ = context_.get_time();
    ResidentRoot* root = find_root();
    // `banyan start` returns only once a successor could take over.
    const bool has_started = root != nullptr && context_.get_time() > tree_start_time_ + 500ms;
    const uint32_t kind = has_started ? random_.draw_integer(3) : 0;
    context_.trace_event(
        TraceLevel::kCluster, "FAULT {}",
        std::array{"power loss", "crash of the root", "stop --keep-queue"}.at(kind));
    if (kind == 0) {
      resume_queue();
    } else if (kind == 1) {
      root->exit_process("a fault");
    } else {
      is_stopping_ = true;
      root->stop_tree_keeping_queue();
    }
    trigger_name_ = {};
    arm_fault();
  }

  bool is_complete() {
    ResidentRoot* root = find_root();
    // A root that has crashed before the commit of a stop takes the request with it.
    if (is_stopping_ && root != nullptr && context_.get_time() > last_fault_time_ + 10s) {
      root->stop_tree_keeping_queue();
    }
    return remaining_fault_count_ == 0 && remaining_submission_count_ == 0 && !is_stopping_ &&
           root != nullptr && root->get_queue().is_idle() &&
           std::ranges::none_of(submissions_, [](const Submission& submission) {
             return submission.process->is_alive() &&
                    !(submission.submitter && submission.submitter->has_failed());
           });
  }

  void check_event(const Event& event) {
    if (event.type != "job_started" && event.type != "job_finished") return;
    if (!admitted_jobs_.insert(event.job_id).second || event.type != "job_started") return;
    const Submission& submission = *submissions_by_job_.at(event.job_id);
    for (const JobId job_id : submission.dependency_ids) {
      if (checker_.has_completed_run(job_id)) continue;
      report_violation("resume: job {:x} starts before job {:x} has succeeded", event.job_id,
                       job_id);
    }
    for (const auto& [job_id, other] : submissions_by_job_) {
      // A member that avoids a node lets others use it.
      if (admitted_jobs_.contains(job_id) || !other->confirmation_time ||
          !other->dependency_ids.empty() || other->jobs.front().is_failing) {
        continue;
      }
      const bool is_earlier = other == &submission
                                  ? job_id < event.job_id
                                  : other->confirmation_time < submission.submission_time;
      if (other->priority > submission.priority ||
          (other->priority == submission.priority && is_earlier)) {
        report_violation("resume: job {:x} starts before job {:x}", event.job_id, job_id);
      }
    }
  }

  const wire::JobFinishedT* find_result(JobId job_id) {
    const wire::JobEntryT* job = find_root()->get_queue().get_ledger().find_job(job_id);
    return job == nullptr ? nullptr : job->result.get();
  }

  void check_result(const Submission& submission, const JobScript& job) {
    const wire::JobFinishedT* result = find_result(job.id);
    if (result == nullptr) {
      if (submission.confirmation_time || checker_.has_run(job.id)) {
        report_violation("resume: job {:x} is lost", job.id);
      }
      return;
    }
    const bool has_failed_dependency = std::ranges::any_of(
        submission.dependency_ids, [this](JobId id) { return find_result(id)->exit_status != 0; });
    const bool is_interrupted = result->reason.find("the tree") != std::string::npos;
    bool is_correct =
        result->attempt_count == job.max_retry_count + 1 && (job.is_failing || is_interrupted);
    if (result->exit_status == 0) is_correct = checker_.has_completed_run(job.id);
    if (has_failed_dependency) is_correct = result->exit_status != 0 && !checker_.has_run(job.id);
    if (is_correct) return;
    report_violation("resume: job {:x} ends after {} attempt(s) with status {}: {}", job.id,
                     result->attempt_count, result->exit_status, result->reason);
  }

  Context& context_;
  Random random_;
  const bool has_disk_faults_;
  bool is_store_shared_ = true;               // with the hosts of later roots
  TimePoint outage_end_time_;                 // of the disk
  std::deque<StoreProcess> store_processes_;  // of all generations
  test::SimulatedProcess* store_process_ = nullptr;
  Checker checker_{context_};
  test::SimulatedHosts hosts_{context_.network};
  SimulatedStore store_;
  Duration max_write_time_{};
  uint32_t generation_ = 0;
  std::shared_ptr<const NodeTable> table_;
  std::deque<Daemon> daemons_;  // of all generations
  std::deque<ResidentRoot> roots_;
  TimePoint tree_start_time_;
  TimePoint last_fault_time_;
  bool is_stopping_ = false;
  std::deque<Submission> submissions_;
  std::map<JobId, const Submission*> submissions_by_job_;
  std::set<JobId> admitted_jobs_;
  uint32_t remaining_submission_count_ = 0;
  uint32_t remaining_fault_count_ = 0;
  std::string_view trigger_name_;
  uint32_t skipped_frame_count_ = 0;
  Timer fault_timer_{context_.get_scheduler()};
};

}  // namespace

SimulationResult run_resume_simulation(uint64_t seed, TraceLevel trace_level,
                                       bool has_disk_faults) {
  return run_resident_simulation<Simulation>(seed, /*node_count=*/6, trace_level, std::nullopt,
                                             has_disk_faults);
}

}  // namespace banyan::simulation::admission
