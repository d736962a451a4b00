// The part of RootDaemon that accepts clients, and answers requests for the status and the log.
#include <sys/resource.h>

#include <asio/ip/host_name.hpp>
#include <asio/post.hpp>

#include "daemon/root/root_daemon.hpp"
#include "net/tcp/network.hpp"
#include "os/process/resources.hpp"

namespace banyan {
namespace {

// The other descriptors are for the nodes, and for clients that have just arrived.
size_t get_max_client_count() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur / 3;
}

}  // namespace

// Null for the launcher of a cold launch.
ClientService* RootDaemon::find_client_service(SubmissionId submission_id) {
  if (clients_) return &*clients_;
  return step_clients_ && submission_id != kColdSubmissionId ? &*step_clients_ : nullptr;
}

void RootDaemon::start_status_server() {
  status_server_.emplace(process_.context, std::bind_front(&RootDaemon::collect_status, this),
                         [this] { return root_ ? &root_->ranks : nullptr; });
}

// A cold launch accepts clients only once its tree has formed, and a job reserves slots.
void RootDaemon::serve_steps() {
  if (!has_reservations_ || !root_ || step_clients_) return;
  step_clients_.emplace(
      create_client_transport(process_.mesh->get_entry(kRootNode).incarnation), *root_, queue_,
      ClientService::Ports{.max_link_count = get_max_client_count()}, make_description());
}

Transport& RootDaemon::create_client_transport(uint64_t incarnation) {
  client_transport_.emplace(
      process_.context, process_.bootstrap->get_key(), [this]() -> Transport& {
        return process_.bootstrap->get_network().get_transport(net::Service::kClient);
      });
  client_transport_->enable_incoming_links(incarnation);
  return *client_transport_;
}

void RootDaemon::create_client_service(uint64_t incarnation) {
  clients_.emplace(
      create_client_transport(incarnation), *root_, queue_,
      ClientService::Ports{
          .collect_status = std::bind_front(&RootDaemon::collect_status, this),
          .read_event_log = std::bind_front(&RootDaemon::read_event_log, this),
          .set_event_hosts = std::bind_front(&EventLogWriter::set_hosts, &process_.event_log),
          .request_joins =
              [this](const Joins& joins) {
                process_.monitor.request_joins(joins);
                // The vectors by node grow with each join, so they never fit their old chunks.
                if (joins.joining_nodes.empty()) os::release_free_memory();
              },
          .tree_options = tree_options_,
          .root_host = asio::ip::host_name(),
          .max_link_count = get_max_client_count(),
          .get_unwritten_events =
              std::bind_front(&EventLogWriter::get_failed_lines, &process_.event_log),
          .get_unwritten_event_bytes =
              std::bind_front(&EventLogWriter::get_unwritten_bytes, &process_.event_log)});
}

void RootDaemon::read_event_log(const wire::LogRequestT& request,
                                const EventLogWriter::Reader& reader) {
  process_.event_log.read_events({request.omits_untrusted_files, request.tail_size_bytes},
                                 [this, reader](const std::string& content) {
                                   asio::post(process_.context,
                                              [reader, content] { reader(content); });
                                 });
}

void RootDaemon::collect_status(const StatusCollector::Completion& completion) {
  const auto complete_status = [this, completion](wire::TreeStatusT status) {
    status.is_resident = is_resident_;
    status.root_host = asio::ip::host_name();
    status.root_pid = ::getpid();
    status.launcher_pid = is_resident_ ? 0 : ::getppid();
    if (has_host_names()) status.hosts = get_host_names();
    queue_.complete_status(status);
    if (clients_) clients_->complete_status(status);
    completion(std::move(status));
  };
  if (has_host_names()) {
    root_->status.collect_status(complete_status);
    return;
  }
  wire::TreeStatusT status;
  if (process_.bootstrap && !launch_failure_) {
    status.launch_progress = process_.bootstrap->describe_progress();
  }
  complete_status(std::move(status));
}

}  // namespace banyan
