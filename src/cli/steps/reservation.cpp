#include "cli/steps/reservation.hpp"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>

#include "cli/request/resource_class.hpp"
#include "core/base/listed_indexes.hpp"
#include "core/base/version.hpp"
#include "core/job/reservation.hpp"
#include "core/job/slot_allocation.hpp"
#include "os/io/io.hpp"
#include "os/process/environment.hpp"
#include "wire/reservation_generated.h"

namespace banyan::cli {
namespace {

constexpr std::string_view kRetryCountVariable = "BANYAN_RETRY_COUNT";

// A cleanup of /dev/shm may have removed the file, and another user may have taken its path. The
// daemon keeps it open.
std::string find_reservation_file(const std::string& path) {
  struct stat status {};
  const bool has_file = ::stat(path.c_str(), &status) == 0;
  if (has_file && status.st_uid == ::geteuid()) return path;
  const std::vector<std::string> environment = os::get_environment();
  const auto daemon_pid = os::find_variable(environment, "BANYAN_DAEMON_PID").value_or("self");
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fd", daemon_pid), error),
       end;
       !error && entry != end; entry.increment(error)) {
    if (std::error_code ignored;
        std::filesystem::read_symlink(*entry, ignored) == path + " (deleted)" &&
        ::stat(entry->path().c_str(), &status) == 0 && status.st_uid == ::geteuid()) {
      return entry->path();
    }
  }
  if (has_file) throw std::runtime_error("the file belongs to another user");
  return path;
}

wire::ReservationT read_message(const std::string& path) {
  const std::string content = os::read_private_file(find_reservation_file(path), kMaxFrameSize);
  const auto frame = decode_frame(Bytes::copy_from(as_byte_span(content)));
  auto message = frame ? unpack_header<wire::ReservationT>(*frame) : std::nullopt;
  if (!message || !JobMap::from_blocks(message->reserved_map) ||
      std::ranges::any_of(message->contacts,
                          [](const auto& contact) { return contact->node >= kNodeIndexLimit; })) {
    throw std::runtime_error(path + " is not a reservation file");
  }
  if (message->version != get_version()) {
    throw std::runtime_error(fmt::format("the member runs under banyan {}, but this is version {}",
                                         message->version, get_version()));
  }
  return std::move(*message);
}

}  // namespace

wire::TreeDescriptionT Reservation::restrict_description(wire::TreeDescriptionT description) const {
  description.slot_counts.assign(description.hosts.size(), 0);
  add_rank_counts(map, description.slot_counts);
  const IndexSet all_nodes({0, static_cast<uint32_t>(description.hosts.size())});
  description.reserve_nodes = (all_nodes - map.get_all_nodes()).to_wire();
  description.drained_nodes.clear();
  description.replaced_nodes.clear();
  return description;
}

void Reservation::apply_member_settings(RunRequest& request) const {
  const auto inherit = [&](const char* option_name, auto& setting, auto value) {
    if (!request.step_option_names.contains(option_name)) setting = value;
  };
  JobRequest& job = request.job;
  inherit("--kill-timeout", job.kill_timeout, std::chrono::milliseconds(member.kill_timeout_ms));
  inherit("--filter-timeout", job.filter_timeout,
          std::chrono::milliseconds(member.filter_timeout_ms));
  inherit("--fence-data", job.fence_data, member.fence_data);
  inherit("--pmix-client", job.pmix_client, member.pmix_client);
  inherit("--store-limit", job.store_limit_bytes, member.store_limit_bytes);
  job.is_unbuffered |= member.is_unbuffered;
  job.member_variable_names = member.explicit_variable_names;
  for (const auto& entry : member.assigned_cpus) {
    job.binding.assigned_cpus[entry->host] = unpack_listed_indexes(entry->task_cpus);
  }
}

void Reservation::attach_step(const RunRequest& request, wire::JobSpecT& job) const {
  job.is_step = true;
  job.parent_job_id = run_id;
  if (!request.job.is_ensemble) job.member_index = member.member_index;
  // No node replaces a variable that an option of the member has set.
  for (const std::string& name : member.explicit_variable_names) {
    if (os::find_variable(job.environment, name) && !is_rank_variable(name)) {
      job.explicit_variable_names.push_back(name);
    }
  }
  const std::vector<std::string> environment = os::get_environment();
  if (const auto count = os::find_variable(environment, kRetryCountVariable)) {
    os::set_variable(job.environment, fmt::format("{}={}", kRetryCountVariable, *count));
  }
  // The holders may be the steps of other members.
  if (job.binding) job.binding->waits_for_cpus = false;
  job.resource_class = compute_resource_class(job);
}

Reservation read_reservation(const std::string& path) try {
  const wire::ReservationT message = read_message(path);
  TreeFile tree{.key = message.key, .root = {*message.root->endpoint, message.root->incarnation}};
  for (const auto& contact : message.contacts) {
    tree.nodes.resize(std::max<size_t>(tree.nodes.size(), contact->node + 1));
    tree.nodes[contact->node] = {*contact->endpoint, contact->incarnation};
  }
  return {message.run_id, JobMap::from_blocks(message.reserved_map).value(), std::move(tree),
          *message.member, message.signal_sender_pids};
} catch (const std::runtime_error& error) {
  throw std::runtime_error(
      fmt::format("cannot start a step: {}. {} is valid only on the host of a running --reserve "
                  "script; unset it to launch on other nodes",
                  error.what(), kReservationVariable));
}

}  // namespace banyan::cli
