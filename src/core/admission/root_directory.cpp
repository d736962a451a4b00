#include "core/admission/root_directory.hpp"

#include "wire/client_relay_generated.h"
#include "wire/resident_generated.h"

namespace banyan {
namespace {

// Each takes two descriptors. Further clients ask the next node.
constexpr size_t kMaxRelayedClientCount = 20;
// Long-lived clients leave this many to the others, such as `kill` and `stop`, which end them.
constexpr size_t kReservedClientCount = 4;

}  // namespace

void RootDirectory::on_frame(LinkId link, const Frame& frame) {
  if (const auto entry = relayed_links_.find(link); entry != relayed_links_.end()) {
    transport_.send_frame(entry->second, frame);
    return;
  }
  const NodeEntry root = mesh_.get_entry(kRootNode);
  wire::RootLocationT location;
  location.root = std::make_unique<wire::RootEntryT>();
  location.root->endpoint = std::make_unique<Endpoint>(root.endpoint);
  location.root->incarnation = root.incarnation;
  transport_.send_frame(link, make_frame(location));

  const auto* request = get_header<wire::RelayRequest>(frame);
  if (request == nullptr || request->root_incarnation() != root.incarnation ||
      relayed_links_.size() / 2 + (request->is_long_lived() ? kReservedClientCount : 0) >=
          kMaxRelayedClientCount) {
    transport_.close_link(link);
    return;
  }
  const LinkId root_link = transport_.open_link(root.endpoint, root.incarnation);
  relayed_links_.insert({{link, root_link}, {root_link, link}});
  client_links_.insert(link);
}

void RootDirectory::report_tree_stopping() {
  for (const LinkId link : client_links_) {
    transport_.send_frame(link, make_frame(wire::TreeStoppingT{}));
  }
}

void RootDirectory::on_link_closed(LinkId link, CloseReason /*reason*/,
                                   const std::string& /*detail*/) {
  if (const auto entry = relayed_links_.extract(link)) {
    relayed_links_.erase(entry.mapped());
    client_links_.erase(link);
    client_links_.erase(entry.mapped());
    transport_.close_link(entry.mapped());
  }
}

}  // namespace banyan
