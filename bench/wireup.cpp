// The wireup benchmark: put one value, fence, read and verify peers' values, fence again. The time
// at which the last rank enters the second fence is the result.
#include <getopt.h>

#include <array>
#include <cstdio>
#include <cstdlib>
#include <string_view>

#include "command.hpp"
#include "read_pattern.hpp"
#include "value_generator.hpp"

namespace banyan::bench {
namespace {

constexpr const char* kKey = "wireup";

struct WireupOptions {
  ReadPattern pattern = ReadPattern::kSparse;
  size_t value_size = 2048;
  uint64_t seed = 0;
};

ReadPattern parse_pattern(std::string_view name) {
  if (name == "sparse") return ReadPattern::kSparse;
  if (name == "table") return ReadPattern::kTable;
  if (name == "all") return ReadPattern::kAll;
  std::fputs("banyan-bench: --pattern must be sparse, table or all\n", stderr);
  exit_with_usage();
}

WireupOptions parse_options(int argc, char** argv) {
  const std::array<option, 5> definitions{{{"pattern", required_argument, nullptr, 'p'},
                                           {"value-size", required_argument, nullptr, 'v'},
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
      case 'v':
        options.value_size = parse_integer("--value-size", optarg, BANYAN_MAX_VALUE_SIZE);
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
  if (optind != argc) exit_with_usage();
  options.pattern = parse_pattern(pattern_name);
  return options;
}

void put_own_value(const WireupOptions& options, banyan_rank_t rank) {
  auto* value = static_cast<uint8_t*>(std::malloc(options.value_size + 1));
  if (value == nullptr) exit_with_error("cannot allocate %zu bytes", options.value_size);
  generate_value(options.seed, rank, {value, options.value_size});
  check_status(banyan_put(kKey, value, options.value_size), "banyan_put");
  std::free(value);
}

void verify_peer_value(const WireupOptions& options, banyan_rank_t peer) {
  const void* value = nullptr;
  size_t size = 0;
  check_status(banyan_get(peer, kKey, &value, &size), "banyan_get");
  if (size != options.value_size) {
    exit_with_error("the value of rank %u has %zu bytes, expected %zu", peer, size,
                    options.value_size);
  }
  if (!verify_value(options.seed, peer, {static_cast<const uint8_t*>(value), size})) {
    exit_with_error("the value of rank %u has a wrong byte", peer);
  }
}

}  // namespace

int run_wireup(int argc, char** argv) {
  const WireupOptions options = parse_options(argc, argv);
  banyan_job_info_t job{};
  check_status(banyan_init(), "banyan_init");
  check_status(banyan_get_job_info(&job), "banyan_get_job_info");
  put_own_value(options, job.rank);
  check_status(banyan_fence(nullptr, nullptr), "banyan_fence");
  visit_peers(options.pattern, job, options.seed,
              [&](banyan_rank_t peer) { verify_peer_value(options, peer); });
  check_status(banyan_fence(nullptr, nullptr), "banyan_fence");
  check_status(banyan_finalize(), "banyan_finalize");
  return EXIT_SUCCESS;
}

}  // namespace banyan::bench
