#include "cli/resident/tree_client.hpp"

#include <fmt/format.h>

#include "cli/resident/live_nodes_file.hpp"
#include "cli/resident/tree_end.hpp"
#include "core/base/version.hpp"
#include "os/io/liveness_lock.hpp"

namespace banyan::cli {
namespace {

// At a stop, the root exits after the nodes.
constexpr std::chrono::seconds kRootExitTimeout{3};

}  // namespace

TreeClient::TreeClient(const std::string& tree_path, std::chrono::seconds search_timeout,
                       bool is_long_lived, std::function<void()> check_interruption,
                       TreeRelease release)
    : TreeClient(tree_path, read_tree_file(tree_path), /*dead_nodes=*/{}, search_timeout,
                 is_long_lived, std::move(check_interruption), release) {}

TreeClient::TreeClient(std::string tree_path, TreeFile tree, const IndexSet& dead_nodes,
                       std::chrono::seconds search_timeout, bool is_long_lived,
                       std::function<void()> check_interruption, TreeRelease release)
    : tree_path_(std::move(tree_path)),
      search_timeout_(search_timeout),
      check_interruption_(std::move(check_interruption)),
      tree_(std::move(tree)),
      transport_(context_, tree_.key,
                 [this]() -> Transport& {
                   network_.emplace(context_, context_,
                                    net::NetworkOptions{.key = tree_.key, .is_listening = false});
                   return network_->get_transport(net::Service::kClient);
                 }),
      connection_(scheduler_, transport_, tree_.root, [this] {
        parse_nodes(tree_, tree_path_);
        return load_live_nodes(tree_path_, tree_);
      }) {
  connection_.set_search_timeout(search_timeout);
  connection_.set_dead_nodes(dead_nodes);
  connection_.set_long_lived(is_long_lived);
  bool is_connected = false;
  run_until(is_connected, {.on_connected = [&] { is_connected = true; }});
  if (get_description().version != get_version() &&
      (release != TreeRelease::kAny || !get_description().knows_stable_protocol)) {
    throw VersionMismatchError(
        fmt::format("the tree runs banyan {0}, but this is version {1}; use the command of {0}",
                    get_description().version, get_version()));
  }
}

void TreeClient::run_until(const bool& is_done, RootConnection::Callbacks callbacks) {
  std::optional<RootConnection::Failure> failure;
  callbacks.on_failed = [&](const RootConnection::Failure& cause) { failure = cause; };
  connection_.set_callbacks(std::move(callbacks));
  connection_.connect_to_root();
  while (!is_done && !failure) {
    context_.run_one();
    if (check_interruption_) check_interruption_();
  }
  connection_.set_callbacks({});
  if (is_done || !failure) return;
  if (tree_.loopback_scope && !is_current_loopback_scope(*tree_.loopback_scope)) {
    throw TreeLostError(
        TreeLostError::State::kUnknown,
        fmt::format("the tree of {} listens on the loopback interface of {}, in another host or "
                    "network namespace; run the command there, or remove the file if that is gone",
                    tree_path_, tree_.loopback_scope->host));
  }
  if (failure->is_tree_gone) {
    // After a confirmed stop, a remaining lock is that of a replaced root or of a blocked write.
    for (const std::string& path : {tree_path_, tree_.original_path}) {
      const bool is_locked = !parse_nodes(tree_, tree_path_).empty() &&
                             !os::wait_for_liveness_lock_release(
                                 path, tree_.nodes.front().incarnation, kRootExitTimeout);
      if (failure->is_stop_confirmed) break;
      if (!is_locked) continue;
      throw TreeLostError(
          TreeLostError::State::kUnknown,
          fmt::format("cannot reach the tree of {}, but its root still holds a lock on that file; "
                      "a firewall may reject this host's connections: {}",
                      path, failure->detail));
    }
    if (!failure->is_stop_confirmed && !is_tree_end_proven(tree_path_, tree_)) {
      throw TreeLostError(
          TreeLostError::State::kRefused,
          fmt::format("the tree of {} has ended, or a firewall rejects this host's connections: {}",
                      tree_path_, failure->detail),
          *failure);
    }
    throw TreeLostError(
        TreeLostError::State::kGone,
        fmt::format("the tree of {} is not running: {}", tree_path_, failure->detail), *failure);
  }
  throw TreeLostError(
      failure->is_partly_gone ? TreeLostError::State::kPartlyGone : TreeLostError::State::kUnknown,
      fmt::format("cannot reach the tree of {} within {} s: {}", tree_path_,
                  search_timeout_.count(), failure->detail),
      *failure);
}

void TreeClient::exchange_frames(const std::function<std::vector<Frame>()>& make_requests,
                                 const AnswerHandler& handle_answer) {
  const auto send_requests = [&] {
    for (Frame& request : make_requests()) connection_.send_frame(std::move(request));
  };
  if (connection_.is_connected()) send_requests();
  bool is_answered = false;
  const auto on_frame = [&](const Frame& frame) {
    is_answered = is_answered || handle_answer(frame);
  };
  run_until(is_answered, {.on_connected = send_requests, .on_frame = on_frame});
}

void TreeClient::exchange_frames(const Frame& request, const AnswerHandler& handle_answer) {
  exchange_frames([&] { return std::vector{request}; }, handle_answer);
}

void TreeClient::commit_requests(std::vector<Frame> requests) {
  const uint64_t request_count = requests.size();
  requests.push_back(make_frame(wire::CommitRequestT{.request_count = request_count}));
  exchange_frames([&] { return requests; },
                  [&](const Frame& frame) {
                    const auto* committed = get_header<wire::RequestsCommitted>(frame);
                    return committed != nullptr && committed->request_count() == request_count;
                  });
}

}  // namespace banyan::cli
