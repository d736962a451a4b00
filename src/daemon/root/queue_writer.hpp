// Writes a root's updates of the queue store on a thread of its own, so that a hung file system
// delays no protocol.
#pragma once

#include <asio/io_context.hpp>
#include <condition_variable>
#include <mutex>

#include "event_log/event_log_directory.hpp"
#include "queue_store/queue_file_writer.hpp"

namespace banyan {

// The process exits without destroying it.
class QueueWriter {
 public:
  using ResultHandler = std::function<void(const QueueWriteResult&)>;

  // The store is beside the event log.
  QueueWriter(asio::io_context& context, EventLogDirectory& log_directory, QueueFileWriter files)
      : context_(context), log_directory_(log_directory), files_(std::move(files)) {}

  // A QueueWriterSet::WriteFunction. on_result runs on `context`.
  void write_update(QueueUpdate update, ResultHandler on_result);

 private:
  struct Request {
    QueueUpdate update;
    ResultHandler on_result;
  };

  [[noreturn]] void serve_requests();

  asio::io_context& context_;
  EventLogDirectory& log_directory_;
  bool has_thread_ = false;
  std::mutex mutex_;
  std::condition_variable condition_;
  std::optional<Request> request_;
  QueueFileWriter files_;  // only for the thread
};

}  // namespace banyan
