#pragma once

#include <map>
#include <set>

#include "core/mesh/mesh.hpp"

namespace banyan {

// A daemon's client service: it tells each client where the current root listens, and relays the
// link of a client that has no path to it.
class RootDirectory : private LinkHandler {
 public:
  RootDirectory(Transport& transport, const Mesh& mesh) : transport_(transport), mesh_(mesh) {
    transport.set_handler(this);
  }

  // This daemon exits before the root, so it cannot relay the confirmation of a stop.
  void report_tree_stopping();

 private:
  void on_link_connected(LinkId /*link*/) override {}
  void on_link_closed(LinkId link, CloseReason reason, const std::string& detail) override;
  void on_frame(LinkId link, const Frame& frame) override;

  Transport& transport_;
  const Mesh& mesh_;
  std::map<LinkId, LinkId> relayed_links_;  // has both directions
  std::set<LinkId> client_links_;           // of those
};

}  // namespace banyan
