#include "patterns.hpp"

#include <cmath>
#include <map>

namespace banyan::bench {
namespace {

class FloodRank {
 public:
  FloodRank(Job& job, const Flood& flood)
      : job_(job), flood_(flood), initial_balance_(job.get_message_balance()) {}

  void send_batches(uint64_t duration_ns) {
    const uint64_t start_ns = get_time_ns();
    while (get_time_ns() - start_ns < duration_ns) {
      send_batch();
      handle_available_messages(0);
      while (probe_times_ns_.size() >= flood_.max_probe_count) handle_message(BANYAN_NO_TIMEOUT);
    }
    while (!probe_times_ns_.empty()) handle_message(BANYAN_NO_TIMEOUT);
    serve_until([] { return banyan_flush(0, nullptr); });
    measurement_.elapsed_ns = get_time_ns() - start_ns;
  }

  Measurement finish_flood() {
    Group group(flood_.ranks);
    const banyan_request_t request = group.start_barrier();
    serve_until([&] { return banyan_wait(request, 0); });
    while (group.sum_value(job_.get_message_balance() - initial_balance_) != 0) {
      handle_available_messages(1);
    }
    return measurement_;
  }

 private:
  void send_batch() {
    for (uint32_t index = 1; index < flood_.batch_size; ++index) {
      job_.send_message(flood_.choose_destination(), Tag::kData, flood_.message_size);
    }
    const Rank destination = flood_.choose_destination();
    probe_times_ns_.emplace(destination, get_time_ns());
    job_.send_message(destination, Tag::kProbe, flood_.message_size);
    measurement_.message_count += flood_.batch_size;
    measurement_.byte_count += flood_.batch_size * flood_.message_size;
  }

  bool handle_message(int timeout_ms) {
    const auto envelope = job_.poll_message(BANYAN_ANY_RANK, timeout_ms);
    if (!envelope) return false;
    if (envelope->tag == Tag::kProbe) {
      job_.send_message(envelope->source, Tag::kReply, kSmallMessageSize);
    } else if (envelope->tag == Tag::kReply) {
      const auto oldest_probe = probe_times_ns_.lower_bound(envelope->source);
      measurement_.record_latency(probe_times_ns_.extract(oldest_probe).mapped());
    }
    return true;
  }

  void handle_available_messages(int timeout_ms) {
    while (handle_message(timeout_ms)) timeout_ms = 0;
  }

  void serve_until(const std::function<banyan_status_t()>& poll_status) {
    constexpr int kPollIntervalMs = 10;
    banyan_status_t status = poll_status();
    for (; status == BANYAN_ERR_TIMEOUT; status = poll_status()) {
      handle_available_messages(kPollIntervalMs);
    }
    check_status(status, "end of a flood");
  }

  Job& job_;
  const Flood& flood_;
  uint64_t initial_balance_;
  std::multimap<Rank, uint64_t> probe_times_ns_;
  Measurement measurement_;
};

}  // namespace

Measurement run_ping_pong(Job& job, Rank source, Rank destination, uint64_t duration_ns) {
  if (job.get_info().rank == destination) {
    while (job.receive_message(source) != Tag::kEnd) {
      job.send_message(source, Tag::kReply, kSmallMessageSize);
    }
  }
  if (job.get_info().rank != source) return {};
  const Measurement measurement = measure_alone(duration_ns, [&] {
    job.send_message(destination, Tag::kProbe, kSmallMessageSize);
    job.receive_message(destination);
  });
  job.send_message(destination, Tag::kEnd, kSmallMessageSize);
  return measurement;
}

Measurement run_bulk_stream(Job& job, Rank source, Rank destination, uint64_t duration_ns) {
  if (job.get_info().rank == destination) {
    while (job.receive_message(source) != Tag::kEnd) {
    }
    job.send_message(source, Tag::kReply, kSmallMessageSize);
  }
  if (job.get_info().rank != source) return {};
  return measure_stream(
      duration_ns, kBulkMessageSize,
      [&] { job.send_message(destination, Tag::kData, kBulkMessageSize); },
      [&] {
        job.send_message(destination, Tag::kEnd, kSmallMessageSize);
        job.receive_message(destination);
      });
}

Measurement run_halo_exchange(Job& job, uint64_t duration_ns) {
  constexpr size_t kHaloSize = 4096;
  const uint32_t rank_count = job.get_info().rank_count;
  const auto row_size = static_cast<uint32_t>(std::sqrt(rank_count));
  std::vector<Rank> neighbours;
  for (const uint32_t offset : {1U, row_size, rank_count - row_size, rank_count - 1}) {
    neighbours.push_back((job.get_info().rank + offset) % rank_count);
  }
  Group group(job.get_all_ranks());
  return measure_together(group, duration_ns, [&] {
    for (const Rank neighbour : neighbours) job.send_message(neighbour, Tag::kData, kHaloSize);
    for (const Rank neighbour : neighbours) job.receive_message(neighbour);
  });
}

Measurement run_all_to_all(Job& job, size_t message_size, uint64_t duration_ns) {
  const banyan_job_info_t& info = job.get_info();
  std::vector<Rank> peers;
  for (NodeIndex offset = 1; offset < info.node_count; ++offset) {
    peers.push_back(job.get_rank((info.node_index + offset) % info.node_count, info.local_rank));
  }
  Group group(job.get_all_ranks());
  return measure_together(group, duration_ns, [&] {
    for (const Rank peer : peers) job.send_message(peer, Tag::kData, message_size);
    for (const Rank peer : peers) job.receive_message(peer);
  });
}

Measurement run_barriers(const IndexSet& ranks, uint64_t duration_ns) {
  Group group(ranks);
  return measure_together(group, duration_ns, [&] { group.run_barrier(); });
}

Measurement run_flood(Job& job, const Flood& flood, uint64_t duration_ns) {
  if (!flood.ranks.contains(job.get_info().rank)) return {};
  FloodRank rank(job, flood);
  if (flood.choose_destination) rank.send_batches(duration_ns);
  return rank.finish_flood();
}

}  // namespace banyan::bench
