// The wireup benchmark: put values, fence, read and verify peers' values, fence again. The time
// at which the last rank enters the second fence is the result.
#include <getopt.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <string_view>

#include "command.hpp"
#include "read_pattern.hpp"
#include "timeline/rank_timing.hpp"
#include "value_generator.hpp"

namespace banyan::bench {
namespace {

constexpr uint32_t kMaxKeyCount = 64;
constexpr size_t kMaxSizeFactor = 32;

struct WireupOptions {
  ReadPattern pattern = ReadPattern::kSparse;
  uint32_t read_count = 150;
  uint32_t reader_interval = 1;
  uint32_t reader_limit = UINT32_MAX;
  uint32_t other_read_count = 0;
  uint32_t key_count = 1;
  uint32_t fence_count = 1;
  size_t value_size = 2048;
  bool has_uneven_sizes = false;
  bool is_prefetched = false;
  unsigned hold_time_s = 0;
  uint32_t pause_interval = 0;
  uint64_t seed = 0;
};

ReadPattern parse_pattern(std::string_view name) {
  for (size_t index = 0; index < kPatternNames.size(); ++index) {
    if (name == kPatternNames[index]) return static_cast<ReadPattern>(index);
  }
  std::fputs("banyan-bench: --pattern must be sparse, table, all, scattered, zipf, run or stride\n",
             stderr);
  exit_with_usage();
}

WireupOptions parse_options(int argc, char** argv) {
  const std::array<option, 15> definitions{{{"pattern", required_argument, nullptr, 'p'},
                                            {"read-count", required_argument, nullptr, 'r'},
                                            {"reader-interval", required_argument, nullptr, 'i'},
                                            {"reader-limit", required_argument, nullptr, 'l'},
                                            {"other-read-count", required_argument, nullptr, 'b'},
                                            {"key-count", required_argument, nullptr, 'k'},
                                            {"fence-count", required_argument, nullptr, 'n'},
                                            {"value-size", required_argument, nullptr, 'v'},
                                            {"uneven-sizes", no_argument, nullptr, 'u'},
                                            {"prefetch", no_argument, nullptr, 'f'},
                                            {"hold-s", required_argument, nullptr, 'o'},
                                            {"pause-interval", required_argument, nullptr, 'a'},
                                            {"seed", required_argument, nullptr, 's'},
                                            {"help", no_argument, nullptr, 'h'},
                                            {}}};
  WireupOptions options;
  std::string_view pattern_name;
  for (int code = 0; (code = getopt_long(argc, argv, "h", definitions.data(), nullptr)) != -1;) {
    switch (code) {
      case 'p':
        pattern_name = optarg;
        break;
      case 'r':
        options.read_count = parse_integer("--read-count", optarg, INT32_MAX);
        break;
      case 'i':
        options.reader_interval = parse_integer("--reader-interval", optarg, INT32_MAX);
        break;
      case 'l':
        options.reader_limit = parse_integer("--reader-limit", optarg, INT32_MAX);
        break;
      case 'b':
        options.other_read_count = parse_integer("--other-read-count", optarg, INT32_MAX);
        break;
      case 'k':
        options.key_count = parse_integer("--key-count", optarg, kMaxKeyCount);
        break;
      case 'n':
        options.fence_count = parse_integer("--fence-count", optarg, kMaxKeyCount);
        break;
      case 'v':
        options.value_size = parse_integer("--value-size", optarg, BANYAN_MAX_VALUE_SIZE);
        break;
      case 'u':
        options.has_uneven_sizes = true;
        break;
      case 'f':
        options.is_prefetched = true;
        break;
      case 'o':
        options.hold_time_s = parse_integer("--hold-s", optarg, INT32_MAX);
        break;
      case 'a':
        options.pause_interval = parse_integer("--pause-interval", optarg, INT32_MAX);
        break;
      case 's':
        options.seed = parse_integer("--seed", optarg, UINT64_MAX);
        break;
      case 'h':
        exit_with_usage(EXIT_SUCCESS);
      default:
        exit_with_usage();
    }
  }
  if (optind != argc || options.reader_interval == 0 ||
      options.key_count * options.fence_count > kMaxKeyCount) {
    exit_with_usage();
  }
  options.pattern = parse_pattern(pattern_name);
  return options;
}

// The first key is "wireup".
std::array<char, 8> make_key(uint32_t key_index) {
  return {'w', 'i', 'r', 'e', 'u', 'p', static_cast<char>(key_index == 0 ? 0 : '0' + key_index)};
}

// With uneven sizes, each doubling is half as frequent.
size_t get_value_size(const WireupOptions& options, banyan_rank_t rank, uint32_t key_index) {
  if (!options.has_uneven_sizes) return options.value_size;
  const uint64_t bits = hash_pair(options.seed + key_index, rank);
  const size_t max_size =
      std::min<size_t>(options.value_size * kMaxSizeFactor, BANYAN_MAX_VALUE_SIZE);
  const size_t size = (options.value_size / 5) << std::min(std::countr_zero(bits), 8);
  return std::min(bits >> 60 == 0 ? options.value_size / kMaxSizeFactor : size, max_size);
}

void put_own_value(const WireupOptions& options, banyan_rank_t rank, uint32_t key_index) {
  const size_t size = get_value_size(options, rank, key_index);
  auto* value = static_cast<uint8_t*>(std::malloc(size + 1));
  if (value == nullptr) exit_with_error("cannot allocate %zu bytes", size);
  generate_value(options.seed + key_index, rank, {value, size});
  check_status(banyan_put(make_key(key_index).data(), value, size), "banyan_put");
  std::free(value);
}

void verify_peer_value(const WireupOptions& options, banyan_rank_t peer, uint32_t key_index,
                       RankTiming& timing) {
  const void* value = nullptr;
  size_t size = 0;
  timing.time_get([&] {
    check_status(banyan_get(peer, make_key(key_index).data(), &value, &size), "banyan_get");
  });
  if (const size_t expected_size = get_value_size(options, peer, key_index);
      size != expected_size) {
    exit_with_error("the value of rank %u has %zu bytes, expected %zu", peer, size, expected_size);
  }
  if (!verify_value(options.seed + key_index, peer, {static_cast<const uint8_t*>(value), size})) {
    exit_with_error("the value of rank %u has a wrong byte", peer);
  }
}

template <typename Visit>
void visit_own_peers(const WireupOptions& options, const banyan_job_info_t& job, Visit visit) {
  const bool is_reader = job.rank % options.reader_interval == 0 && job.rank < options.reader_limit;
  const ReadPattern other_pattern =
      options.other_read_count == 0 ? ReadPattern::kSparse : ReadPattern::kScattered;
  visit_peers(is_reader ? options.pattern : other_pattern, job, options.seed, visit,
              is_reader ? options.read_count : options.other_read_count);
}

void prefetch_peers(const WireupOptions& options, const banyan_job_info_t& job) {
  std::array<banyan_rank_range_t, 512> ranges;
  banyan_rank_set_t peers{ranges.data(), 0};
  const auto send_hint = [&] {
    check_status(banyan_prefetch(&peers), "banyan_prefetch");
    peers.range_count = 0;
  };
  visit_own_peers(options, job, [&](banyan_rank_t peer) {
    banyan_rank_range_t* last = peers.range_count > 0 ? &ranges[peers.range_count - 1] : nullptr;
    if (last != nullptr && last->first + last->count == peer) {
      ++last->count;
      return;
    }
    if (peers.range_count == ranges.size()) send_hint();
    ranges[peers.range_count++] = {peer, 1};
  });
  send_hint();
}

// By a random rank of a random node, so at some time between the node's first rank and the fence.
void pause_daemon_if_selected(const WireupOptions& options, const banyan_job_info_t& job) {
  constexpr unsigned kPauseDurationS = 3;
  const uint64_t bits = hash_pair(~options.seed, job.node_index);
  if (bits % options.pause_interval != 0 || (bits >> 32) % job.local_rank_count != job.local_rank) {
    return;
  }
  const char* text = std::getenv("BANYAN_DAEMON_PID");
  const auto pid =
      static_cast<pid_t>(parse_integer("BANYAN_DAEMON_PID", text ? text : "", INT32_MAX));
  if (pid == 0 || kill(pid, SIGSTOP) != 0) exit_with_error("cannot stop the daemon %d", pid);
  sleep(kPauseDurationS);
  kill(pid, SIGCONT);
}

void exchange_values(const WireupOptions& options, const banyan_job_info_t& job,
                     uint32_t first_key_index, RankTiming& timing) {
  const uint32_t end_key_index = first_key_index + options.key_count;
  for (uint32_t index = first_key_index; index < end_key_index; ++index) {
    put_own_value(options, job.rank, index);
  }
  if (first_key_index == 0) timing.end_phase(RankPhase::kEntered);
  check_status(banyan_fence(nullptr, nullptr), "banyan_fence");
  if (first_key_index == 0) timing.end_phase(RankPhase::kReleased);
  if (options.is_prefetched) prefetch_peers(options, job);
  visit_own_peers(options, job, [&](banyan_rank_t peer) {
    for (uint32_t index = first_key_index; index < end_key_index; ++index) {
      verify_peer_value(options, peer, index, timing);
    }
  });
}

}  // namespace

int run_wireup(int argc, char** argv) {
  const WireupOptions options = parse_options(argc, argv);
  RankTiming timing(options.seed);
  banyan_job_info_t job{};
  check_status(banyan_init(), "banyan_init");
  check_status(banyan_get_job_info(&job), "banyan_get_job_info");
  if (options.pause_interval != 0) pause_daemon_if_selected(options, job);
  for (uint32_t index = 0; index < options.fence_count; ++index) {
    exchange_values(options, job, index * options.key_count, timing);
  }
  timing.end_phase(RankPhase::kWiredUp);
  check_status(banyan_fence(nullptr, nullptr), "banyan_fence");
  timing.append_record();
  if (options.hold_time_s > 0) sleep(options.hold_time_s);
  check_status(banyan_finalize(), "banyan_finalize");
  return EXIT_SUCCESS;
}

}  // namespace banyan::bench
