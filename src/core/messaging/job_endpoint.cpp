#include "core/messaging/job_endpoint.hpp"

namespace banyan::messaging {
namespace {

bool has_valid_ranks(const MessageRecord& record, uint32_t rank_count) {
  const RecordKind kind = record.kind();
  const bool has_source =
      kind != RecordKind::Demand && kind != RecordKind::Refund && kind != RecordKind::Grant;
  const bool has_destination = kind != RecordKind::Watch && kind != RecordKind::Exited;
  return (!has_source || record.source() < rank_count) &&
         (!has_destination || record.destination() < rank_count);
}

}  // namespace

JobEndpoint::JobEndpoint(JobContext context, uint32_t node_rank_count)
    : context_(std::move(context)),
      node_rank_count_(node_rank_count),
      outbox_(context_, get_send_window(node_rank_count, context_.fragment_size)) {}

Inbox* JobEndpoint::find_inbox(Rank rank) {
  if (const auto entry = inboxes_.find(rank); entry != inboxes_.end()) return &entry->second;
  const Job& job = context_.job;
  if (!job.local_ranks.contains(rank) || job.ended_local_ranks.contains(rank)) return nullptr;
  return &inboxes_.try_emplace(rank, context_, rank, node_rank_count_).first->second;
}

Inbox* JobEndpoint::watch_source(Rank rank, Rank source) {
  Inbox* inbox = find_inbox(rank);
  if (inbox == nullptr || source >= context_.job.map.get_rank_count()) return nullptr;
  if (!context_.has_ended(source) && !watched_sources_.contains(source)) {
    watched_sources_.insert(source);
    context_.send_control(context_.job.map.get_node(source), RecordKind::Watch, source,
                          kUnusedRank);
  }
  inbox->watch_source(source);
  return inbox;
}

void JobEndpoint::handle_record(NodeIndex origin, const MessageRecord& record, ByteSpan data) {
  if (!has_valid_ranks(record, context_.job.map.get_rank_count())) return;
  switch (record.kind()) {
    case RecordKind::Delivered:
      outbox_.handle_delivered(record);
      break;
    case RecordKind::Grant:
      outbox_.handle_grant(origin, record);
      break;
    case RecordKind::Pull:
      outbox_.handle_pull(origin, record);
      break;
    case RecordKind::Await:
      outbox_.handle_await(record);
      break;
    case RecordKind::OfferReceived:
      outbox_.handle_offer_received(record);
      break;
    case RecordKind::Watch:
      handle_watch(origin, record.source());
      break;
    case RecordKind::Exited:
      if (context_.has_ended(record.source())) return;
      context_.exited_ranks.insert(record.source());
      end_peers(IndexSet::from_indexes({record.source()}));
      break;
    default:
      handle_inbox_record(origin, record, data);
      break;
  }
}

void JobEndpoint::handle_inbox_record(NodeIndex origin, const MessageRecord& record,
                                      ByteSpan data) {
  Inbox* inbox = find_inbox(record.destination());
  if (inbox == nullptr) {
    if (record.kind() == RecordKind::EagerFragment) {
      context_.eager_credit.release_credit(origin, get_fragment_cost(data.size()));
    }
    report_exit(origin, record.destination());
    return;
  }
  switch (record.kind()) {
    case RecordKind::Demand:
      inbox->get_grant_pool().add_demand(origin, record.amount());
      break;
    case RecordKind::Refund:
      inbox->get_grant_pool().settle_grant(origin, record.amount());
      inbox->get_grant_pool().release_credit(record.amount());
      break;
    case RecordKind::PullEnd:
      inbox->handle_pull_end(record.source());
      break;
    case RecordKind::Offer:
      handle_watch(origin, record.destination());  // its end fails the offered message
      inbox->handle_offer(origin, record.source());
      break;
    case RecordKind::OverdraftReady:
      inbox->handle_overdraft_ready(origin, record.source());
      break;
    case RecordKind::PullReady:
      inbox->handle_pull_ready(record.source());
      break;
    default:
      if (is_fragment(record)) inbox->handle_fragment(origin, record, data);
  }
}

void JobEndpoint::handle_watch(NodeIndex origin, Rank source) {
  if (context_.job.ended_local_ranks.contains(source)) {
    report_exit(origin, source);
  } else {
    watching_nodes_[source].insert(origin);
  }
}

void JobEndpoint::report_exit(NodeIndex node, Rank ended_rank) const {
  if (context_.job.dead_local_ranks.contains(ended_rank)) return;
  context_.send_control(node, RecordKind::Exited, ended_rank, kUnusedRank);
}

void JobEndpoint::end_local_rank(Rank rank) {
  outbox_.remove_source(rank);
  IndexSet nodes;
  if (const auto entry = watching_nodes_.extract(rank)) nodes = entry.mapped();
  if (const auto entry = inboxes_.extract(rank)) {
    nodes |= entry.mapped().get_grant_pool().get_waiting_nodes();
    entry.mapped().discard_fragments();
  }
  for (const NodeIndex node : nodes.to_vector()) report_exit(node, rank);
}

void JobEndpoint::end_peers(const IndexSet& ranks) {
  outbox_.fail_destinations(ranks);
  for (auto& [rank, inbox] : inboxes_) inbox.end_sources(ranks);
}

void JobEndpoint::remove_nodes(const IndexSet& dead_nodes) {
  for (auto& [rank, inbox] : inboxes_) inbox.get_grant_pool().remove_nodes(dead_nodes);
}

void JobEndpoint::discard_fragments() {
  for (auto& [rank, inbox] : inboxes_) inbox.discard_fragments();
}

}  // namespace banyan::messaging
