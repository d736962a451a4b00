#include <array>
#include <atomic>
#include <thread>

#include "scenario.hpp"

namespace {

SCENARIO(messages_arrive_in_order) {
  constexpr std::array<size_t, 7> kSizes{0, 1, 64, 65535, 65536, 65537, 300000};
  constexpr uint32_t kMessageCount = 70;
  for (uint32_t tag = 0; tag < kMessageCount; ++tag) {
    for (banyan_rank_t rank = 0; rank < job.rank_count; ++rank) {
      CHECK_OK(send_generated(rank, tag, kSizes[tag % kSizes.size()]));
    }
  }
  for (banyan_rank_t rank = 0; rank < job.rank_count; ++rank) {
    for (uint32_t tag = 0; tag < kMessageCount; ++tag) {
      CHECK(receive_generated(rank, kSizes[tag % kSizes.size()]).tag == tag);
    }
  }
}

SCENARIO(small_messages_from_any_rank) {
  constexpr uint32_t kMessageCount = 30000;
  std::vector<uint32_t> next_tags(job.rank_count);
  for (uint32_t tag = 0; tag < kMessageCount; ++tag) CHECK_OK(send_generated(0, tag, 64));
  for (uint32_t index = 0; job.rank == 0 && index < kMessageCount * job.rank_count; ++index) {
    const banyan_message_t message = receive_generated(BANYAN_ANY_RANK, 64);
    CHECK(message.tag == next_tags[message.source]++);
  }
}

SCENARIO(largest_messages_are_exchanged) {
  CHECK_OK(send_generated(job.rank ^ 2, 0, BANYAN_MAX_MESSAGE_SIZE));
  receive_generated(job.rank ^ 2, BANYAN_MAX_MESSAGE_SIZE);
}

// Three partial messages exceed the backlog limit before one of them is complete.
SCENARIO(backlog_of_partial_messages_drains) {
  CHECK_OK(fence_all());
  for (uint32_t index = 0; index < (job.rank == 0 ? 6 : 2); ++index) {
    if (job.rank == 0) {
      receive_generated(BANYAN_ANY_RANK, BANYAN_MAX_MESSAGE_SIZE);
    } else {
      CHECK_OK(send_generated(0, index, BANYAN_MAX_MESSAGE_SIZE));
    }
  }
}

SCENARIO(full_backlog_blocks_only_its_sender) {
  constexpr uint32_t kMessageCount = 80;
  constexpr size_t kSize = 1 << 20;
  if (job.rank == 2) {
    std::atomic<uint32_t> sent_count = 0;
    const std::jthread sender([&] {
      for (; sent_count < kMessageCount; ++sent_count) {
        CHECK_OK(send_generated(0, sent_count, kSize));
      }
    });
    for (uint32_t count = 0; count < 32 || count != sent_count;) {
      count = sent_count;
      CHECK_STATUS(banyan_wait_for_failure(0, 200), BANYAN_ERR_TIMEOUT);
    }
    CHECK(sent_count < kMessageCount);
    CHECK_STATUS(banyan_flush(10, nullptr), BANYAN_ERR_TIMEOUT);
    CHECK_OK(send_generated(1, 0, kSize));
  } else if (job.rank == 0) {
    receive_generated(3, kSize);
    for (uint32_t tag = 0; tag < kMessageCount; ++tag) {
      CHECK(receive_generated(2, kSize).tag == tag);
    }
  } else {
    receive_generated(job.rank == 1 ? 2 : 1, kSize);
    CHECK_OK(send_generated(job.rank == 1 ? 3 : 0, 0, kSize));
  }
}

SCENARIO(request_outcome_is_reported_once) {
  std::array<banyan_request_t, 2> requests{};
  for (auto& request : requests) CHECK_OK(send_generated(job.rank ^ 2, 0, 8, &request));
  banyan_status_t status = BANYAN_ERR_TIMEOUT;
  while (status == BANYAN_ERR_TIMEOUT) status = banyan_wait(requests[1], 0);
  CHECK_OK(status);
  CHECK_OK(banyan_wait(requests[0], 0));
  CHECK_STATUS(banyan_wait(requests[0], 0), BANYAN_ERR_INVALID_ARGUMENT);
  CHECK_OK(fence_all());
}

SCENARIO(threads_share_a_destination) {
  constexpr uint32_t kThreadCount = 4;
  constexpr uint32_t kTagCount = 200;
  constexpr size_t kSize = 200000;
  std::array<std::jthread, kThreadCount> senders;
  for (uint32_t index = 0; index < kThreadCount; ++index) {
    senders[index] = std::jthread([index] {
      for (uint32_t tag = index; tag < kTagCount; tag += kThreadCount) {
        banyan_request_t request = 0;
        CHECK_OK(send_generated(job.rank ^ 2, tag, kSize, &request));
        CHECK_OK(banyan_wait(request, BANYAN_NO_TIMEOUT));
      }
    });
  }
  std::array<uint32_t, kThreadCount> received_counts{};
  for (uint32_t index = 0; index < kTagCount; ++index) {
    const uint32_t tag = receive_generated(job.rank ^ 2, kSize).tag;
    CHECK(tag / kThreadCount == received_counts[tag % kThreadCount]++);
  }
}

}  // namespace
