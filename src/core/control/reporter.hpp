// Frames from one node to the root. Their acknowledgements travel together.
//
// The root handles a live node's reports exactly once, in order within a lane. The origin keeps a
// report until the root acknowledges it, and sends it again when its route changes. A new root
// starts with the first unacknowledged report, which its predecessor may have handled too.
//
// In a resident tree an event is acknowledged only once its effects on the records are committed.
#pragma once

#include <array>
#include <deque>
#include <functional>
#include <set>
#include <unordered_map>

#include "core/control/announcer.hpp"

namespace banyan {

enum class Lane : uint8_t {
  kEvents,  // rare and urgent; control tree and control channel
  kOutput,  // ranks' output; data tree and message channel
};

class Reporter {
 public:
  Reporter(Mesh& mesh, Announcer& announcer);

  // On nodes. Returns the report's sequence number.
  uint64_t send_report(const Frame& frame, Lane lane = Lane::kEvents);
  size_t get_unacknowledged_bytes(Lane lane) { return get_state(lane).unacknowledged_bytes; }
  uint64_t get_acknowledged_sequence(Lane lane) { return get_state(lane).acknowledged_sequence; }
  void set_acknowledgement_handler(std::function<void()> handler) {
    acknowledgement_handler_ = std::move(handler);
  }

  // On the root: handlers of reports. The context is the origin.
  Dispatcher<NodeIndex>& get_dispatcher() { return dispatcher_; }
  // In such a handler: when the report was first sent, on the root's clock, plus its last transit.
  TimePoint get_report_time() const { return report_time_; }
  // On the root: `handler` runs before events are acknowledged, and saves their deferred effects.
  void set_save_handler(std::function<void()> handler) { save_handler_ = std::move(handler); }
  // On the root: withholds the output lane's acknowledgements, which stops its senders.
  void set_output_paused(bool is_paused);
  // On a new root: reports wait, unacknowledged, from the first call until the second.
  void hold_reports() { is_holding_ = true; }
  void release_reports();

 private:
  struct TimedFrame {
    Frame frame;
    TimePoint send_time;
  };
  struct LaneState {
    uint64_t acknowledged_sequence = 0;
    std::deque<TimedFrame> unacknowledged;
    size_t unacknowledged_bytes = 0;
    std::unordered_map<NodeIndex, uint64_t> handled_sequences;
    std::set<NodeIndex> origins_to_acknowledge;
    bool is_paused = false;  // for kEvents: earlier acknowledgements wait for a commit
  };
  using Acknowledgements = std::vector<wire::HandledReports>;

  LaneState& get_state(Lane lane) { return lanes_.at(static_cast<size_t>(lane)); }
  bool is_routable(const Sender& sender, uint8_t lane) const;
  const Tree& get_tree(Lane lane) const;
  void send_to_parent(Lane lane, const Frame& frame);
  void handle_report(const wire::Report& report, const Frame& envelope);
  void dispatch_report(NodeIndex origin, const TimedFrame& report);
  void erase_reports(Lane lane, uint64_t sequence);
  void send_acknowledgements();
  Acknowledgements take_acknowledgements(Lane lane);
  void route_acknowledgements(Lane lane, const Acknowledgements& acknowledgements);
  void resend_reports(Lane lane);

  Mesh& mesh_;
  Announcer& announcer_;
  std::array<LaneState, 2> lanes_;
  Dispatcher<NodeIndex> dispatcher_;
  std::function<void()> acknowledgement_handler_;
  std::function<void()> save_handler_;
  Timer acknowledgement_timer_;
  bool is_holding_ = false;
  std::vector<std::pair<NodeIndex, TimedFrame>> held_reports_;
  TimePoint report_time_;
};

}  // namespace banyan
