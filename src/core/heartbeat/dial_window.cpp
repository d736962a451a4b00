#include "core/heartbeat/dial_window.hpp"

#include <algorithm>

#include "core/heartbeat/timing.hpp"

namespace banyan::membership {
namespace {

// Per machine and round.
constexpr size_t kMaxUnansweredDialCount = 8;

}  // namespace

void DialWindow::request_dial(NodeIndex node) {
  const NodeTable& table = *context_.table;
  const uint32_t machine_index = table.get_machine_index(node);
  if (machine_index == table.get_machine_index(context_.self)) {
    open_link_(node);
    return;
  }
  Machine& machine = machines_[machine_index];
  if (std::ranges::count(machine.queued_nodes, node) != 0) return;
  machine.queued_nodes.push_back(node);
  if (machine.queued_nodes.size() == 1) dial_queued_nodes(machine);
  if (machine.queued_nodes.empty()) return;
  timer_.start_unless_pending(kBatchDelay, [this] { update_machines(); });
}

void DialWindow::dial_queued_nodes(Machine& machine) {
  const TimePoint now = context_.get_time();
  if (machine.dials.size() == kMaxUnansweredDialCount) {
    std::erase_if(machine.dials, [&](const Dial& dial) {
      return dial.time <= now - kHeartbeatInterval ||
             !context_.transport.is_link_stalled(dial.link);
    });
  }
  for (; !machine.queued_nodes.empty() && machine.dials.size() < kMaxUnansweredDialCount;
       machine.queued_nodes.pop_front()) {
    if (const LinkId link = open_link_(machine.queued_nodes.front())) {
      machine.dials.push_back({link, now});
    }
  }
}

void DialWindow::update_machines() {
  for (auto& [index, machine] : machines_) {
    if (!machine.queued_nodes.empty()) dial_queued_nodes(machine);
  }
  std::erase_if(machines_, [](const auto& entry) { return entry.second.queued_nodes.empty(); });
  if (!machines_.empty()) timer_.start(kBatchDelay, [this] { update_machines(); });
}

}  // namespace banyan::membership
