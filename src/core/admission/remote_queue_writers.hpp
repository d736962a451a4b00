// The root's side of queue_store.fbs: clients that write the queue store, or wait for it.
#pragma once

#include "core/admission/client_links.hpp"
#include "wire/dispatcher.hpp"

namespace banyan {

class RemoteQueueWriters {
 public:
  RemoteQueueWriters(JobQueue& queue, ClientLinks& links) : queue_(queue), links_(links) {}

  void add_handlers(Dispatcher<LinkId>& requests);
  // For any link that has closed.
  void remove_link(LinkId link);

 private:
  struct Writer {
    QueueWriterSet::WriterId id = 0;
    std::function<void(const QueueWriteResult&)> on_result;  // while it has an update
  };

  void add_writer(LinkId link, const std::string& host);
  void send_update(LinkId link, QueueUpdate update);
  void send_store_state(LinkId link, bool is_stored);
  bool may_be_detached(JobId job_id);

  JobQueue& queue_;
  ClientLinks& links_;
  std::map<LinkId, Writer> writers_;
};

}  // namespace banyan
