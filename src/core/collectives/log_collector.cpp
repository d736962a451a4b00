#include "core/collectives/log_collector.hpp"

namespace banyan {

LogCollector::LogCollector(Mesh& mesh, Announcer& announcer)
    : mesh_(mesh), announcer_(announcer), view_timer_(mesh.get_scheduler()) {
  if (!mesh.get_node_table().is_resident()) return;
  mesh.get_dispatcher().add_handler<wire::LoggedAnnouncement>(
      [this](const Sender& sender, const wire::LoggedAnnouncement& entry, const Frame& frame) {
        if (sender.view_epoch == mesh_.get_view().epoch) add_entry(entry.log_term(), frame);
      });
  mesh.get_dispatcher().add_handler<wire::LogEndT>(
      [this](const Sender& sender, const wire::LogEndT& end) {
        if (sender.view_epoch == mesh_.get_view().epoch) end_log(end);
      });
  mesh.add_view_observer([this](const IndexSet&) {
    forwarded_entries_.clear();
    // Deferred, so that a LogEnd follows the reports that the other observers send again.
    view_timer_.start({}, [this] { mesh_.is_root() ? adopt_log_if_complete() : send_log(); });
  });
}

void LogCollector::send_log() {
  const LogReplicator& replicator = announcer_.get_replicator();
  const Term log_term = replicator.get_log_term();
  if (log_term == mesh_.get_view().get_term()) return;
  for (const LogEntry& entry : replicator.get_log()) {
    add_entry(log_term, make_frame(wire::LoggedAnnouncementT{.log_term = log_term},
                                   encode_frame(entry.envelope)));
  }
  end_log({.node = mesh_.get_self(),
           .log_term = log_term,
           .dead_node_count = replicator.get_log_dead_node_count()});
}

void LogCollector::add_entry(Term log_term, const Frame& frame) {
  const auto entry = LogEntry::from_wire(frame.payload);
  if (!entry) return;
  if (!mesh_.is_root() && forwarded_entries_.emplace(log_term, entry->position).second) {
    mesh_.send_frame(mesh_.get_control_parent(), Channel::kControl, frame);
  }
  if (on_adopted_) merged_logs_[log_term].try_emplace(entry->position, *entry);
}

void LogCollector::end_log(const wire::LogEndT& end) {
  if (!mesh_.is_root()) {
    mesh_.send_frame(mesh_.get_control_parent(), Channel::kControl, make_frame(end));
    return;
  }
  collected_nodes_.insert(end.node);
  newest_log_ = std::max(newest_log_, {end.log_term, end.dead_node_count});
  adopt_log_if_complete();
}

void LogCollector::adopt_log_if_complete() {
  const auto [log_term, dead_node_count] = newest_log_;
  const bool has_majority =
      2 * collected_nodes_.size() > mesh_.get_node_table().get_node_count() - dead_node_count;
  const IndexSet live_nodes = mesh_.get_all_nodes() - mesh_.get_view().dead_nodes;
  if (!on_adopted_ || (!has_majority && !collected_nodes_.contains(live_nodes))) return;
  Log log;
  for (auto& [position, entry] : merged_logs_[log_term]) log.push_back(std::move(entry));
  merged_logs_.clear();
  announcer_.adopt_log(std::move(log));
  std::exchange(on_adopted_, {})(collected_nodes_ & live_nodes);
}

}  // namespace banyan
