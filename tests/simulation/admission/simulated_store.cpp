#include "simulation/admission/simulated_store.hpp"

namespace banyan::simulation::admission {
namespace {

Bytes copy_bytes(const std::string& text) { return Bytes::copy_from(as_byte_span(text)); }

}  // namespace

bool SimulatedStore::write_update(uint32_t generation, const QueueUpdate& update) {
  const std::pair key(generation, update.file_number);
  if (!update.is_snapshot && !job_records_.contains(key)) return false;
  result_records_ += update.result_records;
  std::string& records = job_records_[key];
  if (update.is_snapshot) {
    records.clear();
    job_records_.erase(job_records_.begin(), job_records_.find(key));
  }
  records += update.job_records;
  return true;
}

StoredQueue SimulatedStore::read_queue() const {
  StoredQueue queue;
  if (!job_records_.empty()) queue.add_records(copy_bytes(job_records_.rbegin()->second));
  StoredOutcomes outcomes;
  visit_records(copy_bytes(result_records_), [&](const Frame& record) {
    collect_outcomes(
        record, [](JobId) { return true; }, outcomes);
  });
  queue.apply_outcomes(outcomes);
  StoredQueue resumed_queue;
  resumed_queue.add_records(copy_bytes(queue.encode_records()));
  return resumed_queue;
}

StoreProcess::StoreProcess(test::SimulatedProcess& process, const NodeTable& table,
                           QueueWriterSet::WriteFunction write_update)
    : process_(process),
      write_update_(std::move(write_update)),
      connection_(process, process.get_transport(test::SimulatedService::kClient),
                  table.get_entry(kRootNode), list_nodes(table)) {
  connection_.set_callbacks({.on_connected =
                                 [this] {
                                   ++link_count_;
                                   connection_.send_frame(
                                       make_frame(wire::QueueWriterOfferT{.host = "login"}));
                                 },
                             .on_frame = std::bind_front(&StoreProcess::handle_frame, this)});
  connection_.connect_to_root();
}

// These queues fit in one part.
void StoreProcess::handle_frame(const Frame& frame) {
  const auto* part = get_header<wire::QueueUpdatePart>(frame);
  if (part == nullptr) return;
  const std::string records(as_string_view(frame.payload.get_span()));
  write_update_(
      {.is_snapshot = part->is_snapshot(),
       .job_records = records.substr(0, part->job_records_size()),
       .result_records = records.substr(part->job_records_size()),
       .file_number = part->file_number()},
      [this, link_count = link_count_](const QueueWriteResult& result) {
        if (!process_.is_alive()) return;
        process_.schedule_task({}, [this, link_count, failure = result.failure] {
          if (link_count != link_count_) return;
          connection_.send_frame(make_frame(wire::QueueUpdateResultT{.failure = failure}));
        });
      });
}

}  // namespace banyan::simulation::admission
