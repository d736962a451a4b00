#include "core/admission/remote_queue_writers.hpp"

#include "wire/queue_store_generated.h"

namespace banyan {

void RemoteQueueWriters::add_handlers(Dispatcher<LinkId>& requests) {
  requests.add_handler<wire::QueueWriterOfferT>(
      [this](LinkId link, const wire::QueueWriterOfferT& offer) { add_writer(link, offer.host); });
  requests.add_handler<wire::QueueUpdateResultT>(
      [this](LinkId link, const wire::QueueUpdateResultT& result) {
        const auto writer = writers_.find(link);
        if (writer == writers_.end() || !writer->second.on_result) return;
        std::exchange(writer->second.on_result,
                      {})({result.failure, result.store_identity, result.is_superseded});
      });
  requests.add_handler<wire::QueueStoreQueryT>(
      [this](LinkId link, const wire::QueueStoreQueryT& query) {
        const auto send_answer = std::bind_front(&RemoteQueueWriters::send_store_state, this, link);
        if (std::ranges::any_of(query.job_ids, [this](JobId id) { return may_be_detached(id); })) {
          queue_.get_recorder().run_after_attempt(send_answer);
        } else {
          send_answer(true);
        }
      });
}

void RemoteQueueWriters::add_writer(LinkId link, const std::string& host) {
  if (!writers_.try_emplace(link).second) return;
  QueueRecorder& recorder = queue_.get_recorder();
  const auto write_update = [this, link](QueueUpdate update, auto on_result) {
    writers_.at(link).on_result = std::move(on_result);
    send_update(link, std::move(update));
  };
  writers_.at(link).id = recorder.add_writer("banyan-store on " + host, write_update);
  recorder.run_after_store([this, link] { send_store_state(link, /*is_stored=*/true); });
}

void RemoteQueueWriters::remove_link(LinkId link) {
  if (const auto writer = writers_.extract(link)) {
    queue_.get_recorder().remove_writer(writer.mapped().id);
  }
}

void RemoteQueueWriters::send_update(LinkId link, QueueUpdate update) {
  wire::QueueUpdatePartT header{.is_snapshot = update.is_snapshot,
                                .file_number = update.file_number,
                                .store_identity = update.store_identity,
                                .job_records_size = update.job_records.size()};
  const std::string records = std::move(update.job_records) + update.result_records;
  for (size_t offset = 0; !header.is_last; offset += kAnswerPartBytes) {
    const auto part = std::string_view(records).substr(offset, kAnswerPartBytes);
    header.is_last = part.size() < kAnswerPartBytes;
    links_.send_frame(link, make_frame(header, Bytes::copy_from(as_byte_span(part))));
  }
}

void RemoteQueueWriters::send_store_state(LinkId link, bool is_stored) {
  links_.send_frame(link, make_frame(wire::QueueStoreStateT{.is_stored = is_stored}));
}

bool RemoteQueueWriters::may_be_detached(JobId job_id) {
  JobLedger& ledger = queue_.get_ledger();
  const wire::JobEntryT* job = ledger.find_job(job_id);
  return job == nullptr || ledger.find_submission(job->submission_id)->get_options().is_detached;
}

}  // namespace banyan
