#include "core/launch/root_launch.hpp"

#include <fmt/format.h>

#include <unordered_map>
#include <unordered_set>

#include "core/launch/host_name.hpp"

namespace banyan {
namespace {

constexpr size_t kMaxNamedHostCount = 16;

wire::TicketT make_ticket_template(const wire::TreeOptionsT& options,
                                   const std::vector<uint8_t>& key) {
  wire::TicketT ticket;
  ticket.version = BANYAN_VERSION;
  ticket.key = key;
  ticket.options = std::make_unique<wire::TreeOptionsT>(options);
  return ticket;
}

}  // namespace

RootLaunch::RootLaunch(LaunchPorts ports, const NodeEntry& self, const wire::TreeSpecT& tree_spec,
                       const std::vector<uint8_t>& key, LaunchCallbacks callbacks)
    : SpawnTree(ports, self, make_ticket_template(*tree_spec.options, key)),
      self_(self),
      callbacks_(std::move(callbacks)),
      slot_count_(static_cast<uint32_t>(tree_spec.hosts.size())),
      timeout_timer_(ports.scheduler) {
  if (const uint64_t timeout_ms = tree_spec.launch_timeout_ms) {
    timeout_timer_.start(std::chrono::milliseconds(timeout_ms),
                         [this, timeout_ms] { handle_timeout(timeout_ms); });
  }
  start_subtree(0, tree_spec.hosts, Duration::zero());
}

void RootLaunch::on_progress(std::vector<std::unique_ptr<wire::CallbackT>> callbacks,
                             const IndexSet& returned_slots) {
  for (const auto& callback : callbacks) {
    entries_.emplace(callback->slot,
                     NodeEntry{std::move(*callback->endpoint), callback->incarnation});
  }
  if (!returned_slots.empty()) get_spawn_queue().add_direct_slots(returned_slots);
  if (entries_.size() == slot_count_) commit_table();
}

void RootLaunch::on_subtree_failed(SlotIndex slot, const std::string& cause) {
  timeout_timer_.cancel();
  callbacks_.on_failed(fmt::format("launch failed on host {}: {}", get_host(slot), cause));
}

void RootLaunch::commit_table() {
  timeout_timer_.cancel();
  std::vector<NodeEntry> nodes;
  std::unordered_map<std::string_view, uint32_t> machine_indexes;
  for (auto& [slot, entry] : std::exchange(entries_, {})) {
    const std::string_view machine = strip_user_name(get_host(slot));
    entry.machine_index =
        machine_indexes.try_emplace(machine, machine_indexes.size()).first->second;
    nodes.push_back(std::move(entry));
    node_slots_.push_back(slot);
  }
  auto table =
      std::make_shared<NodeTable>(get_options().radix, self_, nodes, get_options().is_resident);
  commit_subtree(table->get_frame());
  callbacks_.on_committed(std::move(table), kRootNode);
}

void RootLaunch::handle_timeout(uint64_t timeout_ms) {
  IndexSet slots = get_unresponsive_slots();
  if (slots.empty()) {
    for (SlotIndex slot = 0; slot < slot_count_; ++slot) {
      if (!entries_.contains(slot)) slots.insert(slot);
    }
  }
  abort_subtree();
  callbacks_.on_failed(fmt::format(
      "launch timed out after {:g} s (--launch-timeout) with {} of {} daemons started: no response "
      "from {}",
      static_cast<double>(timeout_ms) / 1000, entries_.size(), slot_count_, format_hosts(slots)));
}

std::string RootLaunch::format_hosts(const IndexSet& slots) const {
  std::unordered_set<std::string_view> hosts;
  std::vector<std::string_view> named_hosts;
  for (const SlotIndex slot : slots.to_vector()) {
    if (hosts.insert(get_host(slot)).second && named_hosts.size() < kMaxNamedHostCount) {
      named_hosts.emplace_back(get_host(slot));
    }
  }
  std::string text =
      fmt::format("{} {}", hosts.size() == 1 ? "host" : "hosts", fmt::join(named_hosts, ", "));
  if (hosts.size() > named_hosts.size()) {
    text += fmt::format(" and {} more", hosts.size() - named_hosts.size());
  }
  return text;
}

}  // namespace banyan
