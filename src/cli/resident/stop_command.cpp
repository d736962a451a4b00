#include <csignal>
#include <filesystem>

#include "cli/resident/commands.hpp"
#include "cli/resident/event_log.hpp"
#include "cli/resident/event_log_sync.hpp"
#include "cli/resident/live_nodes_file.hpp"
#include "cli/resident/store_process.hpp"
#include "cli/resident/tree_client.hpp"
#include "cli/resident/tree_end.hpp"
#include "cli/stdio/termination_signals.hpp"
#include "cli/text/diagnostic.hpp"
#include "core/base/version.hpp"
#include "event_log/event_line.hpp"
#include "wire/client_relay_generated.h"
#include "wire/queue_store_generated.h"

namespace banyan::cli {
namespace {

// Longer than the detection of a silent node, which the root's handover of events may wait for.
constexpr std::chrono::seconds kInterruptedStopTimeout{10};
constexpr std::chrono::seconds kQueueWriteTimeout{30};

void throw_if_unstored(const std::optional<std::string>& failure) {
  if (!failure) return;
  throw std::runtime_error(fmt::format(
      "neither the root nor this command can store the queue beside the original tree file: {}. "
      "The tree runs no more jobs, and remains until that works or a stop without --keep-queue",
      *failure));
}

// For a root of release 0.4.0, which sends the records that it cannot store.
void save_final_queue(const EventLogSync& log_sync, const TreeClient& tree,
                      const std::string& records) {
  const QueueOwner owner = get_queue_owner(tree.get_description());
  const auto write_file = [&](const std::string& tree_path) {
    const QueueDirectory original(tree.get_tree_file().original_path);
    (original.is_owned_by(owner) ? original : QueueDirectory(tree_path))
        .add_final_jobs(owner, tree.get_description().term, records);
    return 0;
  };
  throw_if_unstored(log_sync.run_file_task(write_file, kQueueWriteTimeout));
}

std::string remove_key(const std::string& tree_file) {
  TreeFile tree = parse_tree_file(tree_file);
  std::ranges::fill(tree.key, 0);
  return format_tree_file(tree);
}

// A resume then needs neither an answer from the hosts, which may have been switched off, nor the
// key.
void record_stop(const EventLogSync& log_sync, const TreeClient& tree, bool keeps_queue) {
  const QueueOwner owner = get_queue_owner(tree.get_description());
  if (owner.queue_id == 0) return;
  log_sync.run_file_task([&](const std::string& tree_path) {
    const QueueDirectory original(tree.get_tree_file().original_path);
    if (original.is_owned_by(owner)) original.add_stop(owner, keeps_queue);
    // The original of a copy keeps its tree file, which has the key too.
    const QueueDirectory directory(tree_path);
    directory.add_stop(owner, keeps_queue);
    directory.rewrite_tree_files(owner, &remove_key);
    return 0;
  });
}

// Also saves the events that the root cannot write, whose last copy would end with it.
void request_stop(const std::string& tree_path, bool keeps_queue, const EventLogSync& log_sync,
                  bool& has_lost_events) {
  std::optional<std::chrono::steady_clock::time_point> signal_time;
  TreeClient tree(
      tree_path, client_timing::kClientTimeout, /*is_long_lived=*/false,
      [&] {
        if (!TerminationDeferral::has_signal()) return;
        const auto now = std::chrono::steady_clock::now();
        if (!signal_time) signal_time = now;
        if (now - *signal_time < kInterruptedStopTimeout) return;
        throw TreeLostError(TreeLostError::State::kUnknown, "the root has not confirmed the stop");
      },
      TreeRelease::kAny);
  if (keeps_queue && tree.get_description().queue_id == 0) {
    throw std::runtime_error(
        fmt::format("--keep-queue: the tree runs banyan {}, which does not store its queue; it has "
                    "not been stopped",
                    tree.get_description().version));
  }
  // Only the root knows whether another stop has come first. One of another release does not say.
  bool is_queue_kept = keeps_queue || tree.get_description().version == get_version();
  std::string queue_records;
  // A signal cannot withdraw the request, and the root needs a recipient for its events.
  const TerminationDeferral deferral;
  std::string unwritten_events;
  std::set<std::string> saved_lines;  // the root sends them again at its exit
  const auto save_events = [&] {
    std::string lines;
    for (const std::string& line : split_event_lines(std::exchange(unwritten_events, {}))) {
      if (saved_lines.insert(line).second) lines += line + '\n';
    }
    if (lines.empty()) return;
    has_lost_events |= !save_unwritten_events(tree_path, lines);
    // tree_path may be a copy of the file.
    const TreeFile& file = tree.get_tree_file();
    if (holds_tree(file.original_path, file.root.incarnation) &&
        get_event_log_path(file.original_path) != get_event_log_path(tree_path)) {
      has_lost_events |= !save_unwritten_events(file.original_path, lines);
    }
  };
  const auto make_requests = [&] {
    // The previous link may have ended within a line.
    unwritten_events.resize(unwritten_events.rfind('\n') + 1);
    queue_records.clear();
    return std::vector{make_frame(wire::StopRequestT{.keeps_queue = keeps_queue})};
  };
  try {
    tree.exchange_frames(make_requests, [&](const Frame& frame) {
      if (const auto* part = get_header<wire::LogContent>(frame)) {
        unwritten_events += as_string_view(frame.payload.get_span());
        if (!part->is_last()) return false;
        save_events();
        tree.get_connection().send_frame(make_frame(wire::LogReceiptT{}));
      } else if (const auto* content = get_header<wire::QueueContent>(frame)) {
        queue_records += as_string_view(frame.payload.get_span());
        if (!content->is_last()) return false;
        save_final_queue(log_sync, tree, std::exchange(queue_records, {}));
        tree.get_connection().send_frame(make_frame(wire::QueueReceiptT{}));
      } else if (const auto* answer = get_header<wire::StopAccepted>(frame)) {
        is_queue_kept = answer->keeps_queue();
        if (is_queue_kept && !keeps_queue) {
          print_diagnostic("banyan: the tree was already stopping, and keeps its queued jobs\n");
        }
      } else if (frame.type == kFrameType<wire::QueueStoreState>) {
        throw_if_unstored(wait_for_stored_queue(tree, log_sync, kQueueWriteTimeout));
      } else if (const auto refusal = unpack_header<wire::SubmissionRefusedT>(frame)) {
        throw std::runtime_error("--keep-queue: " + refusal->reason);
      }
      return frame.type == kFrameType<wire::TreeStopped>;
    });
  } catch (const TreeLostError& error) {
    save_events();
    if (error.is_stop_confirmed && error.state == TreeLostError::State::kGone) {
      record_stop(log_sync, tree, is_queue_kept);
    }
    throw;
  }
  record_stop(log_sync, tree, is_queue_kept);
}

}  // namespace

int execute_stop_command(const std::string& tree_path, bool keeps_queue) {
  const std::string file_path = resolve_tree_path(tree_path);
  const TreeFile tree = read_tree_file(file_path);
  const uint64_t incarnation = tree.root.incarnation;
  EventLogSync log_sync(file_path);
  log_sync.set_tree(tree, /*hosts=*/{});
  std::signal(SIGPIPE, SIG_IGN);  // stderr may be a pipe without a reader
  bool has_lost_events = false;
  std::vector removed_paths{file_path, get_live_nodes_path(file_path)};
  try {
    request_stop(file_path, keeps_queue, log_sync, has_lost_events);
  } catch (const TreeLostError& error) {
    if (error.state == TreeLostError::State::kUnknown) throw;
    if (error.state == TreeLostError::State::kPartlyGone) {
      if (!holds_tree(file_path, incarnation)) throw;
      // The silent nodes may be running behind a partition, so their key must not be lost.
      const std::string new_path = fmt::format("{}.{:016x}", file_path, incarnation);
      std::filesystem::rename(file_path, new_path);
      throw std::runtime_error(
          fmt::format("{}; some of its processes have ended, and no node answers. The tree file "
                      "is now {}; stop that one if the silent hosts are still running",
                      error.what(), new_path));
    }
    if (error.state == TreeLostError::State::kRefused) {
      ensure_tree_end(file_path, tree);
      print_diagnostic("banyan: the tree of {} is not running\n", file_path);
    } else {
      print_diagnostic("banyan: {}\n", error.what());
    }
    // `start --resume` must then ask the added nodes too.
    if (!error.is_stop_confirmed) removed_paths.pop_back();
  }
  for (const std::string& path : removed_paths) {
    if (holds_tree(path, incarnation)) std::filesystem::remove(path);
  }
  log_sync.sync_log();
  return has_lost_events ? kLaunchFailureStatus : 0;
}

}  // namespace banyan::cli
