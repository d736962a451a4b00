#include "core/messaging/outbox.hpp"

#include "core/messaging/erase_ranks.hpp"

namespace banyan::messaging {
namespace {

constexpr uint32_t kMinFurtherDemandCost = 8 << 10;

SendOutcome make_offer_failure(Rank destination) {
  return {.destination = destination, .is_lost = true, .has_failed_offer = true};
}

}  // namespace

void Outbox::add_source(Rank source, MessageListener& listener) {
  sources_[source].listener = &listener;
  auto entry = early_awaits_.lower_bound({source, 0});
  for (; entry != early_awaits_.end() && entry->first == source;
       entry = early_awaits_.erase(entry)) {
    listener.on_await_changed(entry->second, true);
  }
}

void Outbox::remove_source(Rank source) {
  const auto removed = sources_.extract(source);
  if (!removed) return;
  empty_pulls_.erase(empty_pulls_.lower_bound({source, 0}),
                     empty_pulls_.lower_bound({source + 1, 0}));
  for (const auto& [destination, pending] : removed.mapped().destinations) {
    const auto entry = queues_.find(destination);
    if (entry == queues_.end()) continue;
    DestinationQueue& queue = entry->second;
    while (const auto fragment = queue.fragments.pop_item(source)) {
      queue.queued_cost -= get_fragment_cost(fragment->data.size());
    }
    if (queue.fragments.empty()) queues_.erase(entry);
  }
}

bool Outbox::is_valid_fragment(const FragmentHeader& header, size_t size) const {
  return header.peer < context_.job.map.get_rank_count() && size <= context_.fragment_size &&
         header.message_size <= kMaxMessageSize && header.offset + size <= header.message_size &&
         (size > 0 || header.message_size == 0);
}

bool Outbox::send_fragment(Rank source, const FragmentHeader& header, ByteSpan data,
                           FragmentBuffer buffer) {
  const auto entry = sources_.find(source);
  if (entry == sources_.end()) return true;
  if (!is_valid_fragment(header, data.size())) return false;
  const auto size = static_cast<uint32_t>(data.size());
  if (context_.has_ended(header.peer)) {
    entry->second.listener->on_send_outcome({header.peer, 0, get_fragment_cost(size), true});
    return true;
  }
  const bool is_overdraft = entry->second.pending_cost >= window_.total_cost;
  if (!charge_window(entry->second, header, size)) return false;
  const bool is_awaited = needs_prompt_release(entry->second, size) || header.is_awaited;
  submit_fragment({RecordKind::EagerFragment, is_awaited, source, header.peer, size, 0, header.tag,
                   header.message_size, header.offset, context_.job.id},
                  data, std::move(buffer));
  const auto queue = is_overdraft ? queues_.find(header.peer) : queues_.end();
  if (queue != queues_.end() && queue->second.fragments.contains(source)) {
    context_.send_control(context_.job.map.get_node(header.peer), RecordKind::OverdraftReady,
                          source, header.peer);
  }
  return true;
}

bool Outbox::needs_prompt_release(Source& source, uint32_t size) const {
  if (source.pending_cost < window_.destination_cost / 4) return false;
  // A stream of full fragments needs only a few Delivered records per window.
  source.deferred_cost += size;
  if (size == window_.fragment_size && source.deferred_cost < window_.destination_cost / 8) {
    return false;
  }
  source.deferred_cost = 0;
  return true;
}

bool Outbox::charge_window(Source& source, const FragmentHeader& header, uint32_t size) const {
  PendingSends& pending = source.destinations[header.peer];
  const bool is_overdraft = pending.cost == 0 && size <= window_.get_overdraft_size() &&
                            window_.allows_overdraft(source.pending_cost);
  if ((source.pending_cost >= window_.total_cost && !is_overdraft) ||
      pending.cost >= window_.destination_cost || header.offset != pending.next_offset ||
      (header.offset > 0 && header.message_size != pending.message_size)) {
    return false;
  }
  if (source.offered_ranks.contains(header.peer)) source.offered_ranks.erase(header.peer);
  pending.message_size = header.message_size;
  pending.next_offset = header.offset + size == header.message_size ? 0 : header.offset + size;
  pending.cost += get_fragment_cost(size);
  source.pending_cost += get_fragment_cost(size);
  return true;
}

void Outbox::submit_fragment(const MessageRecord& record, ByteSpan data, FragmentBuffer buffer) {
  const NodeIndex node = context_.job.map.get_node(record.destination());
  const uint32_t cost = get_fragment_cost(data.size());
  const FragmentBuffer packet_buffer =
      window_.destination_cost >= kMinZeroCopyWindowCost ? buffer : nullptr;
  if (!queues_.contains(record.destination()) && context_.eager_credit.acquire_credit(node, cost)) {
    context_.streams.send_record(node, record, data, packet_buffer);
  } else {
    const QueueEntry entry = queues_.try_emplace(record.destination()).first;
    DestinationQueue& queue = entry->second;
    queue.fragments.push_item(
        record.source(),
        {record, buffer ? Bytes(std::move(buffer), data) : Bytes::copy_from(data), packet_buffer});
    queue.queued_cost += cost;
    // The grant for an earlier demand is followed by a demand for the rest.
    if (queue.demanded_cost == 0 ||
        queue.queued_cost >= queue.demanded_cost * 5 / 4 + kMinFurtherDemandCost) {
      send_demand(node, entry);
    }
  }
  if (empty_pulls_.erase({record.source(), record.destination()}) > 0) {
    context_.send_control(node, RecordKind::PullReady, record.source(), record.destination());
  }
}

void Outbox::send_demand(NodeIndex node, QueueEntry entry) {
  DestinationQueue& queue = entry->second;
  if (queue.demanded_cost >= queue.queued_cost) return;
  // A demand below the next fragment's cost could be granted and refunded forever.
  const uint32_t cost = std::max(queue.queued_cost - queue.demanded_cost,
                                 get_fragment_cost(queue.fragments.peek_next().data.size()));
  queue.demanded_cost += cost;
  context_.send_control(node, RecordKind::Demand, kUnusedRank, entry->first, cost);
}

void Outbox::transmit_fragment(NodeIndex node, DestinationQueue& queue, const Fragment& fragment,
                               RecordKind kind) {
  queue.queued_cost -= get_fragment_cost(fragment.data.size());
  context_.streams.send_record(node, replace_kind(fragment.record, kind), fragment.data.get_span(),
                               fragment.buffer);
}

void Outbox::handle_grant(NodeIndex origin, const MessageRecord& record) {
  uint32_t credit = record.amount();
  if (const auto entry = queues_.find(record.destination()); entry != queues_.end()) {
    DestinationQueue& queue = entry->second;
    queue.demanded_cost -= std::min(queue.demanded_cost, credit);
    while (!queue.fragments.empty()) {
      const uint32_t cost = get_fragment_cost(queue.fragments.peek_next().data.size());
      if (cost > credit) break;
      credit -= cost;
      transmit_fragment(origin, queue, queue.fragments.pop_next(), RecordKind::GrantedFragment);
    }
    // Credit that was restored during the receiver's backlog is idle, and no EagerRelease follows.
    // Without this the node would get a fraction of the rate of nodes that still use theirs.
    spend_eager_credit(origin, queue);
    send_demand(origin, entry);
    if (queue.fragments.empty()) queues_.erase(entry);
  }
  if (credit > 0) {
    context_.send_control(origin, RecordKind::Refund, kUnusedRank, record.destination(), credit);
  }
}

void Outbox::send_eager_fragments(NodeIndex node) {
  if (queues_.empty()) return;
  const IndexSet node_ranks = context_.job.map.get_ranks(node);
  for (const IndexRange ranks : node_ranks.get_ranges()) {
    auto entry = queues_.lower_bound(ranks.first);
    while (entry != queues_.end() && entry->first < ranks.end) {
      spend_eager_credit(node, entry->second);
      entry = entry->second.fragments.empty() ? queues_.erase(entry) : std::next(entry);
    }
  }
}

void Outbox::spend_eager_credit(NodeIndex node, DestinationQueue& queue) {
  while (!queue.fragments.empty()) {
    const Fragment& next = queue.fragments.peek_next();
    // A stream of messages with several fragments is faster on grants alone.
    if (next.record.message_size() > window_.fragment_size ||
        !context_.eager_credit.acquire_credit(node, get_fragment_cost(next.data.size()))) {
      return;
    }
    transmit_fragment(node, queue, queue.fragments.pop_next(), RecordKind::EagerFragment);
  }
}

void Outbox::handle_pull(NodeIndex origin, const MessageRecord& record) {
  const auto entry = queues_.find(record.destination());
  if (entry != queues_.end() && entry->second.fragments.contains(record.source())) {
    DestinationQueue& queue = entry->second;
    const uint32_t initial_cost = queue.queued_cost;
    while (const auto fragment = queue.fragments.pop_lower_bound(record.source())) {
      transmit_fragment(origin, queue, *fragment, RecordKind::PulledFragment);
      if (initial_cost - queue.queued_cost >= record.amount()) break;
    }
    if (queue.fragments.empty()) queues_.erase(entry);
  } else {
    empty_pulls_.emplace(record.source(), record.destination());
  }
  context_.send_control(origin, RecordKind::PullEnd, record.source(), record.destination());
}

void Outbox::handle_await(const MessageRecord& record) {
  const bool is_awaiting = record.amount() > 0;
  if (const auto entry = sources_.find(record.source()); entry != sources_.end()) {
    entry->second.listener->on_await_changed(record.destination(), is_awaiting);
  } else if (is_awaiting) {
    early_awaits_.emplace(record.source(), record.destination());
  } else {
    early_awaits_.erase({record.source(), record.destination()});
  }
}

bool Outbox::offer_message(Rank source, Rank destination) {
  const auto entry = sources_.find(source);
  if (entry == sources_.end()) return true;
  if (destination >= context_.job.map.get_rank_count() || entry->second.offer_destination) {
    return false;
  }
  if (context_.has_ended(destination)) {
    entry->second.listener->on_offer_completed();
    entry->second.listener->on_send_outcome(make_offer_failure(destination));
  } else {
    entry->second.offered_ranks.insert(destination);
    entry->second.offer_destination = destination;
    context_.send_control(context_.job.map.get_node(destination), RecordKind::Offer, source,
                          destination);
  }
  return true;
}

void Outbox::handle_offer_received(const MessageRecord& record) {
  if (const auto entry = sources_.find(record.source()); entry != sources_.end()) {
    entry->second.complete_offer(record.destination());
  }
}

void Outbox::Source::complete_offer(Rank destination) {
  if (offer_destination != destination) return;
  offer_destination.reset();
  listener->on_offer_completed();
}

void Outbox::Source::fail_offered_messages(const IndexSet& ranks) {
  const IndexSet lost_ranks = offered_ranks & ranks;
  if (lost_ranks.empty()) return;
  offered_ranks = offered_ranks - lost_ranks;
  for (const Rank rank : lost_ranks.to_vector()) {
    listener->on_send_outcome(make_offer_failure(rank));
  }
}

void Outbox::handle_delivered(const MessageRecord& record) {
  const auto entry = sources_.find(record.source());
  if (entry == sources_.end()) return;
  Source& source = entry->second;
  const auto pending = source.destinations.find(record.destination());
  if (pending == source.destinations.end()) return;  // already reported as lost
  source.pending_cost -= record.amount();
  pending->second.cost -= record.amount();
  if (pending->second.cost == 0 && pending->second.next_offset == 0) {
    source.destinations.erase(pending);
  }
  source.listener->on_send_outcome(
      {record.destination(), record.message_count(), record.amount(), false});
}

void Outbox::fail_destinations(const IndexSet& destinations) {
  erase_ranks(queues_, destinations);
  for (auto& entry : sources_) {
    Source& source = entry.second;
    if (const auto rank = source.offer_destination; rank && destinations.contains(*rank)) {
      source.complete_offer(*rank);
    }
    erase_ranks(source.destinations, destinations, [&](const auto& pending) {
      source.pending_cost -= pending.second.cost;
      source.listener->on_send_outcome({pending.first, 0, pending.second.cost, true});
    });
    source.fail_offered_messages(destinations);
  }
}

}  // namespace banyan::messaging
