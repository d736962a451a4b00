#include "cli/steps/reservation.hpp"

#include <fmt/format.h>

#include "core/base/version.hpp"
#include "core/job/reservation.hpp"
#include "core/job/slot_allocation.hpp"
#include "os/io/io.hpp"
#include "wire/reservation_generated.h"

namespace banyan::cli {
namespace {

wire::ReservationT read_message(const std::string& path) {
  const std::string content = os::read_private_file(path, kMaxFrameSize);
  const auto frame = decode_frame(Bytes::copy_from(as_byte_span(content)));
  auto message = frame ? unpack_header<wire::ReservationT>(*frame) : std::nullopt;
  if (!message || !JobMap::from_blocks(message->reserved_map) ||
      message->daemon_node >= kNodeIndexLimit) {
    throw std::runtime_error(path + " is not a reservation file");
  }
  if (message->version != get_version()) {
    throw std::runtime_error(fmt::format("the member runs under banyan {}, but this is version {}",
                                         message->version, get_version()));
  }
  return std::move(*message);
}

}  // namespace

wire::TreeDescriptionT Reservation::restrict_description(wire::TreeDescriptionT description) const {
  description.slot_counts.assign(description.hosts.size(), 0);
  add_rank_counts(map, description.slot_counts);
  const IndexSet all_nodes({0, static_cast<uint32_t>(description.hosts.size())});
  description.reserve_nodes = (all_nodes - map.get_all_nodes()).to_wire();
  description.drained_nodes.clear();
  description.replaced_nodes.clear();
  return description;
}

Reservation read_reservation(const std::string& path) try {
  const wire::ReservationT message = read_message(path);
  TreeFile tree{.key = message.key, .root = {*message.root->endpoint, message.root->incarnation}};
  if (message.daemon) {
    tree.nodes.resize(message.daemon_node);
    tree.nodes.push_back({*message.daemon->endpoint, message.daemon->incarnation});
  }
  return {message.run_id, JobMap::from_blocks(message.reserved_map).value(), std::move(tree)};
} catch (const std::runtime_error& error) {
  throw std::runtime_error(
      fmt::format("cannot start a step: {}. {} is valid only on the host of a running --reserve "
                  "script; unset it to launch on other nodes",
                  error.what(), kReservationVariable));
}

}  // namespace banyan::cli
