#include <optional>
#include <string_view>
#include <thread>

#include "scenario.hpp"

namespace {

void put_text(const std::string& key, std::string_view text) {
  CHECK_OK(banyan_put(key.c_str(), text.data(), text.size()));
}

std::optional<std::string_view> get_text(banyan_rank_t rank, const std::string& key) {
  const void* value = nullptr;
  size_t size = 0;
  const banyan_status_t status = banyan_get(rank, key.c_str(), &value, &size);
  if (status == BANYAN_ERR_NOT_FOUND) return std::nullopt;
  CHECK_OK(status);
  return std::string_view(static_cast<const char*>(value), size);
}

SCENARIO(values_stay_valid_when_overwritten) {
  const banyan_rank_t peer = job.rank ^ 2;
  CHECK(!get_text(peer, "key"));
  put_text("key", "first");
  CHECK(get_text(job.rank, "key") == "first");
  CHECK_OK(fence_all());
  const auto first_value = get_text(peer, "key");
  CHECK_OK(fence_all());
  put_text("key", "second");
  for (int index = 0; index < 5000; ++index) {
    put_text(std::to_string(index), std::to_string(-index));
  }
  CHECK_OK(fence_all());
  CHECK(first_value == "first" && get_text(peer, "key") == "second" && !get_text(peer, "absent"));
  for (int index = 0; index < 5000; ++index) {
    CHECK(get_text(peer, std::to_string(index)) == std::to_string(-index));
  }
}

SCENARIO(keys_and_values_at_the_limits) {
  const std::string long_key(BANYAN_MAX_KEY_SIZE, 'k');
  const auto make_value = [](banyan_rank_t rank) {
    std::string value;
    value.resize(BANYAN_MAX_VALUE_SIZE, static_cast<char>('a' + rank));
    return value;
  };
  put_text(long_key, make_value(job.rank));
  put_text("", "empty key");
  CHECK_OK(banyan_put("empty value", nullptr, 0));
  CHECK_OK(fence_all());
  for (banyan_rank_t rank = 0; rank < job.rank_count; ++rank) {
    CHECK(get_text(rank, long_key) == make_value(rank));
    CHECK(get_text(rank, "") == "empty key" && get_text(rank, "empty value") == "");
  }
}

// The prefetches pass both ends of the job and meet absent keys, and the scans yield the CPU.
SCENARIO(scans_return_every_value) {
  const auto make_value = [](banyan_rank_t rank) {
    return std::string(size_t{100'000} * rank, static_cast<char>('a' + rank));
  };
  put_text("all", make_value(job.rank));
  if (job.rank % 2 == 0) put_text("even", "value");
  CHECK_OK(fence_all());
  const auto scan_ranks = [&](bool is_descending) {
    for (uint32_t index = 0; index < 20 * job.rank_count; ++index) {
      const banyan_rank_t offset = index % job.rank_count;
      const banyan_rank_t rank = is_descending ? job.rank_count - 1 - offset : offset;
      CHECK(get_text(rank, "all") == make_value(rank));
      CHECK(get_text(rank, "even").has_value() == (rank % 2 == 0));
    }
  };
  const std::jthread thread(scan_ranks, true);
  scan_ranks(false);
}

SCENARIO(fence_sets_are_normalized) {
  put_text("key", "value");
  if (job.rank == 0) CHECK_OK(fence_ranks({0, 2, 3}));
  if (job.rank == 1) CHECK_OK(fence_ranks({1}));
  if (job.rank >= 2) CHECK_OK(fence_ranks({3, 2, 0, 3}));
  if (job.rank != 1) CHECK(get_text(0, "key") == "value" && get_text(3, "key") == "value");
}

SCENARIO(threads_fence_concurrently) {
  const auto fence_with = [](banyan_rank_t peer) {
    for (int round = 0; round < 100; ++round) CHECK_OK(fence_ranks({job.rank, peer}));
  };
  const std::jthread local_thread(fence_with, job.rank ^ 1);
  const std::jthread remote_thread(fence_with, job.rank ^ 2);
  fence_with(job.rank ^ 3);
}

// Runs on 32 nodes of one rank. The values are too large for a fence's votes.
SCENARIO(every_pair_exchanges_values) {
  const auto make_value = [](banyan_rank_t rank) {
    return std::string(300'000, static_cast<char>('A' + rank));
  };
  put_text("key", make_value(job.rank));
  for (banyan_rank_t mask = 1; mask < job.rank_count; ++mask) {
    const banyan_rank_t peer = job.rank ^ mask;
    CHECK_OK(fence_ranks({job.rank, peer}));
    CHECK(get_text(peer, "key") == make_value(peer));
  }
}

// Runs with a store limit of 1 MiB.
SCENARIO(put_past_store_limit_fails_fence) {
  if (job.rank == 3) put_text("key", std::string(2 << 20, 'v'));
  CHECK_STATUS(fence_all(), BANYAN_ERR_LIMIT_EXCEEDED);
}

}  // namespace
