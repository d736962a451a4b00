// The orderly end of the tree. Failure detection stops from the root down, and processes exit from
// the leaves up, so no exit looks like a crash. A daemon that the order does not reach ends through
// failure detection.
#pragma once

#include <functional>
#include <vector>

#include "core/mesh/mesh.hpp"

namespace banyan {

class Shutdown {
 public:
  struct Callbacks {
    std::function<void()> on_stopping;
    // The process may exit once its queued frames are written.
    std::function<void()> on_stopped;
  };

  Shutdown(Mesh& mesh, Callbacks callbacks);

  void stop_subtree();
  // Whether a daemon of the subtree has not answered, and may still be running.
  bool has_timed_out() const { return has_timed_out_; }

 private:
  void restrict_reconnects();
  void finish_shutdown();

  Mesh& mesh_;
  Callbacks callbacks_;
  bool is_stopping_ = false;
  bool has_timed_out_ = false;
  std::vector<NodeIndex> running_children_;
  Timer timeout_;
};

}  // namespace banyan
