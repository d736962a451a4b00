#include "cli/resident/store_process.hpp"

#include <fcntl.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <asio/ip/host_name.hpp>
#include <csignal>
#include <filesystem>
#include <thread>

#include "cli/launch/root_process.hpp"
#include "cli/resident/event_log.hpp"
#include "cli/stdio/termination_signals.hpp"
#include "event_log/event_log_directory.hpp"
#include "os/process/scheduler_signals.hpp"
#include "queue_store/queue_file_writer.hpp"
#include "wire/queue_store_generated.h"

namespace banyan::cli {
namespace {

using Location = QueueFileWriter::Location;
using WriteFunction = std::function<QueueWriteResult(const QueueUpdate&)>;

constexpr const char* kProcessName = "banyan-store";
constexpr std::chrono::seconds kOwnerCheckInterval{1};
constexpr std::chrono::seconds kSearchInterval{3};

// Writes the root's updates until is_last(frame) is true for another frame.
void serve_updates(TreeClient& tree, const WriteFunction& write_update,
                   const TreeClient::AnswerHandler& is_last) {
  std::string records;
  const auto make_requests = [&] {
    records.clear();
    return std::vector{make_frame(wire::QueueWriterOfferT{.host = asio::ip::host_name()})};
  };
  tree.exchange_frames(make_requests, [&](const Frame& frame) {
    const auto* part = get_header<wire::QueueUpdatePart>(frame);
    if (part == nullptr) return is_last(frame);
    records += as_string_view(frame.payload.get_span());
    if (!part->is_last()) return false;
    QueueUpdate update{.is_snapshot = part->is_snapshot(),
                       .result_records = records.substr(part->job_records_size()),
                       .file_number = part->file_number(),
                       .store_identity = part->store_identity()};
    records.resize(part->job_records_size());
    update.job_records = std::exchange(records, {});
    const QueueWriteResult result = write_update(update);
    tree.get_connection().send_frame(
        make_frame(wire::QueueUpdateResultT{.failure = result.failure,
                                            .store_identity = result.store_identity,
                                            .is_superseded = result.is_superseded}));
    return false;
  });
}

// False after an error of the file system, which may be temporary.
bool has_lost_queue(const std::string& tree_path, const TreeFile& tree, const QueueOwner& owner) {
  const QueueDirectory directory(tree_path);
  try {
    if (std::filesystem::exists(directory.get_tree_path(1)) &&
        directory.find_owner().queue_id != owner.queue_id) {
      return true;
    }
    // A deleted store is written again while its tree file exists.
    if (!std::filesystem::exists(directory.get_path())) {
      return !std::filesystem::exists(tree_path) ||
             read_tree_file_without_nodes(tree_path).root.incarnation != tree.root.incarnation;
    }
    return directory.is_superseded(owner) || directory.is_stopped(owner);
  } catch (const std::runtime_error&) {
    return false;
  }
}

int run_store_process(const TreeFile& tree, const QueueOwner& owner) {
  EventLogDirectory log_directory(get_event_log_path(tree.original_path), /*is_resident=*/true);
  const auto find_tree_path = [&] { return get_tree_file_path(log_directory.resolve_log_path()); };
  QueueFileWriter writer(owner, tree.key, Location::kStoreHost);
  // A silent tree may return at any time, unless it no longer has a queue.
  auto check_time = std::chrono::steady_clock::now();
  bool is_connected = false;
  const auto exit_unless_owner = [&] {
    if (is_connected || std::chrono::steady_clock::now() < check_time + kOwnerCheckInterval) return;
    check_time = std::chrono::steady_clock::now();
    if (has_lost_queue(find_tree_path(), tree, owner)) ::_exit(0);
  };
  while (true) {
    try {
      const TreeClient* current_client = nullptr;
      TreeClient client(
          find_tree_path(), tree, /*dead_nodes=*/{}, client_timing::kClientTimeout,
          /*is_long_lived=*/true,
          [&] {
            is_connected = current_client != nullptr && !current_client->is_searching();
            exit_unless_owner();
          },
          TreeRelease::kSame);
      current_client = &client;
      serve_updates(
          client,
          [&](const QueueUpdate& update) { return writer.write_update(find_tree_path(), update); },
          [](const Frame& frame) { return frame.type == kFrameType<wire::TreeStopped>; });
      return 0;
    } catch (const TreeLostError& error) {
      if (error.state == TreeLostError::State::kGone) return 0;
    }
    std::this_thread::sleep_for(kSearchInterval);
    if (has_lost_queue(find_tree_path(), tree, owner)) return 0;
  }
}

// Returns 0 or an errno value.
int run_temporary_store_process(const TreeClient& parent, const std::string& tree_path) {
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  ::prctl(PR_SET_NAME, kProcessName);
  const TreeFile& tree = parent.get_tree_file();
  const QueueOwner owner = get_queue_owner(parent.get_description());
  const bool is_launch_host = parent.get_description().launch_host == asio::ip::host_name();
  // The directory may have been renamed, or be mounted elsewhere on this host.
  const std::string& path =
      QueueDirectory(tree.original_path).is_owned_by(owner, /*may_be_superseded=*/true)
          ? tree.original_path
          : tree_path;
  const bool has_store = QueueDirectory(path).exists();  // a copy of the tree file has none
  QueueFileWriter writer(owner, tree.key,
                         is_launch_host && has_store ? Location::kStoreHost : Location::kAnyHost);
  TreeClient client(tree_path, tree, /*dead_nodes=*/{}, client_timing::kClientTimeout,
                    /*is_long_lived=*/false, /*check_interruption=*/{}, TreeRelease::kSame);
  serve_updates(
      client,
      [&](const QueueUpdate& update) {
        QueueWriteResult result = writer.write_update(path, update);
        // Without the store, this process only waits for another writer.
        if (result.store_identity != 0 && result.error_number != 0) ::_exit(result.error_number);
        return result;
      },
      [](const Frame& frame) { return frame.type == kFrameType<wire::QueueStoreState>; });
  return 0;
}

}  // namespace

QueueOwner get_queue_owner(const wire::TreeDescriptionT& tree) {
  return {tree.queue_id, tree.queue_generation};
}

void fork_store_process(const TreeFile& tree, const QueueOwner& owner) {
  fork_detached_process("writer of the queue store", /*kept_descriptors=*/{}, [&] {
    // A caller that reads the stderr of `banyan start` waits until every copy is closed.
    ::dup2(STDOUT_FILENO, STDERR_FILENO);
    ::prctl(PR_SET_NAME, kProcessName);
    std::signal(SIGPIPE, SIG_IGN);
    // `banyan start` is deferring them.
    for (const int signal_number : list_termination_signals()) std::signal(signal_number, SIG_DFL);
    os::tolerate_scheduler_signals();
    return run_store_process(tree, owner);
  });
}

std::optional<std::string> wait_for_stored_queue(const TreeClient& tree,
                                                 const EventLogSync& log_sync,
                                                 std::chrono::seconds timeout) {
  return log_sync.run_file_task(
      [&](const std::string& tree_path) {
        try {
          return run_temporary_store_process(tree, tree_path);
        } catch (const TreeLostError&) {
          return ENOTCONN;
        }
      },
      timeout);
}

}  // namespace banyan::cli
