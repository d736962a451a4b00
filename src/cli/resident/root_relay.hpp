#pragma once

#include "cli/resident/tree_client.hpp"
#include "core/admission/submitter.hpp"
#include "net/local/frame_stream.hpp"

namespace banyan::cli {

// Presents the roots of a resident tree as the one local socket that a Launcher expects.
class RootRelay {
 public:
  RootRelay(TreeClient& tree, const wire::SubmitOptionsT& options, os::FileDescriptor socket);

 private:
  void forward_to_root(const Frame& frame);
  void forward_to_launcher(const Frame& frame);
  void send_heartbeat();

  RootConnection& connection_;
  Submitter submitter_;
  net::FrameStream launcher_;
  Timer heartbeat_timer_;
};

}  // namespace banyan::cli
