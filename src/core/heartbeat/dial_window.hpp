// Limits the dials to each other machine that its kernel has not answered, as TCP limits segments.
// Otherwise the probes of a starved machine's many nodes fill its queues, and keep it silent.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "core/heartbeat/context.hpp"

namespace banyan::membership {

class DialWindow {
 public:
  // `open_link` returns 0 if the node no longer needs a link.
  DialWindow(const Context& context, std::function<LinkId(NodeIndex)> open_link)
      : context_(context), open_link_(std::move(open_link)), timer_(context.scheduler) {}

  // Dials inline if the window allows it, and otherwise in the order of the first requests.
  void request_dial(NodeIndex node);

 private:
  struct Dial {
    LinkId link;
    TimePoint time;
  };
  struct Machine {
    std::vector<Dial> dials;  // of the last round
    std::deque<NodeIndex> queued_nodes;
  };

  void dial_queued_nodes(Machine& machine);
  void update_machines();

  const Context& context_;
  std::function<LinkId(NodeIndex)> open_link_;
  std::map<uint32_t, Machine> machines_;  // by machine index
  Timer timer_;
};

}  // namespace banyan::membership
