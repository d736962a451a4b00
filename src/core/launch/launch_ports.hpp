// What the launch protocol needs from its process, and what it reports to it.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "core/base/scheduler.hpp"
#include "core/base/transport.hpp"
#include "core/topology/node_table.hpp"
#include "wire/launch_generated.h"

namespace banyan {

// An index into TreeSpec.hosts. A daemon has a slot from its spawn, and a NodeIndex only from the
// commit, where it finds its incarnation in the table.
using SlotIndex = uint32_t;

// A compute node that cannot connect to a host within this time leaves that host to the root.
inline constexpr std::chrono::seconds kSpawnConnectTimeout{5};

class Spawner {
 public:
  using FailureHandler = std::function<void(const std::string& cause)>;

  virtual ~Spawner() = default;
  // Starts a daemon on ticket.host. on_failure runs at most once, and never inside this call.
  // Success is not reported: the daemon calls back. A slot is spawned again only after
  // cancel_spawns.
  virtual void start_spawn(const wire::TicketT& ticket, FailureHandler on_failure) = 0;
  // Ends every spawn in flight. No FailureHandler runs afterwards. May be called from one.
  virtual void cancel_spawns() = 0;
  // The launch is committed: the daemons of a resident tree must now outlive this process.
  virtual void commit_spawns() {}
};

struct LaunchPorts {
  Scheduler& scheduler;
  Transport& transport;
  Spawner& spawner;
  // Optional. The table has passed `link`, so another protocol may take over its connection.
  std::function<void(LinkId link, uint64_t child_incarnation)> release_child_link;
  std::function<void(LinkId link)> release_parent_link;
};

// Exactly one of on_committed and on_failed runs, once. None may destroy its caller.
struct LaunchCallbacks {
  // Not on the root. The parent has answered this daemon's callback, so the starter may exit with
  // status 0. For the loser of a doubled spawn, on_failed follows at once.
  std::function<void()> on_called_back;
  std::function<void(std::shared_ptr<const NodeTable>, NodeIndex self)> on_committed;
  // The process should exit, and has nothing left to send. On the root, `reason` names the host and
  // the cause. On a daemon it belongs on the starter's stderr, unless on_called_back has run.
  std::function<void(const std::string& reason)> on_failed;
  // Optional; only on the root, before on_committed. A host was replaced, or stalls the launch.
  std::function<void(const std::string& message)> on_warning;
  // Optional; only on the root, in place of on_committed, for daemons that join a running tree.
  // They wait for RootLaunch::commit_joined_table.
  std::function<void(const std::map<SlotIndex, NodeEntry>&)> on_daemons_ready;
};

}  // namespace banyan
