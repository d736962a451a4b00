#include "core/control/reporter.hpp"

namespace banyan {
namespace {

Channel get_channel(Lane lane) {
  return lane == Lane::kOutput ? Channel::kMessage : Channel::kControl;
}

}  // namespace

Reporter::Reporter(Mesh& mesh, Announcer& announcer)
    : mesh_(mesh), announcer_(announcer), acknowledgement_timer_(mesh.get_scheduler()) {
  mesh.get_dispatcher().add_handler<wire::Report>(
      [this](const Sender& sender, const wire::Report& report, const Frame& frame) {
        if (is_routable(sender, report.lane()) &&
            report.origin() < mesh_.get_node_table().get_node_count() &&
            !mesh_.get_view().dead_nodes.contains(report.origin())) {
          handle_report(report, frame);
        }
      });
  mesh.get_dispatcher().add_handler<wire::ReportAcknowledgementT>(
      [this](const Sender& sender, const wire::ReportAcknowledgementT& acknowledgement) {
        if (is_routable(sender, acknowledgement.lane)) {
          route_acknowledgements(Lane{acknowledgement.lane}, acknowledgement.entries);
        }
      });
  mesh.add_view_observer([this](const IndexSet& newly_dead_nodes) {
    resend_reports(Lane::kEvents);
    if (!newly_dead_nodes.empty()) resend_reports(Lane::kOutput);
    if (!mesh_.is_root()) return;
    for (const NodeIndex node : newly_dead_nodes.to_vector()) {
      for (LaneState& state : lanes_) {
        state.handled_sequences.erase(node);
        state.origins_to_acknowledge.erase(node);
      }
    }
  });
}

uint64_t Reporter::send_report(const Frame& frame, Lane lane) {
  LaneState& state = get_state(lane);
  const wire::ReportT report{
      .lane = static_cast<uint8_t>(lane),
      .origin = mesh_.get_self(),
      .sequence = state.acknowledged_sequence + state.unacknowledged.size() + 1,
      .acknowledged_sequence = state.acknowledged_sequence};
  state.unacknowledged.push_back(
      {make_frame(report, encode_frame(frame)), mesh_.get_scheduler().get_time()});
  const Frame& envelope = state.unacknowledged.back().frame;
  state.unacknowledged_bytes += get_encoded_size(envelope);
  send_to_parent(lane, envelope);
  return report.sequence;
}

void Reporter::set_output_paused(bool is_paused) {
  get_state(Lane::kOutput).is_paused = is_paused;
  if (!is_paused) send_acknowledgements();
}

bool Reporter::is_routable(const Sender& sender, uint8_t lane) const {
  const View& view = mesh_.get_view();
  if (Lane{lane} == Lane::kEvents) return sender.view_epoch == view.epoch;
  return Lane{lane} == Lane::kOutput && get_epoch_term(sender.view_epoch) == view.get_term();
}

const Tree& Reporter::get_tree(Lane lane) const {
  return lane == Lane::kOutput ? mesh_.get_data_tree() : mesh_.get_control_tree();
}

void Reporter::send_to_parent(Lane lane, const Frame& frame) {
  mesh_.send_frame(get_tree(lane).get_parent(mesh_.get_self()), get_channel(lane), frame);
}

void Reporter::handle_report(const wire::Report& report, const Frame& envelope) {
  const Lane lane{report.lane()};
  if (!mesh_.is_root()) {
    send_to_parent(lane, envelope);
    return;
  }
  LaneState& state = get_state(lane);
  state.origins_to_acknowledge.insert(report.origin());
  acknowledgement_timer_.start_unless_pending({}, [this] { send_acknowledgements(); });
  uint64_t& handled_sequence =
      state.handled_sequences.try_emplace(report.origin(), report.acknowledged_sequence())
          .first->second;
  if (report.sequence() != handled_sequence + 1) return;
  ++handled_sequence;
  auto frame = decode_frame(envelope.payload);
  if (!frame) return;
  const TimedFrame content{std::move(*frame),
                           mesh_.get_scheduler().get_time() - Duration(report.age_us())};
  if (is_holding_) {
    held_reports_.emplace_back(report.origin(), content);
  } else {
    dispatch_report(report.origin(), content);
  }
}

void Reporter::dispatch_report(NodeIndex origin, const TimedFrame& report) {
  report_time_ = report.send_time;
  dispatcher_.dispatch_frame(origin, report.frame);
}

void Reporter::release_reports() {
  is_holding_ = false;
  for (const auto& [origin, report] : std::exchange(held_reports_, {})) {
    dispatch_report(origin, report);
  }
  send_acknowledgements();
}

void Reporter::send_acknowledgements() {
  route_acknowledgements(Lane::kOutput, take_acknowledgements(Lane::kOutput));
  // The sequences are read now, because the commit does not cover reports that arrive later.
  Acknowledgements acknowledgements = take_acknowledgements(Lane::kEvents);
  if (acknowledgements.empty()) return;
  if (save_handler_) save_handler_();
  for (const wire::HandledReports& entry : acknowledgements) {
    announcer_.add_waiters(entry.end_node() - entry.first_node());
  }
  get_state(Lane::kEvents).is_paused = true;
  announcer_.run_after_commit([this, acknowledgements = std::move(acknowledgements)] {
    route_acknowledgements(Lane::kEvents, acknowledgements);
    get_state(Lane::kEvents).is_paused = false;
    send_acknowledgements();
  });
}

Reporter::Acknowledgements Reporter::take_acknowledgements(Lane lane) {
  LaneState& state = get_state(lane);
  if (state.is_paused || is_holding_) return {};
  Acknowledgements acknowledgements;
  for (const NodeIndex origin : std::exchange(state.origins_to_acknowledge, {})) {
    const uint64_t sequence = state.handled_sequences[origin];
    NodeIndex first_node = origin;
    if (!acknowledgements.empty() && acknowledgements.back().end_node() == origin &&
        acknowledgements.back().sequence() == sequence) {
      first_node = acknowledgements.back().first_node();
      acknowledgements.pop_back();
    }
    acknowledgements.emplace_back(sequence, first_node, origin + 1);
  }
  return acknowledgements;
}

void Reporter::route_acknowledgements(Lane lane, const Acknowledgements& acknowledgements) {
  if (acknowledgements.empty()) return;
  const Tree& tree = get_tree(lane);
  const NodeIndex self = mesh_.get_self();
  // The entries are in ascending order.
  const auto select_entries = [&](IndexRange nodes) {
    return Acknowledgements(std::ranges::upper_bound(acknowledgements, nodes.first, {},
                                                     &wire::HandledReports::end_node),
                            std::ranges::lower_bound(acknowledgements, nodes.end, {},
                                                     &wire::HandledReports::first_node));
  };
  for (const NodeIndex child : tree.get_children(self)) {
    const wire::ReportAcknowledgementT part{.lane = static_cast<uint8_t>(lane),
                                            .entries = select_entries(tree.get_subtree(child))};
    if (!part.entries.empty()) mesh_.send_frame(child, get_channel(lane), make_frame(part));
  }
  for (const wire::HandledReports& entry : select_entries({self, self + 1})) {
    erase_reports(lane, entry.sequence());
  }
}

void Reporter::erase_reports(Lane lane, uint64_t sequence) {
  LaneState& state = get_state(lane);
  while (state.acknowledged_sequence < sequence && !state.unacknowledged.empty()) {
    state.unacknowledged_bytes -= get_encoded_size(state.unacknowledged.front().frame);
    state.unacknowledged.pop_front();
    ++state.acknowledged_sequence;
  }
  if (acknowledgement_handler_) acknowledgement_handler_();
}

void Reporter::resend_reports(Lane lane) {
  const TimePoint now = mesh_.get_scheduler().get_time();
  for (const auto& [envelope, send_time] : get_state(lane).unacknowledged) {
    wire::ReportT report = unpack_header<wire::ReportT>(envelope).value();
    report.age_us = std::min<int64_t>((now - send_time).count(), UINT32_MAX);
    report.acknowledged_sequence = get_state(lane).acknowledged_sequence;
    send_to_parent(lane, make_frame(report, envelope.payload));
  }
}

}  // namespace banyan
