#include "core/tree/log_collector.hpp"

namespace banyan {

LogCollector::LogCollector(Mesh& mesh, Announcer& announcer)
    : mesh_(mesh), announcer_(announcer), view_timer_(mesh.get_scheduler()) {
  if (!mesh.get_node_table().is_resident()) return;
  mesh.get_dispatcher().add_handler<wire::LoggedAnnouncement>(
      [this](const Sender& sender, const wire::LoggedAnnouncement& entry, const Frame& frame) {
        if (sender.view_epoch == mesh_.get_view().epoch) add_entry(entry.sequence(), frame);
      });
  mesh.get_dispatcher().add_handler<wire::LogEnd>(
      [this](const Sender& sender, const wire::LogEnd& end) {
        if (sender.view_epoch == mesh_.get_view().epoch) end_log(end.node());
      });
  mesh.add_view_observer([this](const IndexSet&) {
    forwarded_sequences_.clear();
    // Deferred, so that a LogEnd follows the reports that the other observers send again.
    view_timer_.start({}, [this] { mesh_.is_root() ? adopt_log_if_complete() : send_log(); });
  });
}

void LogCollector::send_log() {
  if (announcer_.is_log_adopted()) return;
  for (const auto& entry : announcer_.get_log()) {
    add_entry(entry.sequence, make_frame(wire::LoggedAnnouncementT{.sequence = entry.sequence},
                                         encode_frame(entry.envelope)));
  }
  end_log(mesh_.get_self());
}

void LogCollector::add_entry(uint64_t sequence, const Frame& frame) {
  if (!mesh_.is_root() && forwarded_sequences_.insert(sequence).second) {
    mesh_.send_frame(mesh_.get_control_parent(), Channel::kControl, frame);
  }
  if (!on_adopted_ || merged_log_.contains(sequence)) return;
  const auto envelope = decode_frame(frame.payload);
  const auto header = envelope ? unpack_header<wire::AnnouncementT>(*envelope) : std::nullopt;
  if (!header) return;
  merged_log_[sequence] = {sequence, IndexSet::from_wire(header->recipients),
                           copy_frame(*envelope)};
}

void LogCollector::end_log(NodeIndex node) {
  if (mesh_.is_root()) {
    collected_nodes_.insert(node);
    adopt_log_if_complete();
  } else {
    mesh_.send_frame(mesh_.get_control_parent(), Channel::kControl,
                     make_frame(wire::LogEndT{.node = node}));
  }
}

void LogCollector::adopt_log_if_complete() {
  if (!on_adopted_ ||
      !collected_nodes_.contains(mesh_.get_all_nodes() - mesh_.get_view().dead_nodes)) {
    return;
  }
  std::deque<Announcer::LogEntry> log;
  for (auto& [sequence, entry] : std::exchange(merged_log_, {})) log.push_back(std::move(entry));
  announcer_.adopt_log(std::move(log));
  std::exchange(on_adopted_, {})();
}

}  // namespace banyan
