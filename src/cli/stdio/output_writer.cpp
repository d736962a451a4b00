#include "cli/stdio/output_writer.hpp"

#include <unistd.h>

#include <array>
#include <asio/post.hpp>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <string>
#include <utility>

#include "os/io/io.hpp"

namespace banyan::cli {

// Shared with the threads, because a blocked one outlives the writer.
struct OutputWriter::Queue {
  // Returns the number of bytes dropped.
  size_t discard_stream(OutputStream stream) {
    is_discarded[stream] = true;
    std::erase(ready_streams, stream);
    return std::exchange(buffers[stream], {}).size();
  }

  std::mutex mutex;
  std::condition_variable changed;
  std::array<std::string, kOutputStreamCount> buffers;
  std::array<bool, kOutputStreamCount> is_discarded{};
  std::deque<OutputStream> ready_streams;     // those with a non-empty buffer, oldest first
  std::optional<OutputStream> active_stream;  // of the batch that is being written
  size_t active_size = 0;
  uint64_t generation = 0;  // a thread exits, without touching the writer, when this changes
};

OutputWriter::OutputWriter(asio::io_context& context, Callbacks callbacks)
    : context_(context), callbacks_(std::move(callbacks)), queue_(std::make_shared<Queue>()) {}

OutputWriter::~OutputWriter() {
  if (!thread_.joinable()) return;
  std::unique_lock lock(queue_->mutex);
  ++queue_->generation;
  if (queue_->active_stream) {
    thread_.detach();
    return;
  }
  lock.unlock();
  queue_->changed.notify_one();
  thread_.join();
}

void OutputWriter::write_text(OutputStream stream, std::string_view text) {
  {
    const std::scoped_lock lock(queue_->mutex);
    if (text.empty() || queue_->is_discarded[stream]) return;
    if (queue_->buffers[stream].empty()) queue_->ready_streams.push_back(stream);
    queue_->buffers[stream] += text;
  }
  queued_bytes_ += text.size();
  if (!thread_.joinable()) start_thread();
  queue_->changed.notify_one();
}

std::optional<OutputStream> OutputWriter::discard_blocked_stream() {
  const std::scoped_lock lock(queue_->mutex);
  const auto stream = std::exchange(queue_->active_stream, std::nullopt);
  if (!stream) return std::nullopt;
  queued_bytes_ -= queue_->active_size + queue_->discard_stream(*stream);
  ++queue_->generation;
  thread_.detach();
  start_thread();
  return stream;
}

void OutputWriter::start_thread() {
  thread_ = std::thread(write_batches, queue_, queue_->generation, this);
}

void OutputWriter::write_batches(const std::shared_ptr<Queue>& queue, uint64_t generation,
                                 OutputWriter* writer) {
  const auto is_abandoned = [&] { return queue->generation != generation; };
  std::string batch;
  std::unique_lock lock(queue->mutex);
  while (true) {
    queue->changed.wait(lock, [&] { return is_abandoned() || !queue->ready_streams.empty(); });
    if (is_abandoned()) return;
    const OutputStream stream = queue->ready_streams.front();
    queue->ready_streams.pop_front();
    batch.clear();
    batch.swap(queue->buffers[stream]);
    queue->active_stream = stream;
    queue->active_size = batch.size();

    lock.unlock();
    const int error_number =
        os::write_fully(stream == kStdout ? STDOUT_FILENO : STDERR_FILENO, batch);
    lock.lock();

    if (is_abandoned()) return;
    queue->active_stream.reset();
    const size_t size = batch.size() + (error_number == 0 ? 0 : queue->discard_stream(stream));
    asio::post(writer->context_, [=] { writer->finish_batch(stream, size, error_number); });
  }
}

void OutputWriter::finish_batch(OutputStream stream, size_t size, int error_number) {
  queued_bytes_ -= size;
  if (error_number != 0) callbacks_.on_error(stream, error_number);
  callbacks_.on_batch_written();
}

}  // namespace banyan::cli
