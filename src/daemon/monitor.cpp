#include "daemon/monitor.hpp"

#include <asio/executor_work_guard.hpp>
#include <asio/post.hpp>
#include <future>

#include "core/membership/node_membership.hpp"
#include "os/scheduling/cpu_wait.hpp"
#include "os/scheduling/scheduling.hpp"

namespace banyan {

void schedule_after_flush(Scheduler& scheduler, std::function<void()> task) {
  scheduler.schedule_task(
      {}, [&scheduler, task = std::move(task)] { scheduler.schedule_task({}, task); });
}

void MonitorThread::stop_thread() {
  context_.stop();
  thread_ = {};
}

void MonitorThread::start_thread() {
  if (thread_.joinable()) return;
  thread_ = std::jthread([this] {
    os::raise_thread_priority();
    const auto work_guard = asio::make_work_guard(context_);
    while (!context_.stopped()) run_event_batch();
  });
  os::migrate_to_other_cpu(thread_.native_handle());
}

// A burst of events after an idle period is a round of heartbeats. Sleeping after it lets the
// answers accumulate, so that one wake-up reads them all.
void MonitorThread::run_event_batch() {
  constexpr std::chrono::milliseconds kMinIdleDuration{100};
  constexpr std::chrono::milliseconds kAnswerBatchDelay{3};
  constexpr size_t kMinBurstEventCount = 6;
  const TimePoint start_time = scheduler_.get_time();
  context_.run_one();
  if (scheduler_.get_time() - start_time >= kMinIdleDuration &&
      context_.poll() >= kMinBurstEventCount) {
    std::this_thread::sleep_for(kAnswerBatchDelay);
  }
}

void MonitorThread::start_membership(asio::io_context& main_context, ReliableMesh& mesh,
                                     Transport& transport, std::shared_ptr<const NodeTable> table,
                                     MembershipCallbacks callbacks,
                                     std::optional<wire::CandidacyT> candidacy) {
  main_context_ = &main_context;
  callbacks.on_view = [&](const View& view) {
    asio::post(main_context, [&mesh, view] { mesh.install_view(view); });
  };
  callbacks.on_announcements = [&](const Frame& batch) {
    asio::post(main_context, [&mesh, copy = copy_frame(batch)] { mesh.deliver_batch(copy); });
  };
  callbacks.on_outage_ended = [&] {
    asio::post(main_context, [&mesh] { mesh.redial_stalled_links(); });
  };
  callbacks.on_relays = [&](const membership::RelayMap& relays) {
    asio::post(main_context, [&mesh, relays] { mesh.set_known_relays(relays); });
  };
  callbacks.on_dial_request = [&](const wire::MeshDialRequestT& request) {
    asio::post(main_context, [&mesh, request] { mesh.handle_dial_request(request); });
  };
  callbacks.on_round = [this](bool has_suspects) { has_suspects_ = has_suspects; };
  callbacks.get_cpu_wait_time = &os::read_cpu_wait_time;
  post_task([this, &transport, table = std::move(table), self = mesh.get_self(),
             callbacks = std::move(callbacks), candidacy = std::move(candidacy)] {
    if (self == kRootNode) {
      membership_ =
          std::make_unique<RootMembership>(scheduler_, transport, table, callbacks, candidacy);
    } else {
      membership_ = std::make_unique<NodeMembership>(scheduler_, transport, table, self, callbacks);
    }
  });
  mesh.set_dial_request_sender([this](const wire::MeshDialRequestT& request) {
    post_task([this, request] {
      if (membership_) membership_->send_dial_request(request);
    });
  });
  mesh.set_batch_sender([this](AnnouncementBatch batch) {
    post_task([this, batch = std::move(batch)] {
      if (membership_) membership_->set_announcements(batch);
    });
  });
  mesh.set_rank_failure_handler([this] {
    post_task([this] {
      if (membership_) membership_->record_rank_failure();
    });
  });
  mesh.add_view_observer([this, &mesh](const IndexSet&) {
    post_task([this, view = mesh.get_view()] {
      if (membership_) membership_->install_view(view);
    });
  });
}

void MonitorThread::defer_calls(Scheduler& main_scheduler, Duration delay) {
  deferred_tasks_.emplace();
  main_scheduler.schedule_task(delay, [this] { post_deferred_tasks(); });
}

void MonitorThread::post_task(std::function<void()> task) {
  if (deferred_tasks_) {
    deferred_tasks_->push_back(std::move(task));
  } else {
    asio::post(context_, std::move(task));
  }
}

void MonitorThread::post_deferred_tasks() {
  auto tasks = std::exchange(deferred_tasks_, std::nullopt);
  if (!tasks) return;
  for (auto& task : *tasks) post_task(std::move(task));
}

void MonitorThread::end_startup() {
  post_task([this] {
    if (membership_) membership_->end_startup();
  });
}

void MonitorThread::record_confirmation(const IndexSet& nodes, TimePoint request_time,
                                        std::function<void()> on_recorded) {
  // A fence in a healthy tree does not pay for waking the thread.
  if (!has_suspects_) {
    on_recorded();
    return;
  }
  post_task([this, nodes, request_time, on_recorded = std::move(on_recorded)] {
    if (auto* root = find_root_membership()) {
      root->record_confirmation(nodes, request_time,
                                [this, on_recorded] { asio::post(*main_context_, on_recorded); });
    }
  });
}

void MonitorThread::run_query(const std::function<void(const RootMembership&)>& query) {
  if (context_.stopped()) return;
  start_thread();
  post_deferred_tasks();
  std::promise<void> promise;
  std::future<void> completion = promise.get_future();
  asio::post(context_, [this, &query, promise = std::move(promise)]() mutable {
    if (const RootMembership* root = find_root_membership()) query(*root);
    promise.set_value();
  });
  completion.get();
}

IndexSet MonitorThread::query_nodes(IndexSet (RootMembership::*get_nodes)() const) {
  IndexSet nodes;
  run_query([&](const RootMembership& root) { nodes = std::invoke(get_nodes, root); });
  return nodes;
}

std::optional<TimePoint> MonitorThread::find_last_answer_time(const IndexSet& nodes) {
  std::optional<TimePoint> time;
  run_query([&](const RootMembership& root) { time = root.find_last_answer_time(nodes); });
  return time;
}

void MonitorThread::request_joins(const Joins& joins) {
  post_task([this, joins] {
    if (auto* root = find_root_membership()) root->request_joins(joins);
  });
}

void MonitorThread::set_nodes_suspended(bool is_suspended) {
  post_task([this, is_suspended] {
    if (auto* root = find_root_membership()) root->set_nodes_suspended(is_suspended);
  });
}

void MonitorThread::stop_membership() {
  post_task([this] { membership_.reset(); });
}

}  // namespace banyan
