#include "cli/launch/backup_process.hpp"

#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <unordered_map>

#include "core/stream/holder_ring.hpp"
#include "core/stream/stream_plan.hpp"
#include "core/topology/job_map.hpp"
#include "os/io/io.hpp"
#include "os/process/environment.hpp"
#include "spawn/daemon_command.hpp"
#include "wire/frame.hpp"

namespace banyan::cli {
namespace {

// The delay of a replacement doubles while backups keep dying, as under a lack of memory. The nodes
// collect their tables once it exceeds their timeout.
constexpr Duration kMinRestartDelay = std::chrono::milliseconds(25);
constexpr Duration kMaxRestartDelay = std::chrono::seconds(60);
// A backup that has run for this long is replaced at once.
constexpr Duration kStableRunTime = std::chrono::seconds(10);
// The nodes of the launcher's other jobs report within this time too, because each job probes the
// backup every 2 s.
constexpr Duration kProbeTimeout = std::chrono::milliseconds(2500);
// After a death, a job's next monitoring node needs up to this long to report has_only_copy.
constexpr Duration kDeathReportTimeout = std::chrono::seconds(8);

// The nodes and a root come first.
bool has_spare_port(const wire::BackupTicketT& ticket, size_t machine_node_count) {
  return ticket.first_port == 0 ||
         std::cmp_greater(ticket.last_port - ticket.first_port, machine_node_count);
}

}  // namespace

BackupProcess::BackupProcess(LaunchPlan& plan, wire::BackupTicketT ticket,
                             size_t machine_node_count, bool is_tree_forming)
    : ticket_(std::move(ticket)) {
  // In a resident tree the process would delay the job by about 10 ms.
  const auto needs_backup = [&](const JobPlan& job) {
    return may_need_backup(job.spec) &&
           (is_tree_forming || job.spec.fence_data == wire::FenceData::Stream ||
            is_streaming_expected(job.spec));
  };
  if (std::ranges::none_of(plan.jobs, needs_backup) ||
      !has_spare_port(ticket_, machine_node_count)) {
    return;
  }
  const wire::JobSpecT& first_spec = std::ranges::find_if(plan.jobs, needs_backup)->spec;
  if (is_tree_forming && is_streaming_expected(first_spec)) {
    ticket_.expected_rank_count = JobMap::from_blocks(first_spec.map)->get_rank_count();
  }
  // Only a resident tree replaces its root, and its other processes have their ports already.
  ticket_.spare_port_count = is_tree_forming ? 0 : 1;
  const std::optional<wire::BackupLocationT> location = start_process();
  if (!location) return;
  for (JobPlan& job : plan.jobs) {
    if (needs_backup(job)) job.spec.backup = std::make_unique<wire::BackupLocationT>(*location);
  }
  is_needed_ = true;
  ticket_.expected_rank_count = 0;
  ticket_.port = location->endpoint->port;
  ticket_.incarnation = location->incarnation;
}

BackupProcess::~BackupProcess() {
  kill_process();
  if (process_) process_->wait_for_exit();
}

void BackupProcess::kill_process() {
  is_needed_ = false;
  if (process_ && !process_->poll_exit()) process_->signal_group(SIGKILL);
}

void BackupProcess::spawn_process(std::vector<os::DescriptorMapping> descriptors) {
  os::Pipe input = os::create_pipe();
  os::write_fully(input.write_end.get(),
                  as_string_view(encode_frame(make_frame(ticket_)).get_span()));
  input.write_end = {};
  descriptors.push_back({input.read_end.get(), STDIN_FILENO});
  auto [own_socket, backup_socket] = os::create_socket_pair();
  descriptors.push_back({backup_socket.get(), spawn::kBackupProbeDescriptor});
  probe_socket_ = std::move(own_socket);
  probe_time_.reset();
  process_ = os::spawn_process({.executable = "/proc/self/exe",
                                .arguments = {"banyan", std::string(spawn::kBackupSubcommand)},
                                .environment = os::get_environment(),
                                .descriptors = std::move(descriptors),
                                .parent_death_signal = SIGKILL});
}

std::optional<wire::BackupLocationT> BackupProcess::start_process() {
  try {
    os::Pipe output = os::create_pipe();
    spawn_process({{output.write_end.get(), STDOUT_FILENO}});
    output.write_end = {};
    const auto frame =
        decode_frame(Bytes::copy_from(as_byte_span(os::read_to_end(output.read_end.get()))));
    return frame ? unpack_header<wire::BackupLocationT>(*frame) : std::nullopt;
  } catch (const std::system_error&) {
    return std::nullopt;
  }
}

BackupSupervisor::BackupSupervisor(asio::io_context& context, Scheduler& scheduler,
                                   BackupProcess& backup)
    : scheduler_(scheduler), backup_(backup), exit_descriptor_(context), restart_timer_(scheduler) {
  if (backup_.is_needed_) wait_for_exit();
}

void BackupSupervisor::handle_late_report(const wire::BackupLateT& report) {
  if (!exit_descriptor_.is_open()) return;
  const int socket = backup_.probe_socket_.get();
  const TimePoint now = scheduler_.get_time();
  // A failover, or a suspension of this process, may have delayed a report with has_only_copy.
  const bool follows_gap = now - std::exchange(report_time_, now) >= kProbeTimeout;
  // has_only_copy counts only the deaths that its sender knows, and no silent node.
  const bool has_new_deaths =
      std::exchange(dead_node_count_, report.dead_node_count) != report.dead_node_count;
  if ((has_new_deaths || report.suspect_node_count > 0) &&
      report.dead_node_count + report.suspect_node_count >= kHolderCount) {
    deferral_end_time_ = now + kDeathReportTimeout;
  }
  char byte = 0;
  if (!backup_.probe_time_ || ::recv(socket, &byte, 1, MSG_DONTWAIT) == 1) {
    ::send(socket, &byte, 1, MSG_DONTWAIT | MSG_NOSIGNAL);
    backup_.probe_time_ = now;
  } else if (report.has_only_copy || follows_gap || now < deferral_end_time_) {
    backup_.probe_time_ = now;
  } else if (now - *backup_.probe_time_ >= kProbeTimeout) {
    ::syscall(SYS_pidfd_send_signal, exit_descriptor_.native_handle(), SIGKILL, nullptr, 0);
  }
}

void BackupSupervisor::wait_for_exit() {
  if (!backup_.process_) return;
  start_time_ = scheduler_.get_time();
  // Asio makes its descriptor non-blocking, and Process::wait_for_exit would then return early.
  os::FileDescriptor pidfd = os::open_pidfd(backup_.process_->get_pid());
  if (!pidfd) return;  // the nodes collect their tables if this backup dies
  exit_descriptor_.assign(pidfd.release());
  const auto handle_exit = [this](const std::error_code& error) {
    if (error) return;
    exit_descriptor_.close();
    if (scheduler_.get_time() - start_time_ >= kStableRunTime) restart_delay_ = {};
    schedule_replacement();
  };
  exit_descriptor_.async_wait(asio::posix::stream_descriptor::wait_read, handle_exit);
}

void BackupSupervisor::schedule_replacement() {
  restart_timer_.start(restart_delay_, [this] { replace_process(); });
  restart_delay_ = std::clamp(2 * restart_delay_, kMinRestartDelay, kMaxRestartDelay);
}

void BackupSupervisor::replace_process() {
  if (!backup_.is_needed_ || !backup_.process_) return;
  backup_.process_->wait_for_exit();
  try {
    backup_.spawn_process({});
    wait_for_exit();
  } catch (const std::system_error&) {
    schedule_replacement();
  }
}

size_t count_max_host_nodes(const std::vector<std::string>& hosts) {
  std::unordered_map<std::string_view, size_t> node_counts;
  size_t max_count = 0;
  for (const std::string& host : hosts) max_count = std::max(max_count, ++node_counts[host]);
  return max_count;
}

}  // namespace banyan::cli
