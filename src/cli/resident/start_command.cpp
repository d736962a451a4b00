#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>

#include "cli/hosts/allocation.hpp"
#include "cli/launch/root_process.hpp"
#include "cli/resident/commands.hpp"
#include "cli/resident/event_log.hpp"
#include "cli/resident/event_log_sync.hpp"
#include "cli/resident/queue_takeover.hpp"
#include "cli/resident/tree_client.hpp"
#include "cli/text/diagnostic.hpp"
#include "cli/text/usage_error.hpp"
#include "net/address.hpp"
#include "net/local/frame_stream.hpp"
#include "wire/dispatcher.hpp"
#include "wire/launcher_generated.h"

namespace banyan::cli {
namespace {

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
void wait_for_successor(const TreeFile& tree, const std::string& tree_path,
                        const QueueTakeover& takeover) {
  takeover.publish_tree(tree);
  try {
    TreeClient(tree_path).commit_requests({});
  } catch (const TreeLostError& error) {
    if (error.state == TreeLostError::State::kGone) std::filesystem::remove(tree_path);
    throw std::runtime_error(
        fmt::format("the root daemon terminated unexpectedly, and {}", error.what()));
  }
}

// Throws if the tree does not start. Closing root_socket then ends it.
void wait_for_tree(os::FileDescriptor root_socket, const std::string& tree_path,
                   const QueueTakeover& takeover) {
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
    takeover.publish_tree(tree.value(), [&] {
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
  wait_for_successor(*tree, tree_path, takeover);
}

}  // namespace

int execute_start_command(const std::string& tree_path, const StartRequest& request,
                          const EntryPoints& entry_points,
                          const std::function<ResumedQueue(const std::string&)>& load_queue) {
  wire::TreeSpecT spec = make_resident_tree_spec(request);
  const std::string file_path = resolve_tree_path(tree_path);
  check_tree_file_path(file_path, /*is_replaced=*/load_queue != nullptr);
  const std::string log_path = get_event_log_path(file_path);
  check_event_log_path(log_path);
  spec.options->event_log_path = log_path;
  if (std::error_code error; spec.options->spawn_method == wire::SpawnMethod::Ssh) {
    spec.options->ssh_directory = std::filesystem::current_path(error);
  }
  const QueueTakeover takeover(
      file_path, load_queue ? std::optional(load_queue(file_path)) : std::nullopt, spec);
  wait_for_tree(fork_root(entry_points, spec).socket, file_path, takeover);
  // No later root may still hold the resumed jobs back.
  if (load_queue) TreeClient(file_path).commit_requests({});
  EventLogSync(file_path).sync_log();
  return 0;
}

}  // namespace banyan::cli
