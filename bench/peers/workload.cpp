// The job of bench/compare_peers.py and of bench/wireup.py --client: put one value, fence, verify
// peers, fence. The peers are 32 evenly spaced ones (sparse), all, or one slice of the job per rank
// of a node (table). Rank 0 then prints a line, because a launcher can exit 0 after a failure.
#include <err.h>
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <string_view>

#include "client.hpp"
#include "value_generator.hpp"

namespace {

double get_time_ms() {
  timespec time{};
  clock_gettime(CLOCK_MONOTONIC, &time);
  return static_cast<double>(time.tv_sec) * 1e3 + static_cast<double>(time.tv_nsec) / 1e6;
}

// run_isolated.py has created the files. With only one, the ranks would contend for its lock.
void record_verification_time(uint32_t rank) {
  constexpr uint32_t kFileCount = 251;
  const double time_ms = get_time_ms();
  std::array<char, 32> path{};
  std::snprintf(path.data(), path.size(), "verification-times-%u", rank % kFileCount);
  const int descriptor = open(path.data(), O_WRONLY | O_APPEND | O_CLOEXEC);
  if (descriptor < 0) return;
  if (write(descriptor, &time_ms, sizeof time_ms) < 0) err(EXIT_FAILURE, "verification-times");
  close(descriptor);
}

// Hydra sets the first variable, Open MPI's launchers the second, and banyan both.
uint64_t read_variable(const char* hydra_name, const char* open_mpi_name) {
  const char* text = std::getenv(hydra_name);
  if (text == nullptr) text = std::getenv(open_mpi_name);
  if (text == nullptr) errx(2, "the pattern table needs the variable %s", hydra_name);
  return std::strtoull(text, nullptr, 10);
}

void verify_peer(uint64_t seed, uint32_t peer) {
  const auto value = banyan::bench::get_value(peer);
  if (value.size() != sizeof(banyan::bench::Value) ||
      !banyan::bench::verify_value(seed, peer, value)) {
    errx(EXIT_FAILURE, "the value of rank %u is wrong", peer);
  }
}

void verify_slice(uint64_t seed, uint32_t rank_count) {
  const uint64_t index = read_variable("MPI_LOCALRANKID", "OMPI_COMM_WORLD_LOCAL_RANK");
  const uint64_t count = read_variable("MPI_LOCALNRANKS", "OMPI_COMM_WORLD_LOCAL_SIZE");
  const uint64_t end_peer = (index + 1) * rank_count / count;
  for (uint64_t peer = index * rank_count / count; peer < end_peer; ++peer) verify_peer(seed, peer);
}

void measure_barriers(uint32_t rank) {
  constexpr int kBarrierCount = 20;
  banyan::bench::run_fence(false);
  const double start_ms = get_time_ms();
  for (int index = 0; index < kBarrierCount; ++index) banyan::bench::run_fence(false);
  const double mean_ms = (get_time_ms() - start_ms) / kBarrierCount;
  banyan::bench::run_fence(false);  // no rank exits during the measurement
  if (rank == 0) std::printf("barrier_ms %.3f\n", mean_ms);
}

}  // namespace

int main(int argc, char** argv) {
  using namespace banyan::bench;
  const std::string_view pattern = argc == 3 ? argv[1] : "";
  if (pattern != "sparse" && pattern != "table" && pattern != "all" && pattern != "barriers") {
    errx(2, "expected the arguments sparse|table|all|barriers SEED");
  }
  const uint64_t seed = std::strtoull(argv[2], nullptr, 10);

  const auto [rank, rank_count] = initialize_client();
  Value own_value;
  generate_value(seed, rank, own_value);
  put_value(own_value);
  run_fence(true);

  if (pattern == "table") {
    verify_slice(seed, rank_count);
  } else {
    const uint64_t other_count = rank_count - 1;
    const uint64_t peer_count =
        pattern == "all" ? other_count : std::min<uint64_t>(other_count, 32);
    for (uint64_t index = 1; index <= peer_count; ++index) {
      verify_peer(seed, (rank + index * other_count / peer_count) % rank_count);
    }
  }
  record_verification_time(rank);
  run_fence(false);
  if (pattern == "barriers") measure_barriers(rank);
  if (rank == 0) std::printf("verified %u ranks\n", rank_count);
  finalize_client();
}
