// test_stream.py runs these with --fence-data stream on more nodes than a value has holders.
#include <unistd.h>

#include <fstream>
#include <sstream>
#include <thread>

#include "rank_abi/fetch_mailbox.hpp"
#include "scenario.hpp"

namespace {

std::string make_value(banyan_rank_t rank) {
  std::string value = std::to_string(rank);
  value.resize(10'000, static_cast<char>(rank));
  return value;
}

void exchange_values() {
  const std::string value = make_value(job.rank);
  CHECK_OK(banyan_put("key", value.data(), value.size()));
  CHECK_OK(fence_all());
}

void verify_values(uint32_t stride) {
  for (uint32_t index = 1; index <= 20; ++index) {
    const banyan_rank_t owner = (job.rank + index * stride) % job.rank_count;
    const void* value = nullptr;
    size_t size = 0;
    CHECK_OK(banyan_get(owner, "key", &value, &size));
    CHECK(std::string_view(static_cast<const char*>(value), size) == make_value(owner));
  }
}

banyan::FetchMailbox& find_mailbox() {
  std::ifstream maps("/proc/self/maps");
  std::string line;
  while (line.find("banyan-fetch-mailbox") == std::string::npos) CHECK(std::getline(maps, line));
  void* address = nullptr;
  std::istringstream(line) >> address;
  return *static_cast<banyan::FetchMailbox*>(address);
}

SCENARIO(threads_fetch_concurrently) {
  exchange_values();
  {
    std::vector<std::jthread> threads;
    for (const uint32_t stride : {3, 3, 7, 11}) threads.emplace_back(verify_values, stride);
  }
  CHECK_OK(fence_all());
}

std::string_view get_value(banyan_rank_t owner, const char* key) {
  const void* value = nullptr;
  size_t size = 0;
  CHECK_OK(banyan_get(owner, key, &value, &size));
  CHECK(reinterpret_cast<uintptr_t>(value) % 8 == 0);
  return {static_cast<const char*>(value), size};
}

// The second fence streams, and the third has its one small value in its votes.
SCENARIO(values_past_the_store_stay_valid) {
  exchange_values();
  std::vector<std::string_view> first_values;
  for (banyan_rank_t owner = 0; owner < job.rank_count; ++owner) {
    first_values.push_back(get_value(owner, "key"));
    const void* value = nullptr;
    size_t size = 0;
    CHECK_STATUS(banyan_get(owner, "second", &value, &size), BANYAN_ERR_NOT_FOUND);
  }
  CHECK_OK(fence_all());
  const std::string second_value = make_value(job.rank + 1);
  CHECK_OK(
      banyan_put(job.rank % 2 == 0 ? "key" : "second", second_value.data(), second_value.size()));
  CHECK_OK(fence_all());
  for (banyan_rank_t owner = 0; owner < job.rank_count; ++owner) {
    CHECK(get_value(owner, owner % 2 == 0 ? "key" : "second") == make_value(owner + 1));
    if (owner % 2 == 1) CHECK(get_value(owner, "key") == first_values[owner]);
    CHECK(get_value(owner, "key").data() == get_value(owner, "key").data());
    CHECK(first_values[owner] == make_value(owner));
  }
  CHECK_OK(fence_all());
  if (job.rank == 0) CHECK_OK(banyan_put("key", "third", 5));
  CHECK_OK(fence_all());
  CHECK(get_value(0, "key") == "third");
}

SCENARIO(threads_read_largest_values_past_the_store) {
  const std::string value(job.rank < 2 ? BANYAN_MAX_VALUE_SIZE : 0, 'x');
  CHECK_OK(banyan_put("key", value.data(), value.size()));
  CHECK_OK(fence_all());
  if (job.rank % 4 == 2) {
    const auto verify_value = [](banyan_rank_t owner) {
      CHECK(get_value(owner, "key") == std::string(BANYAN_MAX_VALUE_SIZE, 'x'));
    };
    std::vector<std::jthread> threads;
    for (const banyan_rank_t owner : {0, 1, 0, 1}) threads.emplace_back(verify_value, owner);
  }
  CHECK_OK(fence_all());
}

SCENARIO(corrupt_mailbox_gives_no_wrong_value) {
  exchange_values();
  if (job.local_rank == 0) {
    banyan::FetchMailbox& mailbox = find_mailbox();
    for (uint32_t index = 0; index < 200; ++index) {
      mailbox.slots[index % job.local_rank_count] = index % 3 == 0 ? index : ~index;
      mailbox.expected_count = index % 5 == 0 ? index : 0;
      mailbox.unresumed_count = index % 7 == 0 ? 0 : ~index;
      mailbox.awaits_notification = index;
      ++mailbox.wake_counts[0];
      usleep(100);
    }
  }
  verify_values(7);
  CHECK_OK(fence_all());
}

}  // namespace
