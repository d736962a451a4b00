#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>

#include "cli/hosts/allocation.hpp"
#include "cli/launch/root_process.hpp"
#include "cli/resident/commands.hpp"
#include "cli/resident/event_log.hpp"
#include "cli/resident/event_log_sync.hpp"
#include "cli/resident/tree_client.hpp"
#include "cli/stdio/termination_signals.hpp"
#include "cli/text/diagnostic.hpp"
#include "cli/text/usage_error.hpp"
#include "event_log/event_line.hpp"
#include "net/address.hpp"
#include "net/local/frame_stream.hpp"
#include "wire/client_relay_generated.h"
#include "wire/dispatcher.hpp"
#include "wire/launcher_generated.h"

namespace banyan::cli {
namespace {

// Longer than the detection of a silent node, which the root's handover of events may wait for.
constexpr std::chrono::seconds kInterruptedStopTimeout{10};

wire::TreeSpecT make_resident_tree_spec(StartRequest request) {
  apply_allocation(request.tree);
  if (request.tree.has_unknown_gpus && !request.slots_per_node) {
    throw UsageError("{}", kUnknownGpusMessage);
  }
  const HostList hosts = get_available_hosts(request.tree);
  const uint32_t nodes_per_host = request.tree.nodes_per_host;
  // This selects every node, and checks --ppn against the max_slots of the hosts.
  Placement nodes = place_ranks(hosts, {.ranks_per_node = request.slots_per_node.value_or(1),
                                        .nodes_per_host = nodes_per_host,
                                        .spare_node_count = request.spare_node_count});
  std::ranges::copy(nodes.spare_hosts, std::back_inserter(nodes.node_hosts));
  wire::TreeSpecT spec = make_tree_spec(request.tree, std::move(nodes.node_hosts));
  spec.options->is_resident = true;
  spec.options->spare_node_count = request.spare_node_count;
  const bool has_slot_counts =
      std::ranges::any_of(hosts, [](const Host& host) { return host.slot_count.has_value(); });
  for (const Host& host : hosts) {
    spec.slot_counts.insert(
        spec.slot_counts.end(), nodes_per_host,
        request.slots_per_node.value_or(host.slot_count.value_or(has_slot_counts ? 1 : 0)));
  }
  return spec;
}

// A tree that cannot write its log would lose every result at `stop`.
void check_event_log_path(const std::string& path) {
  struct stat status {};
  if (::lstat(path.c_str(), &status) != 0) return;
  if (!S_ISREG(status.st_mode)) {
    throw UsageError("the event log {} is {}; remove it, or choose another --tree path", path,
                     S_ISLNK(status.st_mode) ? "a symbolic link" : "not a regular file");
  }
  if (::access(path.c_str(), R_OK | W_OK) != 0) {
    throw UsageError("cannot read and write the event log {}: {}", path,
                     std::generic_category().message(errno));
  }
}

TreeFile make_tree_file(const wire::TreeCommittedT& message, const Bytes& payload) {
  const auto table = NodeTable::from_frame(decode_frame(payload).value_or(Frame{}));
  if (!table) throw std::runtime_error("the root daemon sent a malformed node table");
  TreeFile tree{.key = message.key, .root = table->get_entry(kRootNode)};
  for (NodeIndex node = 0; node < table->get_node_count(); ++node) {
    tree.nodes.push_back(table->get_entry(node));
  }
  if (std::ranges::all_of(net::get_addresses(tree.root.endpoint), &net::Address::is_loopback)) {
    tree.loopback_scope = get_loopback_scope();
  }
  return tree;
}

// The first root was lost after the commit. Throws if no other one takes over.
void wait_for_successor(const TreeFile& tree, const std::string& tree_path) {
  create_tree_file(tree_path, tree);
  try {
    TreeClient(tree_path).commit_requests({});
  } catch (const TreeLostError& error) {
    if (error.state == TreeLostError::State::kGone) std::filesystem::remove(tree_path);
    throw std::runtime_error(
        fmt::format("the root daemon terminated unexpectedly, and {}", error.what()));
  }
}

// Throws if the tree does not start. Closing root_socket then ends it.
void wait_for_tree(os::FileDescriptor root_socket, const std::string& tree_path) {
  asio::io_context context;
  Dispatcher<> answers;
  net::FrameStream root(context, std::move(root_socket),
                        {.on_frame = [&](const Frame& frame) { answers.dispatch_frame(frame); },
                         .on_closed = [&] { context.stop(); }});
  bool has_started = false;
  std::optional<TreeFile> tree;
  answers.add_handler<wire::TreeCommittedT>([&](const wire::TreeCommittedT& message,
                                                const Frame& frame) {
    tree = make_tree_file(message, frame.payload);
    tree->original_path = std::filesystem::weakly_canonical(std::filesystem::absolute(tree_path));
  });
  answers.add_handler<wire::TreeStartedT>([&](const wire::TreeStartedT&) {
    create_tree_file(tree_path, tree.value(), [&] {
      root.queue_frame(make_frame(wire::DetachTreeT{}));
      root.write_frames();
    });
    has_started = true;
  });
  answers.add_handler<wire::TreeFailedT>(
      [](const wire::TreeFailedT& failure) { throw std::runtime_error(failure.reason); });
  answers.add_handler<wire::WarningT>(
      [](const wire::WarningT& warning) { print_diagnostic("banyan: {}\n", warning.text); });
  context.run();
  if (has_started) return;
  if (!tree) throw std::runtime_error("the root daemon terminated unexpectedly");
  wait_for_successor(*tree, tree_path);
}

// Also saves the events that the root cannot write, whose last copy would end with it.
void request_stop(const std::string& tree_path, bool& has_lost_events) {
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
    return std::vector{make_frame(wire::StopRequestT{})};
  };
  try {
    tree.exchange_frames(make_requests, [&](const Frame& frame) {
      if (const auto* part = get_header<wire::LogContent>(frame)) {
        unwritten_events += as_string_view(frame.payload.get_span());
        if (!part->is_last()) return false;
        save_events();
        tree.get_connection().send_frame(make_frame(wire::LogReceiptT{}));
      }
      return frame.type == kFrameType<wire::TreeStopped>;
    });
  } catch (const TreeLostError&) {
    save_events();
    throw;
  }
}

}  // namespace

int execute_start_command(const std::string& tree_path, const StartRequest& request,
                          const EntryPoints& entry_points) {
  const wire::TreeSpecT spec = make_resident_tree_spec(request);
  const std::string file_path = resolve_tree_path(tree_path);
  check_tree_file_path(file_path);
  const std::string log_path = get_event_log_path(file_path);
  check_event_log_path(log_path);
  spec.options->event_log_path = log_path;
  wait_for_tree(fork_root(entry_points, spec).socket, file_path);
  EventLogSync(file_path).sync_log();
  return 0;
}

int execute_stop_command(const std::string& tree_path) {
  const std::string file_path = resolve_tree_path(tree_path);
  const TreeFile tree = read_tree_file(file_path);
  const uint64_t incarnation = tree.root.incarnation;
  EventLogSync log_sync(file_path);
  log_sync.set_tree(tree, /*hosts=*/{});
  std::signal(SIGPIPE, SIG_IGN);  // stderr may be a pipe without a reader
  bool has_lost_events = false;
  try {
    request_stop(file_path, has_lost_events);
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
    print_diagnostic("banyan: {}\n", error.what());
  }
  if (holds_tree(file_path, incarnation)) std::filesystem::remove(file_path);
  log_sync.sync_log();
  return has_lost_events ? kLaunchFailureStatus : 0;
}

}  // namespace banyan::cli
