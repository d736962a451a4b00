#include "core/messaging/inbox.hpp"

#include "core/messaging/packet_body.hpp"

namespace banyan::messaging {

void Inbox::set_listener(MessageListener* listener) {
  listener_ = listener;
  push_queued_fragments();
}

void Inbox::report_consumed(uint32_t cost) {
  pushed_cost_ -= std::min(pushed_cost_, cost);
  push_queued_fragments();
}

void Inbox::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  push_queued_fragments();
}

void Inbox::watch_source(Rank source) {
  watched_sources_.insert(source);
  report_end_if_drained(source);
}

void Inbox::request_message(Rank source, bool allows_read_ahead) {
  if (reported_sources_.contains(source)) return;
  allows_read_ahead_ = allows_read_ahead;
  if (requested_sources_.insert(source).second) sources_to_check_.insert(source);
  push_queued_fragments();
}

void Inbox::handle_fragment(NodeIndex origin, const Record& record, ByteSpan data) {
  const Rank source = record.source();
  const uint32_t cost = get_fragment_cost(data.size());
  if (record.kind() == RecordKind::GrantedFragment) grant_pool_.settle_grant(origin, cost);
  if (context_.has_ended(source)) {
    release_credit(record);
    return;
  }
  if (record.kind() == RecordKind::PulledFragment && listener_ != nullptr) {
    // The fragment has no credit with which to stay in the queue.
    while (const auto earlier = fragments_.pop_oldest_chunk(source)) push_chunk(*earlier);
    push_fragment(record, data);
  } else if (can_push() && !is_paused_) {  // implies that fragments_ is empty
    push_fragment(record, data);
  } else {
    fragments_.push_fragment(record, data);
  }
  const Record delivered = make_record(RecordKind::Delivered, record.job_id(), source, rank_, cost,
                                       is_last_fragment(record) ? 1 : 0);
  if (record.is_awaited()) {
    context_.streams.send_record(origin, delivered);
  } else {
    context_.streams.defer_record(origin, delivered);
  }
  handle_pull_ready(source);
}

void Inbox::handle_pull_end(Rank source) {
  if (pulled_source_ == source) pulled_source_.reset();
  push_queued_fragments();
}

void Inbox::handle_pull_ready(Rank source) {
  if (requested_sources_.contains(source)) sources_to_check_.insert(source);
  push_queued_fragments();
}

void Inbox::end_sources(IndexRange sources) {
  if (pulled_source_ && sources.contains(*pulled_source_)) pulled_source_.reset();
  for (auto source = watched_sources_.find_next(sources.first); source && *source < sources.end;
       source = watched_sources_.find_next(*source + 1)) {
    report_end_if_drained(*source);
  }
  push_queued_fragments();
}

void Inbox::discard_fragments() {
  while (!fragments_.empty()) {
    const FragmentBacklog::Chunk chunk = fragments_.pop_next_chunk();
    BodyReader reader(chunk.body);
    while (const auto entry = reader.read_entry()) {
      if (entry->record.kind() == RecordKind::EagerFragment) release_credit(entry->record);
    }
  }
}

void Inbox::push_fragment(const Record& record, ByteSpan data) {
  pushed_cost_ += get_fragment_cost(data.size());
  listener_->on_fragment({record.source(), record.tag(), record.message_size(), record.offset()},
                         data);
  release_credit(record);
  if (is_last_fragment(record)) cancel_request(record.source());
}

void Inbox::push_chunk(const FragmentBacklog::Chunk& chunk) {
  BodyReader reader(chunk.body);
  Rank source = 0;
  while (const auto entry = reader.read_entry()) {
    source = entry->record.source();
    push_fragment(entry->record, entry->data);
  }
  report_end_if_drained(source);
}

void Inbox::release_credit(const Record& record) {
  const uint32_t cost = get_fragment_cost(record.amount());
  if (record.kind() == RecordKind::EagerFragment) {
    context_.eager_credit.release_credit(context_.job.map.get_node(record.source()), cost,
                                         !fragments_.empty());
  } else if (record.kind() == RecordKind::GrantedFragment) {
    grant_pool_.release_credit(cost);
  }
}

void Inbox::report_end_if_drained(Rank source) {
  if (!context_.has_ended(source) || listener_ == nullptr || fragments_.contains(source) ||
      !watched_sources_.contains(source) || reported_sources_.contains(source)) {
    return;
  }
  reported_sources_.insert(source);
  cancel_request(source);
  listener_->on_source_ended(source);
}

void Inbox::cancel_request(Rank source) {
  if (requested_sources_.erase(source) == 0) return;
  sources_to_check_.erase(source);
  sources_to_pull_.erase(source);
}

void Inbox::push_queued_fragments() {
  if (is_paused_) {
    serve_requests();
    return;
  }
  while (can_push() && !fragments_.empty()) push_chunk(fragments_.pop_next_chunk());
}

void Inbox::serve_requests() {
  while (can_push() && !sources_to_check_.empty()) {
    if (const auto chunk = fragments_.pop_oldest_fragment(*sources_to_check_.begin())) {
      push_chunk(*chunk);
    } else {
      sources_to_pull_.insert(sources_to_check_.extract(sources_to_check_.begin()));
    }
  }
  if (!can_push() || pulled_source_ || sources_to_pull_.empty()) return;
  const Rank source = sources_to_pull_.extract(sources_to_pull_.begin()).value();
  const NodeIndex node = context_.job.map.get_node(source);
  pulled_source_ = source;
  // A rank that receives in rank order needs this node and its successors next.
  grant_pool_.set_next_node(node);
  context_.send_control(node, RecordKind::Pull, source, rank_, allows_read_ahead_ ? window_ : 0);
}

}  // namespace banyan::messaging
