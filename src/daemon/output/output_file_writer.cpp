#include "daemon/output/output_file_writer.hpp"

#include "daemon/output/append_lock.hpp"

namespace banyan {
namespace {

constexpr size_t kMaxBatchSize = size_t{1} << 20;

int write_text(const OutputFile& file, int descriptor, std::string_view text, bool needs_flush) {
  const bool has_spooled_text = file.spool && !text.empty();
  if (has_spooled_text) file.spool->begin_append(descriptor, text.size());
  if (const int error_number = os::write_fully(descriptor, text)) return error_number;
  if (has_spooled_text) file.spool->end_append();
  return needs_flush ? os::flush_file(descriptor) : 0;
}

// Every close writes back, so after is_last the final one, on the event loop, does not wait.
int append_text(const OutputFile& file, std::string_view text, bool is_last,
                const std::atomic<bool>& is_discarded) {
  if (is_discarded || (file.is_closed() && text.empty())) return 0;
  const auto descriptor = file.acquire_descriptor();
  if (!*descriptor) return errno;
  const InodeLock lock(file.inode_id);
  // Both calls may have blocked beyond the end of the run.
  if (is_discarded) return 0;
  if (!file.is_shared) {
    return write_text(file, descriptor->get(), text, is_last || file.is_closed());
  }
  if (!acquire_append_lock(descriptor->get(), file.has_stale_lock)) return ENOLCK;
  const int error_number = write_text(file, descriptor->get(), text, /*needs_flush=*/true);
  release_append_lock(descriptor->get());
  return error_number;
}

}  // namespace

OutputFileWriter::OutputFileWriter(SpawnPool& spawn_pool, const wire::JobSpecT& spec,
                                   Callbacks callbacks)
    : spawn_pool_(spawn_pool),
      job_id_(spec.job_id),
      child_index_(spec.child ? spec.child->index : 0),
      shared_options_{.has_labels = spec.has_labels},
      callbacks_(std::move(callbacks)) {
  if (spec.is_unbuffered) shared_options_.max_line_bytes = 0;
}

bool OutputFileWriter::write_output(const std::shared_ptr<const OutputFile>& file, Rank rank,
                                    OutputStream stream, std::string_view data) {
  Target& target = targets_[file];
  if (target.has_failed) return false;
  target.rank = rank;
  if (!file->is_shared && data.size() > file->max_size_bytes - target.size_bytes) {
    data = data.substr(0, file->max_size_bytes - target.size_bytes);
    fail_target(target, EFBIG);
  }
  target.size_bytes += data.size();
  if (!target.assembler) {
    target.assembler.emplace(file->is_shared ? shared_options_ : LineOptions{.max_line_bytes = 0},
                             [this, file](OutputStream, std::string_view text) {
                               next_batch_[file] += text;
                               next_batch_size_ += text.size();
                             });
  }
  const OutputSource source{
      .job_id = job_id_, .rank = rank, .stream = stream, .child_index = child_index_};
  if (data.empty()) {
    target.assembler->end_source(source);
  } else {
    target.assembler->add_output(source, data);
  }
  submit_batch();
  if (is_full()) callbacks_.on_progress();
  return !target.has_failed;
}

void OutputFileWriter::flush_files() {
  if (std::exchange(is_flushing_, true)) return;
  for (const auto& [file, target] : targets_) {
    if (!file->is_shared) next_batch_.try_emplace(file);
  }
  submit_batch();
}

bool OutputFileWriter::is_full() const { return next_batch_size_ >= kMaxBatchSize; }

void OutputFileWriter::submit_batch() {
  if (next_batch_.empty() || std::exchange(is_writing_, true)) return;
  next_batch_size_ = 0;
  spawn_pool_.submit_tasks(
      job_id_,
      {[weak_self = weak_from_this(), is_last = is_flushing_, is_discarded = is_discarded_,
        batch = std::make_shared<Batch>(std::exchange(next_batch_, {}))](os::DescriptorSlots&) {
        Errors errors;
        for (const auto& [file, text] : *batch) {
          if (const int error_number = append_text(*file, text, is_last, *is_discarded)) {
            errors[file] = error_number;
            if (file->spool) file->spool->abandon_stream();
          }
        }
        return [weak_self, errors] {
          if (const auto self = weak_self.lock()) self->finish_batch(errors);
        };
      }});
}

void OutputFileWriter::finish_batch(const Errors& errors) {
  is_writing_ = false;
  submit_batch();
  for (const auto& [file, error_number] : errors) fail_target(targets_.at(file), error_number);
  callbacks_.on_progress();
}

void OutputFileWriter::fail_target(Target& target, int error_number) const {
  if (!std::exchange(target.has_failed, true)) callbacks_.on_error(target.rank, error_number);
}

}  // namespace banyan
