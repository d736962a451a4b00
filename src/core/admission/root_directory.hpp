#pragma once

#include "core/mesh/mesh.hpp"
#include "wire/resident_generated.h"

namespace banyan {

// A daemon's client service: it tells each client where the current root listens.
class RootDirectory : private LinkHandler {
 public:
  RootDirectory(Transport& transport, const Mesh& mesh) : transport_(transport), mesh_(mesh) {
    transport.set_handler(this);
  }

 private:
  void on_link_connected(LinkId /*link*/) override {}
  void on_link_closed(LinkId /*link*/, CloseReason /*reason*/,
                      const std::string& /*detail*/) override {}

  void on_frame(LinkId link, const Frame& /*hello*/) override {
    const NodeEntry root = mesh_.get_entry(kRootNode);
    wire::RootLocationT location;
    location.root = std::make_unique<wire::RootEntryT>();
    location.root->endpoint = std::make_unique<Endpoint>(root.endpoint);
    location.root->incarnation = root.incarnation;
    transport_.send_frame(link, make_frame(location));
    transport_.close_link(link);
  }

  Transport& transport_;
  const Mesh& mesh_;
};

}  // namespace banyan
