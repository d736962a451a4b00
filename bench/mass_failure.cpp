// A rank program that freezes a random share of the daemons just after a wireup fence.
//
//   banyan run ... mass-failure PERCENT SEED
//
// Each survivor waits until the dead set is exactly the frozen nodes' ranks, verifies the values of
// random ranks, and joins the other survivors in a fence. One of them prints the worst times since
// its own return from the wireup fence. The job's status is that of lost nodes.
#include <banyan.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <random>
#include <vector>

#include "value_generator.hpp"

namespace banyan::bench {
namespace {

constexpr size_t kValueSize = 2048;
constexpr int kReadCount = 33;
constexpr int kTimeoutMs = 60'000;

void require(bool condition, const char* message) {
  if (!condition) banyan_abort(EXIT_FAILURE, message);
}

void require_success(banyan_status_t status) {
  require(status == BANYAN_OK, banyan_strerror(status));
}

std::vector<bool> select_frozen_nodes(uint32_t node_count, uint64_t percent, uint64_t seed) {
  std::vector<bool> is_frozen(node_count);
  std::fill_n(is_frozen.begin(), node_count * percent / 100, true);
  std::shuffle(is_frozen.begin(), is_frozen.end(), std::mt19937_64(seed));
  return is_frozen;
}

void wait_for_deaths(const std::vector<bool>& is_frozen, uint32_t ranks_per_node) {
  const auto expected_count =
      static_cast<uint64_t>(std::count(is_frozen.begin(), is_frozen.end(), true)) * ranks_per_node;
  for (uint64_t epoch = 0, dead_count = 0; dead_count < expected_count;) {
    require_success(banyan_wait_for_failure(epoch, kTimeoutMs));
    banyan_rank_set_t dead_ranks;
    require_success(banyan_get_dead_ranks(&dead_ranks, &epoch));
    dead_count = 0;
    for (size_t index = 0; index < dead_ranks.range_count; ++index) {
      const auto [first, count] = dead_ranks.ranges[index];
      dead_count += count;
      for (banyan_rank_t rank = first; rank < first + count; rank += ranks_per_node) {
        require(is_frozen[rank / ranks_per_node], "a healthy node was declared dead");
      }
    }
    banyan_free_rank_set(&dead_ranks);
  }
}

void verify_values(const banyan_job_info_t& job, uint64_t seed) {
  std::mt19937_64 random(seed + job.rank);
  for (int index = 0; index < kReadCount; ++index) {
    const auto owner = static_cast<banyan_rank_t>(random() % job.rank_count);
    const void* data = nullptr;
    size_t size = 0;
    require_success(banyan_get(owner, "contact", &data, &size));
    require(
        size == kValueSize && verify_value(seed, owner, {static_cast<const uint8_t*>(data), size}),
        "a value is wrong");
  }
}

int run_rank(uint64_t percent, uint64_t seed) {
  banyan_job_info_t job;
  if (banyan_init() != BANYAN_OK || banyan_get_job_info(&job) != BANYAN_OK) return EXIT_FAILURE;
  require(job.rank_count == job.node_count * job.local_rank_count, "the nodes' rank counts differ");
  const std::vector<bool> is_frozen = select_frozen_nodes(job.node_count, percent, seed);
  std::array<uint8_t, kValueSize> value{};
  generate_value(seed, job.rank, value);
  require_success(banyan_put("contact", value.data(), value.size()));
  require_success(banyan_fence(nullptr, nullptr));
  const auto start_time = std::chrono::steady_clock::now();
  const auto get_elapsed_s = [&] {
    return std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count();
  };
  if (is_frozen[job.node_index]) {
    const char* variable = std::getenv("BANYAN_DAEMON_PID");
    const auto daemon_pid =
        static_cast<pid_t>(std::strtol(variable == nullptr ? "" : variable, nullptr, 10));
    require(daemon_pid > 1 && kill(daemon_pid, SIGSTOP) == 0, "cannot stop BANYAN_DAEMON_PID");
    pause();  // until the watchdog kills the node
  }

  std::array<double, 3> times_s{};
  wait_for_deaths(is_frozen, job.local_rank_count);
  times_s[0] = get_elapsed_s();
  verify_values(job, seed);
  times_s[1] = get_elapsed_s();
  banyan_rank_set_t survivors;
  require_success(banyan_shrink(nullptr, &survivors));
  times_s[2] = get_elapsed_s();
  const uint32_t one = 1;
  uint32_t survivor_count = 0;
  require_success(
      banyan_allreduce(&survivors, &one, &survivor_count, 1, BANYAN_UINT32, BANYAN_SUM, nullptr));
  require_success(banyan_allreduce(&survivors, times_s.data(), times_s.data(), times_s.size(),
                                   BANYAN_DOUBLE, BANYAN_MAX, nullptr));
  require(survivor_count ==
              std::count(is_frozen.begin(), is_frozen.end(), false) * job.local_rank_count,
          "a healthy rank was lost");
  if (job.rank == survivors.ranges[0].first) {
    std::printf(
        "%u survivors: deaths known at %.2f s, values read at %.2f s, fence passed at %.2f s\n",
        survivor_count, times_s[0], times_s[1], times_s[2]);
  }
  banyan_free_rank_set(&survivors);
  return banyan_finalize() == BANYAN_OK ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace
}  // namespace banyan::bench

int main(int argc, char** argv) {
  const uint64_t percent = argc == 3 ? std::strtoull(argv[1], nullptr, 10) : 0;
  if (percent < 1 || percent > 99) {
    std::fputs("usage: mass-failure PERCENT SEED, with PERCENT from 1 to 99\n", stderr);
    return 2;
  }
  return banyan::bench::run_rank(percent, std::strtoull(argv[2], nullptr, 10));
}
