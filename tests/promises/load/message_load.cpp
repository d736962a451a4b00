#include "message_load.hpp"

#include <chrono>
#include <condition_variable>
#include <list>
#include <map>
#include <set>
#include <vector>

namespace promises {
namespace {

constexpr uint32_t kEndMarkerTag = UINT32_MAX;
constexpr uint32_t kMaxBurstLength = 8;
constexpr uint32_t kLongBurstLength = 48;  // creates the rank's send ring
constexpr uint32_t kSmallMessageSize = 512;
constexpr int kDrainTimeoutMs = 500;

std::string make_message(const Options& options, banyan_rank_t source, banyan_rank_t destination,
                         uint32_t sequence, uint64_t send_time_us) {
  Random random{options.seed, source, destination, sequence, 'm'};
  const bool is_small = random.draw_uniform(4) != 0;
  const uint32_t size = random.draw_zipf(is_small ? kSmallMessageSize : options.max_message_size);
  return make_payload(send_time_us, size, random);
}

// The first peer is on the next node, so that every rank has a remote source. The others are skewed
// towards the same few ranks on all senders.
std::vector<banyan_rank_t> choose_peers(const Workload& workload, Random& random) {
  const auto& [options, job, recorder] = workload;
  std::vector<banyan_rank_t> peers{(job.rank + job.local_rank_count) % job.rank_count};
  while (peers.size() < options.peer_count) {
    Random shared_random{options.seed, random.draw_zipf(job.rank_count), 'p'};
    peers.push_back(shared_random.draw_uniform(job.rank_count));
  }
  return peers;
}

void record_outcome(Recorder& recorder, Record record, banyan_status_t status,
                    const RankSet& failed_destinations = {}) {
  if (status == BANYAN_ERR_RANKS_LOST) recorder.record_view();
  recorder.record_result(record, status, failed_destinations);
}

void send_burst(Workload& workload, const std::vector<banyan_rank_t>& peers,
                std::map<banyan_rank_t, uint32_t>& send_counts, Random& random) {
  auto& [options, job, recorder] = workload;
  std::vector<std::pair<banyan_request_t, Record>> requests;
  std::list<std::string> buffers;  // banyan_isend uses them until their outcome
  const uint32_t burst_length =
      random.draw_uniform(32) == 0 ? kLongBurstLength : 1 + random.draw_zipf(kMaxBurstLength);
  for (uint32_t index = 0; index < burst_length; ++index) {
    const banyan_rank_t peer = peers[random.draw_zipf(peers.size())];
    const bool has_request = random.draw_uniform(2) == 0;
    const Record record{.event = Event::kSend,
                        .flags = select_flag(has_request, kHasRequest),
                        .peer = peer,
                        .sequence = send_counts[peer]++,
                        .value = get_wall_time_us()};
    const std::string& data =
        buffers.emplace_back(make_message(options, job.rank, peer, record.sequence, record.value));
    const auto send_message = has_request && record.sequence % 2 == 0 ? banyan_isend : banyan_send;
    banyan_request_t request = 0;
    const auto status = send_message(peer, record.sequence, data.data(), data.size(),
                                     has_request ? &request : nullptr);
    record_outcome(recorder, record, status);
    if (status == BANYAN_OK && has_request) requests.emplace_back(request, record);
  }
  for (auto& [request, record] : requests) {
    record.event = Event::kWait;
    record_outcome(recorder, record, banyan_wait(request, BANYAN_NO_TIMEOUT));
  }
}

void flush_sends(Recorder& recorder) {
  banyan_rank_set_t failed_destinations{};
  const auto status = banyan_flush(BANYAN_NO_TIMEOUT, &failed_destinations);
  record_outcome(recorder, {.event = Event::kFlush}, status, take_rank_set(failed_destinations));
}

class Receiver {
 public:
  explicit Receiver(Workload& workload) : workload_(workload) {}

  void receive_until_drained() {
    for (auto status = BANYAN_OK; status != BANYAN_ERR_TIMEOUT;) {
      status = receive_message(BANYAN_ANY_RANK, is_draining_ ? kDrainTimeoutMs : BANYAN_NO_TIMEOUT);
      if (status == BANYAN_ERR_RANKS_LOST) drain_dead_sources();
    }
  }

 private:
  banyan_status_t receive_message(banyan_rank_t source, int timeout_ms) {
    banyan_message_t message{};
    const auto status = banyan_recv(source, timeout_ms, &message);
    if (status != BANYAN_OK) {
      workload_.recorder.record_result({.event = Event::kReceive, .peer = source}, status);
    } else if (message.tag == kEndMarkerTag) {
      is_draining_ = true;
    } else {
      sources_.insert(message.source);
      record_message(message);
    }
    banyan_free_message(&message);
    return status;
  }

  void record_message(const banyan_message_t& message) const {
    const auto& [options, job, recorder] = workload_;
    const std::string_view data(static_cast<const char*>(message.data), message.size);
    const uint64_t send_time_us = read_header(data);
    const bool is_corrupt =
        data != make_message(options, message.source, job.rank, message.tag, send_time_us);
    recorder.append_record({.event = Event::kReceive,
                            .flags = select_flag(is_corrupt, kCorrupt),
                            .peer = message.source,
                            .sequence = message.tag,
                            .value = send_time_us},
                           BANYAN_OK);
  }

  void drain_dead_sources() {
    for (const auto range : workload_.recorder.record_view()) {
      auto source = sources_.lower_bound(range.first);
      while (source != sources_.end() && *source < range.first + range.count) {
        if (receive_message(*source, BANYAN_NO_TIMEOUT) != BANYAN_OK) {
          source = sources_.erase(source);
        }
      }
    }
  }

  Workload& workload_;
  std::set<banyan_rank_t> sources_;
  bool is_draining_ = false;
};

}  // namespace

void send_messages(const std::stop_token& stop_token, Workload& workload) {
  Random random{workload.options.seed, workload.job.rank, 'b'};
  const auto peers = choose_peers(workload, random);
  // One rank in 16 sends 8 times as often.
  const uint32_t max_delay_ms =
      2 * workload.options.message_interval_ms / (random.draw_uniform(16) == 0 ? 8 : 1);
  std::map<banyan_rank_t, uint32_t> send_counts;
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any stop_condition;
  while (!stop_condition.wait_for(lock, stop_token,
                                  std::chrono::milliseconds(random.draw_uniform(max_delay_ms)),
                                  [&] { return stop_token.stop_requested(); })) {
    while (exists(workload.options.directory / "spin")) {
    }
    send_burst(workload, peers, send_counts, random);
    if (random.draw_uniform(4) == 0) flush_sends(workload.recorder);
  }
  flush_sends(workload.recorder);
}

void receive_messages(Workload& workload) { Receiver(workload).receive_until_drained(); }

void send_end_marker(const Workload& workload) {
  const auto status = banyan_send(workload.job.rank, kEndMarkerTag, "", 0, nullptr);
  if (status != BANYAN_OK) throw std::runtime_error(banyan_strerror(status));
}

}  // namespace promises
