#pragma once

#include "cli/resident/tree_connection.hpp"
#include "net/local/frame_stream.hpp"

namespace banyan::cli {

// Presents the remote root of a resident tree as the local socket that a Launcher expects.
class RootRelay {
 public:
  RootRelay(asio::io_context& context, TreeConnection& connection, os::FileDescriptor socket);

 private:
  void forward_to_launcher(const Frame& frame);
  void handle_progress();

  TreeConnection& connection_;
  std::optional<net::FrameStream> launcher_;
  bool is_root_lost_ = false;
};

}  // namespace banyan::cli
