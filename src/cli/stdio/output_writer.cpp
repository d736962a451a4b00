#include "cli/stdio/output_writer.hpp"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <asio/post.hpp>
#include <atomic>
#include <climits>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <string>
#include <utility>
#include <vector>

#include "os/io/io.hpp"

namespace banyan::cli {
namespace {

// A blocking write returns only when it is complete, so a larger one would hide a reader's
// progress.
size_t get_max_write_size(int descriptor) {
  const int capacity = ::fcntl(descriptor, F_GETPIPE_SZ);
  if (int unread_size = 0; capacity > 0 && ::ioctl(descriptor, FIONREAD, &unread_size) == 0) {
    return std::max(capacity - unread_size, PIPE_BUF);
  }
  return os::is_regular_file(descriptor) ? SIZE_MAX : PIPE_BUF;
}

}  // namespace

// Shared with the threads, because a blocked one outlives the writer.
struct OutputWriter::Queue {
  struct Destination {
    int descriptor = -1;
    std::string buffer;
    bool is_discarded = false;
  };

  // Returns the number of bytes dropped.
  size_t discard_destination(DestinationIndex index) {
    destinations[index].is_discarded = true;
    std::erase(ready_indexes, index);
    return std::exchange(destinations[index].buffer, {}).size();
  }

  // Returns 0 or an errno value. Call it without the mutex.
  int write_batch(int descriptor, std::string_view batch, uint64_t thread_generation) {
    while (!batch.empty() && generation == thread_generation) {
      const std::string_view part = batch.substr(0, get_max_write_size(descriptor));
      if (const int error_number = os::write_fully(descriptor, part)) return error_number;
      written_bytes += part.size();
      batch.remove_prefix(part.size());
    }
    return 0;
  }

  std::atomic<uint64_t> written_bytes = 0;
  std::mutex mutex;  // guards the members below
  std::condition_variable changed;
  std::vector<Destination> destinations{{STDOUT_FILENO}, {STDERR_FILENO}};
  std::vector<os::FileDescriptor> files;         // an abandoned thread may still write one
  std::deque<DestinationIndex> ready_indexes;    // those with a non-empty buffer, oldest first
  std::optional<DestinationIndex> active_index;  // of the batch that is being written
  size_t active_size = 0;
  // A thread exits, without touching the writer, when this changes.
  std::atomic<uint64_t> generation = 0;
};

OutputWriter::OutputWriter(asio::io_context& context, Callbacks callbacks)
    : context_(context), callbacks_(std::move(callbacks)), queue_(std::make_shared<Queue>()) {}

OutputWriter::~OutputWriter() {
  if (!thread_.joinable()) return;
  std::unique_lock lock(queue_->mutex);
  ++queue_->generation;
  if (queue_->active_index) {
    thread_.detach();
    return;
  }
  lock.unlock();
  queue_->changed.notify_one();
  thread_.join();
}

OutputWriter::DestinationIndex OutputWriter::add_destination(os::FileDescriptor file) {
  const std::scoped_lock lock(queue_->mutex);
  queue_->destinations.push_back({file.get()});
  queue_->files.push_back(std::move(file));
  return queue_->destinations.size() - 1;
}

void OutputWriter::write_text(DestinationIndex destination, std::string_view text) {
  {
    const std::scoped_lock lock(queue_->mutex);
    Queue::Destination& target = queue_->destinations[destination];
    if (text.empty() || target.is_discarded) return;
    if (target.buffer.empty()) queue_->ready_indexes.push_back(destination);
    target.buffer += text;
  }
  queued_bytes_ += text.size();
  if (!thread_.joinable()) start_thread();
  queue_->changed.notify_one();
}

// A socket or terminal wakes its writer only when most of its buffer is free.
uint64_t OutputWriter::get_progress_marker() const {
  const std::scoped_lock lock(queue_->mutex);
  int unsent_size = 0;
  if (queue_->active_index) {
    ::ioctl(queue_->destinations[*queue_->active_index].descriptor, TIOCOUTQ, &unsent_size);
  }
  return queue_->written_bytes - unsent_size;
}

std::optional<OutputWriter::DestinationIndex> OutputWriter::discard_blocked_destination() {
  const std::scoped_lock lock(queue_->mutex);
  const auto destination = std::exchange(queue_->active_index, std::nullopt);
  if (!destination) return std::nullopt;
  queued_bytes_ -= queue_->active_size + queue_->discard_destination(*destination);
  ++queue_->generation;
  thread_.detach();
  start_thread();
  return destination;
}

void OutputWriter::start_thread() {
  thread_ = std::thread(write_batches, queue_, queue_->generation.load(), this);
}

void OutputWriter::write_batches(const std::shared_ptr<Queue>& queue, uint64_t generation,
                                 OutputWriter* writer) {
  const auto is_abandoned = [&] { return queue->generation != generation; };
  std::string batch;
  std::unique_lock lock(queue->mutex);
  while (true) {
    queue->changed.wait(lock, [&] { return is_abandoned() || !queue->ready_indexes.empty(); });
    if (is_abandoned()) return;
    const DestinationIndex index = queue->ready_indexes.front();
    queue->ready_indexes.pop_front();
    batch.clear();
    batch.swap(queue->destinations[index].buffer);
    queue->active_index = index;
    queue->active_size = batch.size();
    const int descriptor = queue->destinations[index].descriptor;

    lock.unlock();
    const int error_number = queue->write_batch(descriptor, batch, generation);
    lock.lock();

    if (is_abandoned()) return;
    queue->active_index.reset();
    const size_t size = batch.size() + (error_number == 0 ? 0 : queue->discard_destination(index));
    asio::post(writer->context_, [=] { writer->finish_batch(index, size, error_number); });
  }
}

void OutputWriter::finish_batch(DestinationIndex destination, size_t size, int error_number) {
  queued_bytes_ -= size;
  if (error_number != 0) callbacks_.on_error(destination, error_number);
  callbacks_.on_batch_written();
}

}  // namespace banyan::cli
