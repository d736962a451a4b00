#include "core/heartbeat/probe_helper.hpp"

#include "core/heartbeat/heartbeat_slicer.hpp"

namespace banyan::membership {

ProbeReport ProbeReport::from_wire(const wire::MembershipProbeReport& message,
                                   uint32_t node_count) {
  const IndexRange nodes{0, node_count};
  return {.responding_nodes = decode_node_set(message.responding_nodes(), nodes),
          .answers = SequenceTable::from_wire(message.answers(), nodes),
          .covering_answers = SequenceTable::from_wire(message.covering_answers(), nodes),
          .refusing_nodes = decode_node_set(message.refusing_nodes(), nodes),
          .accepting_nodes = decode_node_set(message.accepting_nodes(), nodes),
          .rank_failure_sequence = message.rank_failure_sequence(),
          .unreachable_nodes = decode_node_set(message.unreachable_nodes(), nodes)};
}

Frame ProbeReport::to_frame(Ballot ballot, Bytes accepted_heartbeat) const {
  wire::MembershipProbeReportT message;
  message.ballot = ballot;
  message.responding_nodes = encode_node_set(responding_nodes);
  message.answers = answers.to_wire();
  message.covering_answers = covering_answers.to_wire();
  message.refusing_nodes = encode_node_set(refusing_nodes);
  message.accepting_nodes = encode_node_set(accepting_nodes);
  message.rank_failure_sequence = rank_failure_sequence;
  if (!unreachable_nodes.empty()) message.unreachable_nodes = encode_node_set(unreachable_nodes);
  return make_frame(message, std::move(accepted_heartbeat));
}

void ProbeHelper::handle_probe(LinkId link, const wire::MembershipIndirectProbe& probe,
                               const Heartbeat& heartbeat, const Frame& heartbeat_frame) {
  Request& request = requests_.try_emplace(link, context_.scheduler).first->second;
  if (std::exchange(request.ballot, heartbeat.get_ballot()) != heartbeat.get_ballot()) {
    request.report = {.refusing_nodes = request.report.refusing_nodes};
    request.accepted_heartbeat = {};
  }
  IndexSet targets = decode_node_set(probe.targets()) & context_.get_live_nodes();
  targets.erase(context_.self);
  HeartbeatSlicer slicer(context_, heartbeat_frame);
  for (const NodeIndex node : targets.to_vector()) {
    request.probe_times[node] = context_.get_time();
    if (!request.pending_targets.insert(node).second && !links_.has_path(node)) {
      request.report.unreachable_nodes.insert(node);
    }
    links_.send_frame(node, slicer.get_frame(node));
  }
  if (probe.is_crash_check()) {
    request.checked_targets |= targets;
    // The check waits for at least one round.
    request.connect_timer.start_unless_pending(kHeartbeatInterval / 2, [this, link, &request] {
      report_accepted_connections(link, request);
    });
  }
  // Even an empty report shows the root that this helper works.
  schedule_report(link, request);
}

void ProbeHelper::report_accepted_connections(LinkId link, Request& request) {
  for (const NodeIndex node : std::exchange(request.checked_targets, {}).to_vector()) {
    if (request.pending_targets.contains(node) && links_.has_path(node)) {
      request.report.accepting_nodes.insert(node);
    }
  }
  if (!request.report.accepting_nodes.empty()) send_report(link, request);
}

void ProbeHelper::handle_answer(const wire::MembershipAnswer& answer,
                                const Bytes& accepted_heartbeat) {
  const NodeIndex node = answer.node();
  for (auto& [link, request] : requests_) {
    if (request.ballot != answer.ballot() || !request.probe_times.contains(node)) continue;
    const auto answers = SequenceTable::from_wire(answer.answers(), {0, context_.get_node_count()});
    request.report.responding_nodes.insert(node);
    request.report.answers.merge_table(answers);
    request.report.covering_answers.merge_table(answers.omit_node(node));
    request.report.rank_failure_sequence =
        std::max(request.report.rank_failure_sequence, answer.rank_failure_sequence());
    request.accepted_heartbeat.add_heartbeat(accepted_heartbeat);
    resolve_target(link, request, node);
  }
}

bool ProbeHelper::handle_refusal(NodeIndex peer) {
  bool is_target = false;
  for (auto& [link, request] : requests_) {
    if (!request.probe_times.contains(peer)) continue;
    is_target = true;
    request.report.refusing_nodes.insert(peer);
    resolve_target(link, request, peer);
  }
  return is_target;
}

void ProbeHelper::forward_refusals(NodeIndex peer, const wire::MembershipRefusalsT& message) {
  for (auto& [link, request] : requests_) {
    if (!request.probe_times.contains(peer)) continue;
    std::ranges::copy(message.refusals, std::back_inserter(request.forwarded_refusals.refusals));
    schedule_report(link, request);
  }
}

void ProbeHelper::forward_to_root(NodeIndex peer, const Frame& frame) const {
  for (const auto& [link, request] : requests_) {
    if (request.probe_times.contains(peer)) context_.transport.send_frame(link, frame);
  }
}

void ProbeHelper::expire_targets() {
  const TimePoint cutoff_time = context_.get_time() - kRootTimeout;
  for (auto& [link, request] : requests_) {
    std::erase_if(request.probe_times,
                  [&](const auto& entry) { return entry.second < cutoff_time; });
    std::erase_if(request.pending_targets,
                  [&times = request.probe_times](NodeIndex node) { return !times.contains(node); });
  }
}

void ProbeHelper::resolve_target(LinkId link, Request& request, NodeIndex target) {
  if (request.pending_targets.erase(target) != 0 && request.pending_targets.empty()) {
    send_report(link, request);
  } else {
    schedule_report(link, request);
  }
}

void ProbeHelper::schedule_report(LinkId link, Request& request) {
  request.report_timer.start_unless_pending(kBatchDelay,
                                            [this, link, &request] { send_report(link, request); });
}

void ProbeHelper::send_report(LinkId link, Request& request) const {
  request.report_timer.cancel();
  context_.transport.send_frame(
      link, std::exchange(request.report, {})
                .to_frame(request.ballot, request.accepted_heartbeat.get_encoding()));
  if (request.forwarded_refusals.refusals.empty()) return;
  context_.transport.send_frame(link, make_frame(std::exchange(request.forwarded_refusals, {})));
}

}  // namespace banyan::membership
