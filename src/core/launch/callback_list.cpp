#include "core/launch/callback_list.hpp"

#include <algorithm>
#include <ranges>

namespace banyan {
namespace {

using AddressSpan = std::span<const wire::IpAddress>;

AddressSpan get_last_addresses(const wire::LaunchProgressT& progress) {
  for (const wire::RelayedCallback& callback : std::views::reverse(progress.callbacks)) {
    if (callback.address_count() != 0) {
      return AddressSpan(progress.addresses).last(callback.address_count());
    }
  }
  return {};
}

}  // namespace

wire::LaunchProgressT make_progress(const wire::CallbackT& callback) {
  wire::LaunchProgressT progress;
  progress.addresses = callback.endpoint->addresses;
  progress.addresses.resize(std::min<size_t>(progress.addresses.size(), UINT16_MAX));
  progress.callbacks.emplace_back(callback.incarnation, callback.slot, callback.endpoint->port,
                                  static_cast<uint16_t>(progress.addresses.size()));
  return progress;
}

bool are_callbacks_valid(const wire::LaunchProgressT& progress, IndexRange slots) {
  size_t address_count = 0;
  for (const wire::RelayedCallback& callback : progress.callbacks) {
    if (!slots.contains(callback.slot())) return false;
    address_count += callback.address_count();
  }
  return address_count == progress.addresses.size();
}

void append_callbacks(wire::LaunchProgressT& destination, const wire::LaunchProgressT& source) {
  if (source.callbacks.empty()) return;
  wire::RelayedCallback first = source.callbacks.front();
  AddressSpan addresses(source.addresses);
  if (are_addresses_equal(addresses.first(first.address_count()),
                          get_last_addresses(destination))) {
    addresses = addresses.subspan(first.address_count());
    first = {first.incarnation(), first.slot(), first.port(), 0};
  }
  destination.callbacks.push_back(first);
  destination.callbacks.insert(destination.callbacks.end(), source.callbacks.begin() + 1,
                               source.callbacks.end());
  destination.addresses.insert(destination.addresses.end(), addresses.begin(), addresses.end());
}

void insert_entries(std::map<SlotIndex, NodeEntry>& entries,
                    const wire::LaunchProgressT& progress) {
  NodeEntry entry;
  auto next_address = progress.addresses.begin();
  for (const wire::RelayedCallback& callback : progress.callbacks) {
    if (callback.address_count() != 0) {
      entry.endpoint.addresses.assign(next_address, next_address + callback.address_count());
      next_address += callback.address_count();
    }
    entry.endpoint.port = callback.port();
    entry.incarnation = callback.incarnation();
    entries.try_emplace(callback.slot(), entry);
  }
}

}  // namespace banyan
