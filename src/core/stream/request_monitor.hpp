// Suspects the peers that leave all of this node's requests unanswered for a timeout, so that the
// requests can be hedged long before such a peer is declared dead or resumes.
//
// The timeout follows the requests' latency. Both are counted in runs of a timer, so a pause of
// this node neither makes a peer a suspect nor raises the timeout.
//
// A hedge opens a link, which adds to the load that may have caused the silence. So the timeout
// doubles after a false suspicion, and with each further suspicion that no answer has preceded.
#pragma once

#include <functional>
#include <map>

#include "core/base/index_set.hpp"
#include "core/base/scheduler.hpp"
#include "core/base/types.hpp"

namespace banyan {

class RequestMonitor {
 public:
  struct Request {
    NodeIndex peer = 0;
    TimePoint send_time;
    Duration checked_time{};  // checked_time_ at send_time
  };

  // on_suspicion runs when get_suspects() has grown.
  RequestMonitor(Scheduler& scheduler, std::function<void()> on_suspicion)
      : scheduler_(scheduler), on_suspicion_(std::move(on_suspicion)), timer_(scheduler) {}

  // Raises the timeout to an estimate, up to a fixed limit, until further requests are answered.
  void set_initial_timeout(Duration timeout);
  // is_local: `peer` is on this machine.
  Request start_request(NodeIndex peer, bool is_local = false);
  // Each request is either completed or cancelled.
  void complete_request(const Request& request);
  void cancel_request(const Request& request);
  size_t get_request_count() const { return request_count_; }
  // Also a partial or late answer.
  void record_answer(NodeIndex peer);
  const IndexSet& get_suspects() const { return suspects_; }
  // The peers that had answered within two timeouts when the last suspect was found.
  uint32_t get_responsive_count() const { return responsive_count_; }

 private:
  struct Peer {
    uint32_t request_count = 0;
    uint32_t silent_check_count = 0;
    Duration suspicion_timeout{};         // the one that last made it a suspect
    std::optional<Duration> answer_time;  // checked_time_ at its last answer
  };

  Duration get_check_interval() const;
  void schedule_check();
  void check_peers();

  Scheduler& scheduler_;
  std::function<void()> on_suspicion_;
  std::map<NodeIndex, Peer> peers_;
  size_t request_count_ = 0;
  IndexSet suspects_;
  uint32_t responsive_count_ = 0;
  bool has_only_local_peers_ = true;
  Duration mean_latency_{};
  int latency_sample_count_ = 0;
  int unanswered_suspicion_count_ = 0;  // checks that found a suspect since the last answer
  Duration checked_time_{};             // the sum of the intervals for which the timer was started
  Timer timer_;
};

}  // namespace banyan
