// Writes a root's updates of the queue store on a thread of its own, so that a hung file system
// delays no protocol.
#pragma once

#include <asio/io_context.hpp>
#include <condition_variable>
#include <mutex>

#include "daemon/event_log_directory.hpp"
#include "queue_store/queue_directory.hpp"

namespace banyan {

// The process exits without destroying it. The callbacks run on `context`.
class QueueWriter {
 public:
  // The store is beside the event log. on_superseded runs if another tree has resumed the queue,
  // and no write completes after that.
  QueueWriter(asio::io_context& context, EventLogDirectory& log_directory, QueueOwner owner,
              uint32_t term, std::function<void()> on_superseded);

  // A QueueRecorder::WriteFunction.
  void write_update(QueueUpdate update, std::function<void(bool)> on_written);

 private:
  struct Request {
    QueueUpdate update;
    std::function<void(bool)> on_written;
  };

  void serve_requests();

  asio::io_context& context_;
  EventLogDirectory& log_directory_;
  const QueueOwner owner_;
  const std::function<void()> on_superseded_;
  bool has_thread_ = false;
  std::mutex mutex_;
  std::condition_variable condition_;
  std::optional<Request> request_;
  QueueFileWriter files_;  // only for the thread
};

}  // namespace banyan
