#include "core/messaging/messenger.hpp"

#include "core/messaging/job_endpoint.hpp"

namespace banyan {

using messaging::Inbox;
using messaging::JobEndpoint;
using messaging::MessageRecord;
using messaging::RecordKind;

// Passes records, views and job events to the endpoint of their job, which is created on first use.
class Messenger::Implementation : public JobObserver {
 public:
  Implementation(Mesh& mesh, JobTable& job_table)
      : job_table_(job_table),
        scheduler_(mesh.get_scheduler()),
        streams_(mesh, [this](NodeIndex origin, const MessageRecord& record,
                              ByteSpan data) { handle_record(origin, record, data); }),
        eager_credit_(mesh, streams_) {
    job_table.add_observer(*this);
    mesh.add_view_observer([this](const IndexSet& dead_nodes) { remove_nodes(dead_nodes); });
  }

  uint64_t get_resent_message_count() const { return streams_.get_resent_message_count(); }
  void flush_sends() { streams_.flush_streams(); }

  JobEndpoint* find_endpoint(JobId job_id) {
    if (const auto entry = endpoints_.find(job_id); entry != endpoints_.end()) {
      return &entry->second;
    }
    const Job* job = job_table_.find_job(job_id);
    if (job == nullptr || job->local_ranks.empty() || job_id == removed_job_id_) return nullptr;
    const uint32_t max_ranks_per_node = std::ranges::max(job->map.count_node_ranks());
    const auto get_sizing_count = [job](uint32_t rank_count) {
      return messaging::get_sizing_rank_count(rank_count, job->spec.shared_rank_count);
    };
    const messaging::JobContext context{
        *job, scheduler_, streams_, eager_credit_,
        messaging::get_fragment_size(get_sizing_count(max_ranks_per_node))};
    return &endpoints_.try_emplace(job_id, context, get_sizing_count(job->local_ranks.size()))
                .first->second;
  }

  Inbox* find_inbox(JobId job_id, Rank rank) {
    JobEndpoint* endpoint = find_endpoint(job_id);
    return endpoint == nullptr ? nullptr : endpoint->find_inbox(rank);
  }

  void on_local_rank_ended(const Job& job, Rank rank) override {
    if (JobEndpoint* endpoint = find_endpoint(job.id)) endpoint->end_local_rank(rank);
  }

  void on_ranks_died(const Job& job, const IndexSet& newly_dead_ranks) override {
    if (JobEndpoint* endpoint = find_endpoint(job.id)) endpoint->end_peers(newly_dead_ranks);
  }

  void on_job_removed(const Job& job) override {
    removed_job_id_ = job.id;
    if (const auto entry = endpoints_.extract(job.id)) entry.mapped().discard_fragments();
  }

 private:
  void handle_record(NodeIndex origin, const MessageRecord& record, ByteSpan data) {
    if (record.kind() == RecordKind::EagerRelease) {
      eager_credit_.restore_credit(origin, record.amount());
      if (record.message_count() > 0) return;  // more data would only lengthen the backlog
      for (auto& [job_id, other] : endpoints_) other.get_outbox().send_eager_fragments(origin);
    } else if (JobEndpoint* endpoint = find_endpoint(record.job_id())) {
      endpoint->handle_record(origin, record, data);
    } else if (record.kind() == RecordKind::EagerFragment) {
      eager_credit_.release_credit(origin, get_fragment_cost(data.size()));
    }
  }

  void remove_nodes(const IndexSet& dead_nodes) {
    if (dead_nodes.empty()) return;
    streams_.remove_nodes(dead_nodes);
    for (auto& [job_id, endpoint] : endpoints_) endpoint.remove_nodes(dead_nodes);
  }

  JobTable& job_table_;
  Scheduler& scheduler_;
  messaging::NodeStreams streams_;
  messaging::EagerCredit eager_credit_;
  std::map<JobId, JobEndpoint> endpoints_;
  // A removed job stays in the table while later observers run, and they may call the Messenger.
  JobId removed_job_id_ = 0;
};

Messenger::Messenger(Mesh& mesh, JobTable& job_table)
    : implementation_(std::make_unique<Implementation>(mesh, job_table)) {}

Messenger::~Messenger() = default;

SendWindow Messenger::attach_rank(JobId job_id, Rank rank, MessageListener& listener) {
  Inbox* inbox = implementation_->find_inbox(job_id, rank);
  if (inbox == nullptr) return {};
  messaging::Outbox& outbox = implementation_->find_endpoint(job_id)->get_outbox();
  outbox.add_source(rank, listener);
  inbox->set_listener(&listener);
  return outbox.get_window();
}

void Messenger::detach_rank(JobId job_id, Rank rank) {
  Inbox* inbox = implementation_->find_inbox(job_id, rank);
  if (inbox == nullptr) return;
  inbox->set_listener(nullptr);
  implementation_->find_endpoint(job_id)->get_outbox().remove_source(rank);
}

bool Messenger::send_fragment(JobId job_id, Rank rank, const FragmentHeader& header, ByteSpan data,
                              FragmentBuffer buffer) {
  JobEndpoint* endpoint = implementation_->find_endpoint(job_id);
  return endpoint == nullptr ||
         endpoint->get_outbox().send_fragment(rank, header, data, std::move(buffer));
}

void Messenger::flush_sends() { implementation_->flush_sends(); }

void Messenger::report_consumed(JobId job_id, Rank rank, uint32_t cost) {
  if (Inbox* inbox = implementation_->find_inbox(job_id, rank)) inbox->report_consumed(cost);
}

void Messenger::set_delivery_paused(JobId job_id, Rank rank, bool is_paused) {
  if (Inbox* inbox = implementation_->find_inbox(job_id, rank)) inbox->set_paused(is_paused);
}

void Messenger::watch_source(JobId job_id, Rank rank, Rank source) {
  if (JobEndpoint* endpoint = implementation_->find_endpoint(job_id)) {
    endpoint->watch_source(rank, source);
  }
}

void Messenger::request_message(JobId job_id, Rank rank, Rank source, bool allows_read_ahead) {
  if (JobEndpoint* endpoint = implementation_->find_endpoint(job_id)) {
    if (Inbox* inbox = endpoint->watch_source(rank, source)) {
      inbox->request_message(source, allows_read_ahead);
    }
  }
}

void Messenger::withdraw_request(JobId job_id, Rank rank, Rank source) {
  if (Inbox* inbox = implementation_->find_inbox(job_id, rank)) inbox->withdraw_request(source);
}

void Messenger::request_any_message(JobId job_id, Rank rank, bool allows_read_ahead) {
  if (Inbox* inbox = implementation_->find_inbox(job_id, rank)) {
    inbox->request_any_message(allows_read_ahead);
  }
}

void Messenger::set_source_awaited(JobId job_id, Rank rank, Rank source, bool is_awaited) {
  if (JobEndpoint* endpoint = implementation_->find_endpoint(job_id)) {
    if (source == kAnySource) {
      if (Inbox* inbox = endpoint->find_inbox(rank)) inbox->set_any_source_awaited(is_awaited);
    } else if (Inbox* inbox = endpoint->watch_source(rank, source)) {
      inbox->set_source_awaited(source, is_awaited);
    }
  }
}

bool Messenger::offer_message(JobId job_id, Rank rank, Rank destination) {
  JobEndpoint* endpoint = implementation_->find_endpoint(job_id);
  return endpoint == nullptr || endpoint->get_outbox().offer_message(rank, destination);
}

uint64_t Messenger::get_resent_message_count() const {
  return implementation_->get_resent_message_count();
}

}  // namespace banyan
