#pragma once

#include <stdexcept>

#include "cli/resident/tree_file.hpp"
#include "core/admission/root_connection.hpp"
#include "net/asio_scheduler.hpp"
#include "net/local/local_link_transport.hpp"
#include "net/tcp/network.hpp"

namespace banyan::cli {

class TreeLostError : public std::runtime_error {
 public:
  enum class State : uint8_t {
    kGone,        // the stop is confirmed, or is_tree_end_proven is true after the refusals
    kRefused,     // every node has refused the connection, which a firewall does too
    kPartlyGone,  // some processes have refused it, and the others are silent
    kUnknown,
  };

  TreeLostError(State state, const std::string& message,
                const RootConnection::Failure& failure = {})
      : runtime_error(message),
        state(state),
        is_stop_confirmed(failure.is_stop_confirmed),
        unrefused_nodes(failure.unrefused_nodes) {}

  bool is_refused_or_gone() const { return state == State::kGone || state == State::kRefused; }

  State state;
  // As in RootConnection::Failure.
  bool is_stop_confirmed;
  IndexSet unrefused_nodes;
};

class VersionMismatchError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// kAny: the caller sends only requests of the stable protocol (docs/wire-protocol.md).
enum class TreeRelease : uint8_t { kSame, kAny };

// Blocking requests to a resident tree, which outlast the loss of its root. They throw
// TreeLostError if no root answers.
class TreeClient {
 public:
  // Returns true once the request is answered.
  using AnswerHandler = std::function<bool(const Frame&)>;

  // Connects. Throws UsageError if the tree file is unusable, or VersionMismatchError.
  // check_interruption runs after each event of a blocking call, and may throw.
  explicit TreeClient(const std::string& tree_path,
                      std::chrono::seconds search_timeout = client_timing::kClientTimeout,
                      bool is_long_lived = false, std::function<void()> check_interruption = {},
                      TreeRelease release = TreeRelease::kSame);
  // For a file that is already read, and may be gone. The tree counts as ended without a refusal
  // from dead_nodes.
  TreeClient(std::string tree_path, TreeFile tree, const IndexSet& dead_nodes,
             std::chrono::seconds search_timeout, bool is_long_lived,
             std::function<void()> check_interruption, TreeRelease release);

  // Sends the requests, and again on each new link, until they are answered. They must be
  // idempotent.
  void exchange_frames(const std::function<std::vector<Frame>()>& make_requests,
                       const AnswerHandler& handle_answer);
  void exchange_frames(const Frame& request, const AnswerHandler& handle_answer);
  // Returns once the requests will survive the root.
  void commit_requests(std::vector<Frame> requests);

  asio::io_context& get_context() { return context_; }
  Scheduler& get_scheduler() { return scheduler_; }
  const TreeFile& get_tree_file() const { return tree_; }
  bool is_searching() const { return connection_.is_searching(); }
  RootConnection& get_connection() { return connection_; }
  const wire::TreeDescriptionT& get_description() const { return connection_.get_description(); }

 private:
  void run_until(const bool& is_done, RootConnection::Callbacks callbacks);

  asio::io_context context_;
  std::string tree_path_;
  std::chrono::seconds search_timeout_;
  std::function<void()> check_interruption_;
  TreeFile tree_;
  net::AsioScheduler scheduler_{context_};
  std::optional<net::Network> network_;  // not needed for a root on this machine
  net::LocalLinkTransport transport_;
  RootConnection connection_;
};

}  // namespace banyan::cli
