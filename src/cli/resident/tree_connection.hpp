// A client's link to the current root of a resident tree.
//
// It tries the root that the tree file names. If that one does not answer at once, it asks the
// nodes in turn where the root is, and tries every root that they name. The first to answer wins.
#pragma once

#include <map>
#include <stdexcept>

#include "cli/resident/tree_file.hpp"
#include "core/base/index_set.hpp"
#include "net/asio_scheduler.hpp"
#include "net/local/local_link_transport.hpp"
#include "net/network.hpp"
#include "wire/resident_generated.h"

namespace banyan::cli {

// Every node has refused the connection.
class TreeNotRunningError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

class TreeConnection : private LinkHandler {
 public:
  struct Callbacks {
    std::function<void(const Frame&)> on_frame;
    std::function<void()> on_closed;
  };

  // Throws UsageError if the tree file is unusable.
  TreeConnection(asio::io_context& context, const std::string& tree_path);

  // Runs the event loop until a root has answered. Throws std::runtime_error if none does. May be
  // called again after on_closed.
  wire::TreeDescriptionT connect_to_root();
  // Must be called before the event loop runs again.
  void set_callbacks(Callbacks callbacks) { callbacks_ = std::move(callbacks); }
  void send_frame(Frame frame) { transport_.send_frame(root_link_, std::move(frame)); }
  // Lets the root send more. Of the frames received, the caller still holds `held_bytes`.
  void release_frames(size_t held_bytes);
  void close_link();

 private:
  void on_link_connected(LinkId /*link*/) override {}
  void on_frame(LinkId link, const Frame& frame) override;
  void on_link_closed(LinkId link, CloseReason reason, const std::string& detail) override;

  LinkId send_hello(const Endpoint& endpoint, uint64_t incarnation);
  void try_root(const Endpoint& endpoint, uint64_t incarnation);
  void query_nodes(size_t node_count);
  void schedule_queries(size_t node_count);
  void end_search();

  asio::io_context& context_;
  TreeFileReader tree_;
  net::AsioScheduler scheduler_;
  std::optional<net::Network> network_;  // not needed for a root on this machine
  net::LocalLinkTransport transport_;
  Callbacks callbacks_;
  LinkId root_link_ = 0;
  size_t unreleased_bytes_ = 0;

  // The state of the search.
  std::optional<wire::TreeDescriptionT> description_;
  std::map<LinkId, uint64_t> candidate_roots_;  // with their incarnations
  std::map<LinkId, NodeIndex> queried_nodes_;
  IndexSet refusing_nodes_;
  NodeIndex next_node_ = 0;
  bool has_queried_nodes_ = false;
  std::string last_failure_ = "no answer";
  Timer query_timer_;
};

}  // namespace banyan::cli
