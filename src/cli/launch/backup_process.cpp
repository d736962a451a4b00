#include "cli/launch/backup_process.hpp"

#include <unistd.h>

#include <csignal>
#include <unordered_map>

#include "core/stream/stream_plan.hpp"
#include "core/topology/job_map.hpp"
#include "os/io/io.hpp"
#include "os/process/environment.hpp"
#include "spawn/daemon_command.hpp"
#include "wire/frame.hpp"

namespace banyan::cli {
namespace {

// The nodes and a root come first.
bool has_spare_port(const wire::BackupTicketT& ticket, size_t machine_node_count) {
  return ticket.first_port == 0 ||
         std::cmp_greater(ticket.last_port - ticket.first_port, machine_node_count);
}

}  // namespace

BackupProcess::BackupProcess(LaunchPlan& plan, wire::BackupTicketT ticket,
                             size_t machine_node_count, bool is_tree_forming) {
  // In a resident tree the process would delay the job by about 10 ms.
  const auto needs_backup = [&](const JobPlan& job) {
    return may_need_backup(job.spec) &&
           (is_tree_forming || job.spec.fence_data == wire::FenceData::Stream ||
            is_streaming_expected(job.spec));
  };
  if (std::ranges::none_of(plan.jobs, needs_backup) ||
      !has_spare_port(ticket, machine_node_count)) {
    return;
  }
  const wire::JobSpecT& first_spec = std::ranges::find_if(plan.jobs, needs_backup)->spec;
  if (is_tree_forming && is_streaming_expected(first_spec)) {
    ticket.expected_rank_count = JobMap::from_blocks(first_spec.map)->get_rank_count();
  }
  const std::optional<wire::BackupLocationT> location = start_process(ticket);
  for (JobPlan& job : plan.jobs) {
    if (!location || !needs_backup(job)) continue;
    job.spec.backup = std::make_unique<wire::BackupLocationT>(*location);
  }
}

BackupProcess::~BackupProcess() {
  kill_process();
  if (process_) process_->wait_for_exit();
}

void BackupProcess::kill_process() {
  if (process_ && !process_->poll_exit()) process_->signal_group(SIGKILL);
}

std::optional<wire::BackupLocationT> BackupProcess::start_process(
    const wire::BackupTicketT& ticket) {
  try {
    os::Pipe input = os::create_pipe();
    os::Pipe output = os::create_pipe();
    os::write_fully(input.write_end.get(),
                    as_string_view(encode_frame(make_frame(ticket)).get_span()));
    input.write_end = {};
    process_ = os::spawn_process({.executable = "/proc/self/exe",
                                  .arguments = {"banyan", std::string(spawn::kBackupSubcommand)},
                                  .environment = os::get_environment(),
                                  .descriptors = {{input.read_end.get(), STDIN_FILENO},
                                                  {output.write_end.get(), STDOUT_FILENO}},
                                  .parent_death_signal = SIGKILL});
    output.write_end = {};
    const auto frame =
        decode_frame(Bytes::copy_from(as_byte_span(os::read_to_end(output.read_end.get()))));
    return frame ? unpack_header<wire::BackupLocationT>(*frame) : std::nullopt;
  } catch (const std::system_error&) {
    return std::nullopt;
  }
}

size_t count_max_host_nodes(const std::vector<std::string>& hosts) {
  std::unordered_map<std::string_view, size_t> node_counts;
  size_t max_count = 0;
  for (const std::string& host : hosts) max_count = std::max(max_count, ++node_counts[host]);
  return max_count;
}

}  // namespace banyan::cli
