#include "core/queue/state/queue_writer_set.hpp"

#include <fmt/ranges.h>

#include "core/base/event_log.hpp"
#include "wire/queue_store_generated.h"

namespace banyan {
namespace {

constexpr const char* kIdentityKey = "store_identity";
constexpr uint64_t kFileNumbersPerTerm = 1'000'000'000;
// It grows with each expiry, so that one of several writers completes on a file system of any
// speed.
constexpr std::chrono::seconds kWriteTimeout{5};

}  // namespace

void QueueWriterSet::attach_tree(ControlTree& tree, std::function<void()> on_superseded) {
  tree_ = &tree;
  on_superseded_ = std::move(on_superseded);
  file_number_ = tree.mesh.get_view().get_term() * kFileNumbersPerTerm;
}

QueueWriterSet::WriterId QueueWriterSet::add_writer(std::string name, WriteFunction write_update) {
  writers_[next_id_] = {.name = std::move(name), .write_update = std::move(write_update)};
  const WriterId id = next_id_++;
  if (on_outcome_ && !timeout_timer_.is_pending()) replace_writer();
  return id;
}

void QueueWriterSet::remove_writer(WriterId id) {
  writers_.erase(id);
  if (current_id_ == id) replace_writer();
}

std::optional<QueueWriterSet::WriterId> QueueWriterSet::find_ready_writer() const {
  for (const auto& [id, writer] : writers_) {
    if (!writer.is_writing && !writer.was_tried) return id;
  }
  return std::nullopt;
}

uint64_t QueueWriterSet::load_store_identity() const {
  const Frame* record = tree_->records.find_record(kIdentityKey);
  return record == nullptr ? 0 : get_header<wire::QueueStoreIdentity>(*record)->store_identity();
}

void QueueWriterSet::write_update(QueueUpdate update, OutcomeHandler on_outcome) {
  on_outcome_ = std::move(on_outcome);
  if (!current_id_ && update.is_snapshot) current_id_ = find_ready_writer();
  if (!current_id_) {
    replace_writer();
    return;
  }
  const WriterId id = *current_id_;
  if (std::exchange(last_id_, id) != id) ++file_number_;
  update.file_number = file_number_;
  update.store_identity = load_store_identity();
  Writer& writer = writers_.at(id);
  writer.is_writing = true;
  writer.was_tried = true;
  timeout_timer_.start(kWriteTimeout * (timeout_count_ + 1), [this] { handle_timeout(); });
  writer.write_update(std::move(update), std::bind_front(&QueueWriterSet::handle_result, this, id));
}

void QueueWriterSet::handle_result(WriterId id, const QueueWriteResult& result) {
  if (result.is_superseded) {
    on_outcome_ = {};
    timeout_timer_.cancel();
    if (on_superseded_) std::exchange(on_superseded_, {})();
    return;
  }
  Writer& writer = writers_.at(id);
  writer.is_writing = false;
  if (!on_outcome_) return;
  if (current_id_ != id) {
    // It had timed out. The current writer may have timed out too, and had no alternative.
    writer.was_tried = false;
    if (!timeout_timer_.is_pending()) replace_writer();
    return;
  }
  if (!result.failure.empty()) {
    set_failure(writer, result.failure);
    replace_writer();
    return;
  }
  timeout_timer_.cancel();
  timeout_count_ = 0;
  for (auto& [other_id, other] : writers_) {
    other.failure.clear();
    other.was_tried = false;
  }
  if (result.store_identity != load_store_identity()) {
    tree_->records.set_record(
        kIdentityKey,
        make_frame(wire::QueueStoreIdentityT{.store_identity = result.store_identity}));
  }
  if (std::exchange(has_logged_failure_, false)) {
    log_event(scheduler_, "store_recovered", {}, "{} writes the queue store", writer.name);
  }
  std::exchange(on_outcome_, {})(Outcome::kWritten);
}

// Without another writer, the update stays with this one.
void QueueWriterSet::handle_timeout() {
  ++timeout_count_;
  if (current_id_) set_failure(writers_.at(*current_id_), "its file system does not answer");
  for (auto& [id, writer] : writers_) writer.was_tried = writer.is_writing;
  if (find_ready_writer()) replace_writer();
}

void QueueWriterSet::replace_writer() {
  current_id_.reset();
  timeout_timer_.cancel();
  if (!on_outcome_) return;
  const bool has_ready_writer = find_ready_writer().has_value();
  if (!has_ready_writer) {
    for (auto& [id, writer] : writers_) writer.was_tried = false;
  }
  std::exchange(on_outcome_, {})(has_ready_writer ? Outcome::kNeedsSnapshot : Outcome::kFailed);
}

void QueueWriterSet::set_failure(Writer& writer, const std::string& failure) {
  if (std::exchange(writer.failure, failure) == failure) return;
  has_logged_failure_ = true;
  log_event(scheduler_, "store_failed", {}, "{} cannot write the queue store: {}", writer.name,
            failure);
}

std::string QueueWriterSet::describe_failure() const {
  std::vector<std::string> failures;
  for (const auto& [id, writer] : writers_) {
    if (!writer.failure.empty()) failures.push_back(writer.name + ": " + writer.failure);
  }
  return fmt::to_string(fmt::join(failures, "; "));
}

}  // namespace banyan
