#include "cli/nodes/add_nodes_command.hpp"

#include <asio/ip/host_name.hpp>
#include <csignal>
#include <deque>
#include <filesystem>

#include "cli/resident/event_log.hpp"
#include "cli/resident/live_nodes_file.hpp"
#include "cli/resident/node_commands.hpp"
#include "cli/resident/store_process.hpp"
#include "cli/resident/tree_client.hpp"
#include "cli/text/diagnostic.hpp"
#include "cli/text/usage_error.hpp"
#include "core/base/host_ranges.hpp"
#include "core/join/host_index.hpp"
#include "core/join/join_coordinator.hpp"
#include "core/launch/host_name.hpp"
#include "os/io/file_content.hpp"
#include "os/process/resources.hpp"
#include "spawn/bootstrap.hpp"
#include "wire/status_generated.h"

namespace banyan::cli {
namespace {

constexpr size_t kMaxHostRangeCount = 8;
// The bound on the detection of a death.
constexpr std::chrono::seconds kVerdictTimeout{10};
constexpr std::chrono::milliseconds kVerdictPollInterval{100};

struct NewNode {
  std::string host;
  uint32_t slot_count = 0;
};

template <typename Answer>
Answer request_answer(TreeClient& tree, const Frame& request) {
  std::optional<Answer> answer;
  tree.exchange_frames(request, [&](const Frame& frame) {
    return (answer = unpack_header<Answer>(frame)).has_value();
  });
  return std::move(*answer);
}

IndexSet find_nodes_of_host(const wire::TreeDescriptionT& tree, const HostIndex& index,
                            const Host& host) {
  return index.find_nodes(list_host_names(set_host_aliases({host}, tree.launch_host)));
}

bool is_on_launch_host(const wire::TreeDescriptionT& tree) {
  return is_same_host(asio::ip::host_name(), tree.launch_host);
}

// A tree with local spawns and any other host was started with --spawn local, so its host names are
// labels.
bool has_only_launch_host(const wire::TreeDescriptionT& tree) {
  return std::ranges::all_of(tree.hosts, [&](const std::string& host) {
    return is_loopback_host(host) || is_same_host(host, tree.launch_host);
  });
}

// A loopback name in a tree means its launch host, but a spawn resolves it on this machine.
std::string get_spawn_destination(const wire::TreeDescriptionT& tree, const std::string& host) {
  if (!is_loopback_host(host) || is_on_launch_host(tree)) return host;
  return host.substr(0, host.size() - strip_user_name(host).size()) + tree.launch_host;
}

bool is_own_executable(const std::string& path) try {
  constexpr const char* kOwnPath = "/proc/self/exe";
  return std::filesystem::equivalent(path, kOwnPath) ||
         os::FilePartReader(path).compute_part_checksums() ==
             os::FilePartReader(kOwnPath).compute_part_checksums();
} catch (const std::system_error&) {
  return false;
}

// This command has the tree's version. If daemon_path on one of the tree's hosts is another file,
// the installation has moved since the tree started.
std::string find_daemon_path(const wire::TreeDescriptionT& tree, const std::string& daemon_path) {
  const bool is_on_tree_host =
      is_on_launch_host(tree) ||
      !HostIndex(tree.hosts).find_nodes(std::array{asio::ip::host_name()}).empty();
  if (!is_on_tree_host || is_own_executable(daemon_path)) return daemon_path;
  return std::filesystem::read_symlink("/proc/self/exe");
}

// A host that has just been restarted may still have a node that is not yet declared dead.
IndexSet wait_for_dead_nodes(TreeClient& tree, const HostList& hosts, uint32_t nodes_per_host) {
  IndexSet dead_nodes = IndexSet::from_wire(tree.get_description().dead_nodes);
  const HostIndex host_index(tree.get_description().hosts);
  IndexSet nodes;
  for (const Host& host : hosts) {
    const IndexSet live_nodes =
        find_nodes_of_host(tree.get_description(), host_index, host) - dead_nodes;
    if (live_nodes.size() >= nodes_per_host) nodes |= live_nodes;
  }
  const TimePoint deadline = tree.get_scheduler().get_time() + kVerdictTimeout;
  while (!nodes.empty() && tree.get_scheduler().get_time() < deadline) {
    const auto status = request_answer<wire::TreeStatusT>(tree, make_frame(wire::StatusRequestT{}));
    dead_nodes = IndexSet::from_wire(status.dead_nodes);
    nodes = nodes & IndexSet::from_wire(status.suspect_nodes);
    if (!nodes.empty()) tree.get_context().run_for(kVerdictPollInterval);
  }
  return dead_nodes;
}

std::vector<NewNode> list_new_nodes(TreeClient& tree, const wire::TreeOptionsT& options,
                                    const AddNodesRequest& request) {
  const bool is_local = options.spawn_method == wire::SpawnMethod::Local;
  if (is_local && options.interface != "lo" && !is_on_launch_host(tree.get_description())) {
    throw UsageError("the tree starts its daemons locally, so run this command on {}",
                     tree.get_description().launch_host);
  }
  if (request.local_node_count) {
    if (!is_local) throw UsageError("--local-nodes needs a tree that runs on one machine");
    const wire::TreeDescriptionT& description = tree.get_description();
    return std::vector<NewNode>(
        *request.local_node_count,
        {description.hosts.at(0), request.slots_per_node.value_or(description.slot_counts.at(0))});
  }
  const IndexSet dead_nodes = wait_for_dead_nodes(tree, request.hosts, options.nodes_per_host);
  const wire::TreeDescriptionT& description = tree.get_description();
  const HostIndex host_index(description.hosts);
  std::vector<NewNode> nodes;
  std::vector<std::string> complete_hosts;
  for (const Host& host : request.hosts) {
    const IndexSet host_nodes = find_nodes_of_host(description, host_index, host);
    if (is_local && host_nodes.empty() && has_only_launch_host(description)) {
      throw UsageError("the tree runs only on this machine, so {} cannot join it", host.name);
    }
    // A new host gets the slots of the first one.
    const NodeIndex model_node = host_nodes.empty() ? 0 : host_nodes.get_ranges().back().end - 1;
    const NewNode node{host_nodes.empty() ? host.name : description.hosts[model_node],
                       request.slots_per_node.value_or(
                           host.slot_count.value_or(description.slot_counts.at(model_node)))};
    if (node.slot_count > host.max_slot_count) {
      throw UsageError("{} slots exceed the max_slots of {}", node.slot_count, host.name);
    }
    const uint32_t live_count =
        (host_nodes - dead_nodes).size() + std::ranges::count(nodes, node.host, &NewNode::host);
    if (live_count >= options.nodes_per_host) {
      complete_hosts.push_back(host.name);
    } else {
      nodes.insert(nodes.end(), options.nodes_per_host - live_count, node);
    }
  }
  if (!complete_hosts.empty()) {
    print_diagnostic("banyan: already in the tree: {}\n",
                     format_host_ranges(complete_hosts, kMaxHostRangeCount));
  }
  return nodes;
}

// The daemons exit with this object, unless they have got their node table.
class JoinAttempt {
 public:
  JoinAttempt(const std::string& tree_path, TreeClient& tree, const wire::TreeSpecT& spec,
              std::span<const NewNode> nodes, uint32_t max_host_node_count)
      : tree_path_(tree_path),
        tree_(tree),
        nodes_(nodes),
        bootstrap_(
            tree.get_context(), tree.get_context(), spec, {},
            {.on_failed = [this](const std::string& reason) { report_failure(reason); },
             .on_warning = [](const std::string& text) { print_diagnostic("banyan: {}\n", text); },
             .on_daemons_ready = std::bind_front(&JoinAttempt::add_daemon_entries, this)}) {
    request_.max_host_node_count = max_host_node_count;
  }

  // Returns whether all nodes have joined.
  bool join_nodes() {
    while (request_.daemons.empty() && !has_failed_) tree_.get_context().run_one();
    if (has_failed_) return false;
    tree_.exchange_frames(make_frame(request_), std::bind_front(&JoinAttempt::handle_answer, this));
    return !has_failed_ && request_.daemons.size() == nodes_.size();
  }

 private:
  void report_failure(const std::string& reason) {
    print_diagnostic("banyan: {}\n", reason);
    has_failed_ = true;
  }

  void add_daemon_entries(const std::map<SlotIndex, NodeEntry>& entries) {
    for (const auto& [slot, entry] : entries) {
      request_.daemons.push_back(std::make_unique<wire::StartedDaemonT>());
      wire::StartedDaemonT& daemon = *request_.daemons.back();
      daemon.endpoint = std::make_unique<Endpoint>(entry.endpoint);
      daemon.incarnation = entry.incarnation;
      daemon.host = nodes_[slot].host;
      daemon.slot_count = nodes_[slot].slot_count;
    }
  }

  bool handle_answer(const Frame& frame) {
    if (frame.type == kFrameType<wire::NodesAdmitted> && !std::exchange(is_admitted_, true)) {
      const NodeTable table = NodeTable::from_frame(decode_frame(frame.payload).value()).value();
      // No node may run that a command could not find.
      save_live_nodes(tree_path_, tree_.get_tree_file(), table,
                      find_first_view(table).value().dead_nodes);
      bootstrap_.commit_joined_table(table);
    } else if (const auto refusal = unpack_header<wire::JoinRefusedT>(frame)) {
      report_failure(refusal->reason);
      return true;
    } else if (const auto result = unpack_header<wire::NodesJoinedT>(frame)) {
      std::vector<std::string> hosts;
      for (const NodeIndex node : IndexSet::from_wire(result->dead_nodes).to_vector()) {
        hosts.push_back(request_.daemons.at(node - result->first_node)->host);
      }
      if (hosts.empty()) return true;
      report_failure(
          fmt::format("{}: the daemon has started, but has exited or the tree cannot "
                      "reach it",
                      format_host_ranges(hosts, kMaxHostRangeCount)));
      return true;
    }
    return false;
  }

  const std::string& tree_path_;
  TreeClient& tree_;
  std::span<const NewNode> nodes_;
  wire::AddNodesT request_;
  bool is_admitted_ = false;
  bool has_failed_ = false;
  Bootstrap bootstrap_;
};

}  // namespace

int execute_add_nodes_command(const std::string& given_tree_path, const AddNodesRequest& request) {
  if (request.hosts.empty() == !request.local_node_count) {
    throw UsageError("give either HOSTS or --local-nodes");
  }
  std::signal(SIGPIPE, SIG_IGN);
  os::raise_descriptor_limit();
  const std::string tree_path =
      given_tree_path.empty() ? "" : std::filesystem::absolute(given_tree_path);
  TreeClient tree(tree_path);
  wire::TreeSpecT spec;
  spec.options = std::make_unique<wire::TreeOptionsT>(
      request_answer<wire::TreeOptionsT>(tree, make_frame(wire::TreeOptionsRequestT{})));
  spec.options->spare_node_count = 0;
  spec.options->spawn_faults.clear();
  spec.options->allows_missing_nodes = true;
  // The directory may have been renamed since the tree's start.
  if (const TreeFile& file = tree.get_tree_file();
      !holds_tree(file.original_path, file.root.incarnation) &&
      QueueDirectory(resolve_tree_path(tree_path))
          .is_owned_by(get_queue_owner(tree.get_description()))) {
    spec.options->event_log_path = get_event_log_path(tree_path);
  }
  spec.launch_timeout_ms =
      std::chrono::ceil<std::chrono::milliseconds>(request.launch_timeout).count();
  spec.key = tree.get_tree_file().key;
  const std::vector<NewNode> nodes = list_new_nodes(tree, *spec.options, request);
  const wire::TreeDescriptionT& description = tree.get_description();
  spec.options->daemon_path = find_daemon_path(description, spec.options->daemon_path);
  if (const auto reason =
          check_node_limits(description.hosts.size(),
                            IndexSet::from_wire(description.dead_nodes).size(), nodes.size())) {
    throw std::runtime_error(*reason);
  }
  // The ssh command and its arguments may be relative paths. This host may lack that directory.
  std::error_code ignored_error;
  std::filesystem::current_path(spec.options->ssh_directory, ignored_error);
  // Their links belong to the client's event loop.
  std::deque<JoinAttempt> attempts;
  bool have_all_joined = true;
  for (size_t offset = 0; offset < nodes.size(); offset += kMaxJoiningNodeCount) {
    const auto part = std::span(nodes).subspan(
        offset, std::min<size_t>(kMaxJoiningNodeCount, nodes.size() - offset));
    spec.hosts.clear();
    for (const NewNode& node : part) {
      spec.hosts.push_back(get_spawn_destination(description, node.host));
    }
    const uint32_t max_count = request.local_node_count ? 0 : spec.options->nodes_per_host;
    have_all_joined &= attempts.emplace_back(tree_path, tree, spec, part, max_count).join_nodes();
  }
  return have_all_joined ? 0 : kLaunchFailureStatus;
}

}  // namespace banyan::cli
