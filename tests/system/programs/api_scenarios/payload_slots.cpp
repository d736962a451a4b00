#include <sys/resource.h>

#include <array>

#include "scenario.hpp"

namespace {

// Sizes on both sides of the smallest payload that uses a slot, and of the size of a slot.
void exchange_mixed_sizes(banyan_rank_t peer) {
  constexpr std::array<size_t, 8> kSizes{8192, 8, 8191, 65536, 65537, 20000, 30000, 700000};
  constexpr uint32_t kMessageCount = 120;
  for (uint32_t tag = 0; tag < kMessageCount; ++tag) {
    CHECK_OK(send_generated(peer, tag, kSizes[tag % kSizes.size()]));
  }
  for (uint32_t tag = 0; tag < kMessageCount; ++tag) {
    CHECK(receive_generated(peer, kSizes[tag % kSizes.size()]).tag == tag);
  }
}

SCENARIO(payload_slots_keep_order_and_content) {
  for (const banyan_rank_t mask : {2, 1, 0, 2}) exchange_mixed_sizes(job.rank ^ mask);
  CHECK(find_mapping("banyan-payload-slots") != nullptr);
  // The windows admit more of these messages than there are slots.
  constexpr uint32_t kMessageCount = 1500;
  for (uint32_t tag = 0; tag < kMessageCount; ++tag) {
    CHECK_OK(send_generated(job.rank ^ 2, tag, 8200));
  }
  for (uint32_t tag = 0; tag < kMessageCount; ++tag) {
    CHECK(receive_generated(job.rank ^ 2, 8200).tag == tag);
  }
}

SCENARIO(large_messages_need_no_payload_slots) {
  const rlimit limit{4096, 4096};
  CHECK(setrlimit(RLIMIT_FSIZE, &limit) == 0);
  exchange_mixed_sizes(job.rank ^ 2);
}

}  // namespace
