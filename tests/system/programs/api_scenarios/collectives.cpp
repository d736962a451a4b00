#include <unistd.h>

#include <array>
#include <csignal>

#include "scenario.hpp"

namespace {

constexpr banyan_rank_t kLostRank = 3;

banyan_status_t sum_integers(const banyan_rank_set_t* participants, int32_t* values, size_t count) {
  return banyan_allreduce(participants, values, values, count, BANYAN_INT32, BANYAN_SUM, nullptr);
}

SCENARIO(nonblocking_fence_matches_blocking_fence) {
  CHECK_OK(banyan_put("rank", &job.rank, sizeof job.rank));
  if (job.rank == 0) {
    banyan_request_t request = 0;
    CHECK_OK(banyan_ifence(nullptr, &request));
    CHECK_STATUS(banyan_wait(request, 20), BANYAN_ERR_TIMEOUT);
    CHECK_OK(send_generated(3, 0, 8));
    CHECK_OK(banyan_wait(request, kTimeoutMs));
    CHECK_STATUS(banyan_wait(request, 0), BANYAN_ERR_INVALID_ARGUMENT);
  } else {
    if (job.rank == 3) receive_generated(0, 8);
    CHECK_OK(fence_all());
  }
  const void* value = nullptr;
  size_t size = 0;
  CHECK_OK(banyan_get(3 - job.rank, "rank", &value, &size));
  CHECK(*static_cast<const banyan_rank_t*>(value) == 3 - job.rank);
}

SCENARIO(pending_fences_are_limited) {
  std::vector<banyan_request_t> requests(1024);
  for (banyan_request_t& request : requests) CHECK_OK(banyan_ifence(nullptr, &request));
  banyan_request_t excess_request = 0;
  CHECK_STATUS(banyan_ifence(nullptr, &excess_request), BANYAN_ERR_LIMIT_EXCEEDED);
  for (const banyan_request_t request : requests) CHECK_OK(banyan_wait(request, kTimeoutMs));
  CHECK_OK(fence_all());
}

SCENARIO(death_fails_only_fences_that_include_it) {
  CHECK_OK(fence_all());
  if (job.rank == kLostRank) raise(SIGKILL);
  banyan_rank_range_t range{0, kLostRank};
  const banyan_rank_set_t survivors{&range, 1};
  std::vector<std::pair<banyan_request_t, banyan_request_t>> requests(200);
  for (auto& [all_request, survivor_request] : requests) {
    CHECK_OK(banyan_ifence(nullptr, &all_request));
    CHECK_OK(banyan_ifence(&survivors, &survivor_request));
  }
  for (const auto& [all_request, survivor_request] : requests) {
    banyan_rank_set_t lost_ranks{};
    CHECK_STATUS(banyan_wait_fence(all_request, kTimeoutMs, &lost_ranks), BANYAN_ERR_RANKS_LOST);
    CHECK(take_ranks(lost_ranks) == Ranks{kLostRank});
    CHECK_OK(banyan_wait(survivor_request, kTimeoutMs));
  }
}

SCENARIO(broadcast_from_every_root) {
  for (const size_t size : {0, 5, BANYAN_MAX_BROADCAST_SIZE}) {
    for (banyan_rank_t root = 0; root < job.rank_count; ++root) {
      std::string data(size, static_cast<char>('a' + job.rank));
      CHECK_OK(banyan_broadcast(nullptr, root, data.data(), size, nullptr));
      CHECK(data == std::string(size, static_cast<char>('a' + root)));
    }
  }
}

SCENARIO(allreduce_combines_arrays) {
  std::vector<int32_t> values(BANYAN_MAX_ALLREDUCE_COUNT, static_cast<int32_t>(job.rank));
  CHECK_OK(sum_integers(nullptr, values.data(), values.size()));
  CHECK(values == std::vector<int32_t>(values.size(), 6));

  const std::array terms{1e300, 1.0, -1e300, 0.25};
  double sum = 0;
  CHECK_OK(
      banyan_allreduce(nullptr, &terms.at(job.rank), &sum, 1, BANYAN_DOUBLE, BANYAN_SUM, nullptr));
  CHECK(sum == 1.25);

  uint64_t mask = ~(uint64_t{1} << job.rank);
  CHECK_OK(banyan_allreduce(nullptr, &mask, &mask, 1, BANYAN_UINT64, BANYAN_BITWISE_AND, nullptr));
  CHECK(mask == ~uint64_t{15});
}

SCENARIO(invalid_collectives_are_refused) {
  std::array<int32_t, 2> values{7, 7};
  int32_t* data = values.data();
  CHECK_STATUS(sum_integers(nullptr, nullptr, 1), BANYAN_ERR_INVALID_ARGUMENT);
  CHECK_STATUS(sum_integers(nullptr, data, size_t{1} << 32), BANYAN_ERR_LIMIT_EXCEEDED);
  CHECK_STATUS(banyan_allreduce(nullptr, data, data, 1, BANYAN_FLOAT, BANYAN_BITWISE_AND, nullptr),
               BANYAN_ERR_INVALID_ARGUMENT);
  CHECK_STATUS(banyan_broadcast(nullptr, 4, data, 4, nullptr), BANYAN_ERR_INVALID_ARGUMENT);
  CHECK_STATUS(banyan_broadcast(nullptr, 0, data, BANYAN_MAX_BROADCAST_SIZE + 1, nullptr),
               BANYAN_ERR_LIMIT_EXCEEDED);
  const banyan_rank_set_t empty_set{};
  CHECK_STATUS(banyan_shrink(&empty_set, nullptr), BANYAN_ERR_INVALID_ARGUMENT);
  CHECK_OK(banyan_shrink(nullptr, nullptr));
  CHECK_STATUS(banyan_ifence(nullptr, nullptr), BANYAN_ERR_INVALID_ARGUMENT);

  CHECK_STATUS(sum_integers(nullptr, data, job.rank == 3 ? 2 : 1), BANYAN_ERR_INVALID_ARGUMENT);
  CHECK_STATUS(banyan_broadcast(nullptr, job.node_index, data, 4, nullptr),
               BANYAN_ERR_INVALID_ARGUMENT);
  CHECK_STATUS(job.node_index == 0 ? fence_all() : sum_integers(nullptr, data, 1),
               BANYAN_ERR_INVALID_ARGUMENT);
  CHECK(values[0] == 7 && values[1] == 7);
  CHECK_OK(fence_all());
}

SCENARIO(shrink_excludes_ranks_lost_during_the_call) {
  CHECK_OK(fence_all());
  if (job.rank == kLostRank) raise(SIGKILL);
  if (job.rank == 2) {
    CHECK_OK(banyan_wait_for_failure(0, kTimeoutMs));
    usleep(200000);
    return;
  }
  if (job.rank == 0) CHECK_STATUS(fence_all(), BANYAN_ERR_RANKS_LOST);
  banyan_rank_set_t survivors{};
  CHECK_OK(banyan_shrink(nullptr, &survivors));
  int32_t survivor_count = 1;
  CHECK_OK(sum_integers(&survivors, &survivor_count, 1));
  CHECK(survivor_count == 2);
  CHECK(take_ranks(survivors) == Ranks({0, 1}));
}

}  // namespace
