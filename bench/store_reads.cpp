// store-reads: the read phase of the wireup benchmark on one machine of a large job, without the
// job. Builds each local node's full store, and times its ranks' lookups and verification.
#include <fmt/format.h>
#include <sys/wait.h>

#include <CLI/CLI.hpp>

#include "client/scan_prefetcher.hpp"
#include "core/store/job_store.hpp"
#include "daemon/node/shared_segment.hpp"
#include "os/io/system_error.hpp"
#include "os/memory/aligned_mapping.hpp"
#include "read_pattern.hpp"
#include "value_generator.hpp"

namespace banyan::bench {
namespace {

constexpr std::string_view kKey = "wireup";

struct Options {
  uint32_t node_count = 2000;
  uint32_t local_node_count = 2;
  uint32_t ranks_per_node = 64;
  size_t value_size = 2048;
  ReadPattern pattern = ReadPattern::kAll;
  uint64_t seed = 0;
  bool is_prefetch_disabled = false;

  uint32_t get_rank_count() const { return node_count * ranks_per_node; }
};

// Nodes' blocks are stored in a random order, as after a transfer.
std::shared_ptr<Segment> build_store(const Options& options) {
  const uint32_t rank_count = options.get_rank_count();
  auto segment =
      make_segment_factory(SIZE_MAX)(JobStore::get_fixed_bytes(rank_count), 0, rank_count);
  if (!segment) throw std::runtime_error("cannot create a segment");
  JobStore store(segment, rank_count, 0);
  store.expect_bytes(rank_count * JobStore::get_charged_bytes(options.value_size, 1));
  std::vector<uint8_t> value(options.value_size);
  for (uint32_t index = 0; index < options.node_count; ++index) {
    const Rank first =
        permute_index(options.seed, index, options.node_count) * options.ranks_per_node;
    for (Rank rank = first; rank < first + options.ranks_per_node; ++rank) {
      generate_value(options.seed, rank, value);
      if (store.put_value(rank, kKey, value) != Status::kOk) {
        throw std::runtime_error("the table exceeds the store limit");
      }
    }
  }
  for (const StoredSlice& stored : store.collect_own_slices(IndexSet({0, 1}))) {
    store.publish_block(stored.slice);
  }
  return segment;
}

// Returns whether every value is correct.
bool read_values(const Options& options, const Segment& segment, Rank rank) {
  const uint8_t* memory =
      os::map_file_aligned(segment.get_descriptor(), segment.get_memory().size(), PROT_READ).data;
  if (memory == nullptr) return false;
  const StoreReader store(memory, rank);
  const banyan_job_info_t job{.rank = rank,
                              .rank_count = options.get_rank_count(),
                              .local_rank = rank % options.ranks_per_node,
                              .local_rank_count = options.ranks_per_node};
  client::ScanPrefetcher prefetcher;
  bool is_correct = true;
  visit_peers(options.pattern, job, options.seed, [&](Rank peer) {
    const auto [data, size, required_mapping_size] = store.find_value(peer, kKey);
    if (!options.is_prefetch_disabled) prefetcher.record_get(store, peer, kKey);
    is_correct &= size == options.value_size && verify_value(options.seed, peer, {data, size});
  });
  return is_correct;
}

int run_benchmark(const Options& options) {
  std::vector<std::shared_ptr<Segment>> segments(options.local_node_count);
  std::ranges::generate(segments, [&] { return build_store(options); });
  // The ranks start together, when the pipe is closed.
  std::array<int, 2> start_pipe{};
  os::check_result(pipe(start_pipe.data()), "pipe");
  for (Rank rank = 0; rank < options.local_node_count * options.ranks_per_node; ++rank) {
    if (os::check_result(fork(), "fork") != 0) continue;
    close(start_pipe[1]);
    char byte = 0;
    const bool is_successful = read(start_pipe[0], &byte, 1) == 0 &&
                               read_values(options, *segments[rank / options.ranks_per_node], rank);
    _exit(is_successful ? EXIT_SUCCESS : EXIT_FAILURE);
  }
  const auto start_time = std::chrono::steady_clock::now();
  close(start_pipe[1]);
  uint32_t failed_count = 0;
  for (int status = 0; wait(&status) > 0;) failed_count += status != 0 ? 1 : 0;
  const std::chrono::duration<double> duration = std::chrono::steady_clock::now() - start_time;
  fmt::print("{:.3f} s, {} ranks failed\n", duration.count(), failed_count);
  return failed_count == 0 ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace
}  // namespace banyan::bench

int main(int argc, char** argv) try {
  using banyan::bench::ReadPattern;
  banyan::bench::Options options;
  CLI::App app("Times the reads of one machine's ranks from stores of the full size");
  const std::map<std::string, ReadPattern> patterns{
      {"sparse", ReadPattern::kSparse}, {"table", ReadPattern::kTable}, {"all", ReadPattern::kAll}};
  std::string pattern_name = "all";
  app.option_defaults()->always_capture_default();
  app.add_option("--pattern", pattern_name)->check(CLI::IsMember(patterns));
  app.add_option("--nodes", options.node_count, "Of the job")->check(CLI::Range(16, 16384));
  app.add_option("--local-nodes", options.local_node_count)->check(CLI::Range(1, 16));
  app.add_option("--ppn", options.ranks_per_node)->check(CLI::Range(1, 1024));
  app.add_option("--value-size", options.value_size)
      ->check(CLI::Range(size_t{1}, banyan::kMaxValueSize));
  app.add_option("--seed", options.seed);
  app.add_flag("--no-prefetch", options.is_prefetch_disabled, "Read without prefetching");
  CLI11_PARSE(app, argc, argv);
  options.pattern = patterns.at(pattern_name);
  return run_benchmark(options);
} catch (const std::exception& error) {
  std::fprintf(stderr, "store-reads: %s\n", error.what());
  return EXIT_FAILURE;
}
