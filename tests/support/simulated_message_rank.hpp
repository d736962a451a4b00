// A rank that follows the library's side of the Messenger protocol and verifies what it receives.
// Its events reach it after a delay, as over a socket. A violation throws std::logic_error.
#pragma once

#include <map>
#include <vector>

#include "core/messaging/messenger.hpp"

namespace banyan::test {

class SimulatedMessageRank : public MessageListener {
 public:
  static constexpr Rank kAnySource = UINT32_MAX;

  struct Outgoing {
    uint32_t submitted_count = 0;
    uint32_t delivered_count = 0;
    uint32_t pending_cost = 0;
    bool is_lost = false;
  };
  struct Incoming {
    uint32_t complete_count = 0;  // a message's tag is its index
    uint32_t next_offset = 0;
    uint32_t partial_cost = 0;
    std::vector<uint32_t> unread_costs;
    bool has_message_in_daemon = false;
    bool is_watched = false;
    bool is_requested = false;
    bool has_ended = false;
  };

  SimulatedMessageRank(Scheduler& scheduler, Messenger& messenger, JobId job_id, Rank rank,
                       size_t backlog_limit);

  // Sends run in order, and so do receives; neither waits for the other.
  void queue_send(Rank destination, uint32_t size);
  void queue_receive(Rank source);
  // A sleeping rank neither reads nor sends.
  void set_sleeping(bool is_sleeping);
  void remove_backlog_limit();

  bool has_written_all_sends() const { return next_send_index_ == sends_.size(); }
  bool is_flushed() const { return has_written_all_sends() && pending_cost_ == 0; }
  bool has_finished_receives() const { return next_receive_index_ == receives_.size(); }
  // Of the first unfinished receive.
  Rank get_awaited_source() const { return receives_.at(next_receive_index_); }
  bool is_paused() const { return is_paused_; }
  Outgoing& get_outgoing(Rank destination) { return outgoing_[destination]; }
  Incoming& get_incoming(Rank source) { return incoming_[source]; }
  size_t get_peak_backlog_cost() const { return peak_backlog_cost_; }

  void on_fragment(const FragmentHeader& header, ByteSpan data) override;
  void on_backlog_changed(Rank source, bool has_message) override;
  void on_source_ended(Rank source) override;
  void on_send_outcome(const SendOutcome& outcome) override;

 private:
  void schedule_progress();
  void advance_sends();
  void advance_receives();
  // Returns whether the receive has a result.
  bool complete_receive(Rank source);
  void request_message(Rank source);

  Messenger& messenger_;
  JobId job_id_;
  Rank rank_;
  size_t backlog_limit_;
  Timer progress_timer_;
  SendWindow window_;
  std::vector<FragmentHeader> sends_;
  std::vector<Rank> receives_;
  size_t next_send_index_ = 0;
  size_t next_receive_index_ = 0;
  std::map<Rank, Outgoing> outgoing_;
  std::map<Rank, Incoming> incoming_;
  uint32_t pending_cost_ = 0;
  uint32_t unreported_cost_ = 0;
  size_t backlog_cost_ = 0;
  size_t peak_backlog_cost_ = 0;
  bool is_sleeping_ = false;
  bool is_paused_ = false;
  bool is_any_source_requested_ = false;
};

}  // namespace banyan::test
