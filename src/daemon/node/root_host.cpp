#include "daemon/node/root_host.hpp"

#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>

#include "core/topology/view.hpp"
#include "daemon/entry_points.hpp"
#include "os/io/io.hpp"
#include "os/io/system_error.hpp"
#include "os/process/environment.hpp"
#include "os/process/process_info.hpp"

namespace banyan {
namespace {

constexpr std::chrono::seconds kSuspendedRootTimeout{2};
constexpr std::chrono::milliseconds kPollInterval{100};

// A memfd, because writing a large node table to a pipe would block the monitor thread.
os::FileDescriptor create_input_file(const Bytes& content) {
  os::FileDescriptor file(
      os::check_result(::memfd_create("banyan-ticket", MFD_CLOEXEC), "memfd_create"));
  os::check_result(::pwrite(file.get(), content.data(), content.size(), 0), "pwrite");
  return file;
}

}  // namespace

RootHost::RootHost(const wire::TicketT& ticket, const EventLogDirectory& log_directory)
    : log_directory_(log_directory) {
  ticket_.key = ticket.key;
  ticket_.host = ticket.host;
  ticket_.options = std::make_unique<wire::TreeOptionsT>(*ticket.options);
}

void RootHost::start_root(const NodeTable& table, const wire::CandidacyT& candidacy) {
  const std::scoped_lock lock(mutex_);
  for (auto entry = roots_.begin(); entry != roots_.end();) {
    entry = entry->second.poll_exit() ? roots_.erase(entry) : std::next(entry);
  }
  ticket_.candidacy = std::make_unique<wire::CandidacyT>(candidacy);
  const EventLogDirectory::SharedDescriptor directory = log_directory_.get_descriptor();
  if (directory) ticket_.log_directory_descriptor = STDERR_FILENO + 1;
  try {
    const os::FileDescriptor input =
        create_input_file(encode_frame(make_frame(ticket_, encode_frame(table.get_frame()))));
    std::vector<os::DescriptorMapping> descriptors{{input.get(), STDIN_FILENO}};
    if (directory) descriptors.push_back({directory->get(), ticket_.log_directory_descriptor});
    // The file at daemon_path may have been replaced since the tree started.
    roots_.emplace(get_epoch_term(candidacy.view->epoch),
                   os::spawn_process({.executable = "/proc/self/exe",
                                      .arguments = {ticket_.options->daemon_path,
                                                    std::string(kSuccessorSubcommand)},
                                      .environment = os::get_environment(),
                                      .descriptors = std::move(descriptors),
                                      .parent_death_signal = SIGKILL}));
  } catch (const std::system_error&) {
    return;
  }
}

void RootHost::kill_other_roots(uint64_t current_term) {
  const std::scoped_lock lock(mutex_);
  for (const auto& [term, root] : roots_) {
    if (term == current_term) continue;
    ::syscall(SYS_pidfd_send_signal, root.get_pidfd(), SIGKILL, nullptr, 0);
  }
}

void RootHost::wait_for_roots(const std::function<void()>& on_poll) {
  const std::scoped_lock lock(mutex_);
  for (const auto& [term, root] : roots_) {
    std::chrono::milliseconds suspended_time{};
    while (suspended_time < kSuspendedRootTimeout &&
           !os::wait_until_readable(root.get_pidfd(), kPollInterval)) {
      on_poll();
      const char state = os::read_process_state(root.get_pid()).letter;
      if (state != 'R' && state != 'S' && state != 'D') suspended_time += kPollInterval;
    }
  }
}

}  // namespace banyan
