// A BackupServer and the links to it, for the nodes of a SimulatedMeshCluster.
#pragma once

#include <list>

#include "core/backup/backup_server.hpp"
#include "support/heap_segment.hpp"

namespace banyan::test {

class SimulatedBackup {
 public:
  SimulatedBackup(Scheduler& scheduler, size_t limit_bytes) : server_end_(*this, scheduler) {
    replace_server(limit_bytes);
  }

  // As after the death of the backup: the links close, and the new server is empty.
  void replace_server(size_t limit_bytes) {
    reset_links();
    server_.reset();
    server_ = std::make_unique<BackupServer>(server_end_.scheduler, server_end_,
                                             create_heap_segment, limit_bytes);
  }

  // The transport of a node that runs on `scheduler`.
  Transport& add_transport(Scheduler& scheduler) { return ends_.emplace_back(*this, scheduler); }
  const BackupServer& get_server() const { return *server_; }
  size_t get_link_count() const { return node_ends_.size(); }
  uint64_t get_sent_bytes() const { return server_end_.sent_bytes; }
  uint64_t get_received_bytes() const {
    uint64_t byte_count = 0;
    for (const End& end : ends_) byte_count += end.sent_bytes;
    return byte_count;
  }
  // Drops every frame from now on, or no further one.
  void set_silent(bool is_silent) { is_silent_ = is_silent; }
  // The frames of a pause wait for its end, as in the kernel.
  void pause_server(Duration duration) {
    resume_time_ = server_end_.scheduler.get_time() + duration;
  }
  // Also loses the frames in flight.
  void reset_links() {
    for (const auto& [link, node_end] : std::exchange(node_ends_, {})) {
      for (End* end : {node_end, &server_end_}) {
        end->scheduler.schedule_task(kDelay, [end, link = link] {
          end->handler->on_link_closed(link, CloseReason::kReset, {});
        });
      }
    }
  }

 private:
  static constexpr Duration kDelay{500};

  struct End : Transport {
    End(SimulatedBackup& backup, Scheduler& scheduler) : backup(backup), scheduler(scheduler) {}

    void set_handler(LinkHandler* new_handler) override { handler = new_handler; }
    LinkId open_link(const Endpoint& /*endpoint*/, uint64_t /*incarnation*/) override {
      backup.node_ends_[++backup.last_link_] = this;
      return backup.last_link_;
    }
    void close_link(LinkId /*link*/) override {}
    void send_frame(LinkId link, Frame frame) override {
      if (backup.is_silent_ || !backup.node_ends_.contains(link)) return;
      sent_bytes += get_encoded_size(frame);
      End* peer = this == &backup.server_end_ ? backup.node_ends_.at(link) : &backup.server_end_;
      const Duration pause_time =
          std::max(backup.resume_time_ - scheduler.get_time(), Duration::zero());
      peer->scheduler.schedule_task(pause_time + kDelay, [peer, link, frame = std::move(frame)] {
        if (peer->backup.node_ends_.contains(link)) peer->handler->on_frame(link, frame);
      });
    }

    SimulatedBackup& backup;
    Scheduler& scheduler;
    LinkHandler* handler = nullptr;
    uint64_t sent_bytes = 0;
  };

  End server_end_;
  std::unique_ptr<BackupServer> server_;
  std::list<End> ends_;
  std::map<LinkId, End*> node_ends_;  // of the open links
  LinkId last_link_ = 0;
  bool is_silent_ = false;
  TimePoint resume_time_;
};

}  // namespace banyan::test
