// The promise checker's rank program. Four threads fence, send, receive and watch the dead set.
#include <banyan.h>

#include <CLI/CLI.hpp>
#include <cstdlib>
#include <thread>

#include "fence_load.hpp"
#include "message_load.hpp"

namespace promises {
namespace {

void apply_light_defaults(Options& options) {
  options.fence_interval_ms = 4000;
  options.put_period = 16;
  options.max_value_size = 512;
  options.large_period = 15;
  options.message_interval_ms = 30'000;
  options.max_message_size = 4096;
  options.peer_count = 4;
}

void add_options(CLI::App& app, Options& options) {
  app.option_defaults()->always_capture_default();
  app.add_option("--directory", options.directory, "Directory of the records and control files")
      ->required();
  app.add_flag_callback(
         "--light", [&options] { apply_light_defaults(options); },
         "Use defaults for 128 ranks per core")
      ->trigger_on_parse();
  app.add_flag("--collectives", options.has_collectives,
               "Also use non-blocking fences, broadcasts, allreduces and shrinks");
  app.add_option("--busy-reader-period", options.busy_reader_period,
                 "One of this many ranks reads the value of every participant; 0: none");
  app.add_option("--seed", options.seed, "Seed of all sizes, data and delays");
  app.add_option("--duration-s", options.duration_s, "Duration, unless DIRECTORY/stop appears");
  app.add_option("--fence-interval-ms", options.fence_interval_ms, "Maximum delay before a fence");
  app.add_option("--put-period", options.put_period, "Rounds per put of one rank")
      ->check(CLI::PositiveNumber);
  app.add_option("--max-value-size", options.max_value_size, "Maximum bytes of an ordinary value");
  app.add_option("--large-period", options.large_period,
                 "Rounds per large fence, or 0; DIRECTORY/large requests one more");
  app.add_option("--large-size", options.large_size, "Total bytes of a large fence");
  app.add_option("--wireup-value-size", options.wireup_value_size,
                 "Bytes that every rank puts in the first fence, which repeats until it succeeds");
  app.add_option("--wireup-time-s", options.wireup_time_s, "Earliest Unix time of that fence");
  app.add_option("--wireup-read-count", options.wireup_read_count,
                 "Values, of dead ranks too, that every rank reads after that fence, once it has a "
                 "shared lock on DIRECTORY/read-gate; one rank in 64 reads all");
  app.add_option("--message-interval-ms", options.message_interval_ms, "Mean delay before a burst");
  app.add_option("--max-message-size", options.max_message_size, "Maximum bytes of a message");
  app.add_option("--peer-count", options.peer_count, "Destinations per rank");
  app.add_option("--late-rank", options.late_rank,
                 "Rank that delays an ordinary full fence while DIRECTORY/hold exists, and a large "
                 "one while DIRECTORY/hold-large exists");
}

// Returns one range per node.
RankSet read_job_map(const banyan_job_info_t& job) {
  RankSet nodes(job.node_count);
  for (banyan_rank_t rank = 0; rank < job.rank_count; ++rank) {
    uint32_t node_index = job.node_count;
    banyan_get_node_index(rank, &node_index);
    if (nodes.at(node_index).count++ == 0) nodes[node_index].first = rank;
  }
  return nodes;
}

// Has no timeout, so that a missing notification is a missed deadline. banyan_finalize ends it.
void watch_dead_set(Recorder& recorder) {
  uint64_t epoch = 0;
  while (banyan_wait_for_failure(epoch, BANYAN_NO_TIMEOUT) == BANYAN_OK) {
    banyan_get_dead_ranks(nullptr, &epoch);
    recorder.record_view(kFromWatcher);
  }
}

void run_workload(Workload& workload) {
  auto& [options, job, recorder] = workload;
  auto status = banyan_init();
  if (status == BANYAN_OK) status = banyan_get_job_info(&job);
  recorder.record_result({.event = Event::kInit,
                          .peer = job.node_index,
                          .sequence = job.rank_count,
                          .value = job.job_map_hash},
                         status, job.local_rank == 0 ? read_job_map(job) : RankSet{});

  std::thread watcher(watch_dead_set, std::ref(recorder));
  std::thread receiver(receive_messages, std::ref(workload));
  const std::stop_source stop_source;
  std::thread sender(send_messages, stop_source.get_token(), std::ref(workload));
  FenceLoad fence_load(workload);
  fence_load.run_until_stop();
  stop_source.request_stop();
  sender.join();
  fence_load.synchronize_survivors();
  send_end_marker(workload);
  receiver.join();
  recorder.record_view();
  status = banyan_finalize();
  watcher.join();
  recorder.record_result({.event = Event::kFinalize}, status);
}

}  // namespace
}  // namespace promises

// An exception ends the rank through std::terminate, which prints its message.
int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  CLI::App app("Runs a seeded load and records every call for the promise checker");
  promises::Options options;
  promises::add_options(app, options);
  CLI11_PARSE(app, argc, argv);
  promises::Workload workload{options};
  promises::run_workload(workload);
  return EXIT_SUCCESS;
}
