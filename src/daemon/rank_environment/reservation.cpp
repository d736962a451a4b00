#include "daemon/rank_environment/reservation.hpp"

#include <mutex>
#include <set>

#include "os/io/abstract_name.hpp"

namespace banyan {
namespace {

// Process-wide, like the sockets that it annotates.
struct HeldNames {
  std::mutex mutex;
  std::set<std::string> names;
};

HeldNames& get_held_names() {
  static HeldNames held;
  return held;
}

}  // namespace

std::optional<Reservation> Reservation::acquire(const std::string& name) {
  HeldNames& held = get_held_names();
  const std::lock_guard lock(held.mutex);
  os::FileDescriptor socket = os::bind_abstract_name(name);
  if (!socket) return std::nullopt;
  held.names.insert(name);
  return Reservation(name, std::move(socket));
}

Holder Reservation::find_holder(const std::string& name) {
  HeldNames& held = get_held_names();
  const std::lock_guard lock(held.mutex);
  if (held.names.contains(name)) return Holder::kThisDaemon;
  return os::bind_abstract_name(name) ? Holder::kNone : Holder::kOtherProcess;
}

Reservation::~Reservation() {
  if (!socket_) return;
  HeldNames& held = get_held_names();
  const std::lock_guard lock(held.mutex);
  held.names.erase(name_);
  socket_.reset();
}

}  // namespace banyan
