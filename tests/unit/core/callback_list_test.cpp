#include "core/launch/callback_list.hpp"

#include <gmock/gmock.h>

namespace banyan {
namespace {

// Host `host` has host + 1 addresses.
Endpoint make_endpoint(SlotIndex slot, uint32_t host) {
  return {.addresses = std::vector<wire::IpAddress>(host + 1, {host, host}),
          .port = static_cast<uint16_t>(1000 + slot)};
}

wire::LaunchProgressT list_callbacks(SlotIndex first_slot, const std::vector<uint32_t>& hosts) {
  wire::LaunchProgressT progress;
  for (SlotIndex slot = first_slot; const uint32_t host : hosts) {
    wire::CallbackT callback;
    callback.slot = slot;
    callback.incarnation = 100 + slot;
    callback.endpoint = std::make_unique<Endpoint>(make_endpoint(slot++, host));
    append_callbacks(progress, make_progress(callback));
  }
  return progress;
}

TEST(CallbackList, ConsecutiveDaemonsOfOneHostShareTheirAddresses) {
  wire::LaunchProgressT progress = list_callbacks(0, {0, 1, 1});
  append_callbacks(progress, {});
  append_callbacks(progress, list_callbacks(3, {1, 1, 2, 0}));
  ASSERT_TRUE(are_callbacks_valid(progress, {0, 7}));
  EXPECT_EQ(progress.addresses.size(), 1U + 2 + 3 + 1);

  std::map<SlotIndex, NodeEntry> entries;
  insert_entries(entries, progress);
  const std::vector<uint32_t> hosts{0, 1, 1, 1, 1, 2, 0};
  ASSERT_EQ(entries.size(), hosts.size());
  for (const auto& [slot, entry] : entries) {
    const Endpoint expected = make_endpoint(slot, hosts.at(slot));
    EXPECT_TRUE(are_addresses_equal(entry.endpoint.addresses, expected.addresses)) << slot;
    EXPECT_EQ(entry.endpoint.port, expected.port);
    EXPECT_EQ(entry.incarnation, 100 + slot);
  }
}

TEST(CallbackList, ForeignSlotsAndMissingAddressesAreInvalid) {
  wire::LaunchProgressT progress = list_callbacks(4, {0, 1});
  EXPECT_TRUE(are_callbacks_valid(progress, {4, 6}));
  EXPECT_FALSE(are_callbacks_valid(progress, {4, 5}));
  progress.addresses.pop_back();
  EXPECT_FALSE(are_callbacks_valid(progress, {4, 6}));
}

}  // namespace
}  // namespace banyan
