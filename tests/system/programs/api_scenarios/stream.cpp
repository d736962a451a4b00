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
