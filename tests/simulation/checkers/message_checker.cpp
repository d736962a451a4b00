#include "simulation/checkers/checkers.hpp"

namespace banyan::simulation {
namespace {

// SimulatedMessageRank itself verifies the order and content of what a rank receives.
class MessageChecker final : public Observer {
 public:
  explicit MessageChecker(Context& context) : context_(context), truth_(context.truth) {}

  void on_message_submitted(RankPair pair) override {
    streams_[pair].submission_times.push_back(context_.get_time());
  }

  void on_send_outcome(RankPair pair, uint32_t delivered_count, bool is_lost) override {
    Stream& stream = streams_[pair];
    stream.delivered_count = delivered_count;
    stream.is_lost = is_lost;
    if (is_lost) check_peer_failed(pair, pair.destination);
    check_delivered_count(pair, stream);
  }

  void on_source_ended(RankPair pair, uint32_t received_count) override {
    Stream& stream = streams_[pair];
    stream.max_delivered_count = std::min(stream.max_delivered_count, received_count);
    check_peer_failed(pair, pair.source);
    check_delivered_count(pair, stream);
  }

  void on_rank_completed(Rank rank) override { completed_ranks_.insert(rank); }

  void on_process_ended(NodeIndex node, const wire::Statistics& /*statistics*/) override {
    if (truth_.has_job_started && truth_.faulty_nodes.contains(node)) {
      daemon_end_times_[node] = context_.get_time();
    }
  }

  void on_tick() override {
    for (const auto& [pair, stream] : streams_) {
      if (stream.is_lost || stream.delivered_count == stream.submission_times.size() ||
          !truth_.running_ranks.contains(pair.source)) {
        continue;
      }
      const TimePoint start_time =
          std::max(stream.submission_times[stream.delivered_count],
                   truth_.find_failure_time(IndexSet::from_indexes({pair.destination})));
      if (context_.is_overdue(context_.scenario.get_node(pair.source), start_time)) {
        report_violation("P3: a send of rank {} has no outcome 10 s after rank {} failed",
                         pair.source, pair.destination);
      }
    }
  }

 private:
  struct Stream {
    std::vector<TimePoint> submission_times;
    uint32_t delivered_count = 0;
    uint32_t max_delivered_count = UINT32_MAX;  // known once the receiver has drained the source
    bool is_lost = false;
  };

  void check_peer_failed(RankPair pair, Rank peer) const {
    if (!truth_.must_job_continue() || truth_.faulty_ranks.contains(peer) ||
        completed_ranks_.contains(peer)) {
      return;
    }
    report_violation("P3: the stream from rank {} to {} ended, but rank {} is healthy", pair.source,
                     pair.destination, peer);
  }

  void check_delivered_count(RankPair pair, const Stream& stream) const {
    size_t limit = stream.submission_times.size();
    const auto entry = daemon_end_times_.find(context_.scenario.get_node(pair.destination));
    if (entry != daemon_end_times_.end()) {
      limit = std::ranges::upper_bound(stream.submission_times, entry->second) -
              stream.submission_times.begin();
    }
    limit = std::min<size_t>(limit, stream.max_delivered_count);
    if (stream.delivered_count <= limit) return;
    report_violation("P3: {} sends from rank {} to {} count as delivered, but at most {} arrived",
                     stream.delivered_count, pair.source, pair.destination, limit);
  }

  std::map<RankPair, Stream> streams_;
  std::map<NodeIndex, TimePoint> daemon_end_times_;
  IndexSet completed_ranks_;
  Context& context_;
  const GroundTruth& truth_;
};

}  // namespace

std::unique_ptr<Observer> make_message_checker(Context& context) {
  return std::make_unique<MessageChecker>(context);
}

}  // namespace banyan::simulation
