#include "core/control/spawn_shortcut.hpp"

#include "wire/job_generated.h"
#include "wire/job_spec_generated.h"
#include "wire/spawn_shortcut_generated.h"

namespace banyan {
namespace {

// A flat spawn tree, as with Slurm, would leave the root with a link to every node.
constexpr size_t kMaxChildCount = 128;
// A vote would open a second link to the control parent, while that is still dialling the first.
constexpr Duration kRegularVoteDelay = std::chrono::milliseconds(250);

// The control tree of a few nodes consists of the launch's links, and a link within one machine
// opens at once.
bool is_shortcut_useful(const NodeTable& table, size_t child_count) {
  return !table.is_resident() && table.get_node_count() > table.get_radix() &&
         !table.are_all_nodes_on_machine_of(0) && child_count <= kMaxChildCount;
}

}  // namespace

SpawnShortcut::SpawnShortcut(Mesh& mesh, Announcer& announcer, Reducer& reducer)
    : mesh_(mesh), announcer_(announcer), reducer_(reducer) {
  mesh.get_dispatcher().add_handler<wire::ShortcutAnnouncement>(
      [this](const Sender& sender, const wire::ShortcutAnnouncement&, const Frame& frame) {
        if (!mesh_.is_root() && is_first_view()) handle_announcement(sender.node, frame);
      });
  mesh.get_dispatcher().add_handler<wire::ShortcutVote>(
      [this](const Sender& sender, const wire::ShortcutVote& vote) {
        add_vote(sender.node, vote.job_id(), vote.rendezvous_port());
      });
}

void SpawnShortcut::set_children(std::vector<NodeIndex> children) {
  if (!is_shortcut_useful(mesh_.get_node_table(), children.size())) return;
  children_ = std::move(children);
  // The mesh can take over a launch link only before the child has answered the table.
  for (const NodeIndex child : children_) mesh_.open_channel(child, Channel::kControl);
  pending_voters_.insert(children_.begin(), children_.end());
  if (mesh_.is_root()) {
    announcer_.set_observer(std::bind_front(&SpawnShortcut::mirror_announcement, this));
  } else {
    pending_voters_.insert(mesh_.get_self());
  }
}

void SpawnShortcut::mirror_announcement(const Frame& frame, const IndexSet& recipients,
                                        const Frame& envelope) {
  constexpr std::array kMirroredTypes{kFrameType<wire::JobSpec>, kFrameType<wire::StartJob>};
  if (announcement_count_ == kMirroredTypes.size()) return;
  if (frame.type != kMirroredTypes.at(announcement_count_++) ||
      recipients != mesh_.get_all_nodes() || !is_first_view()) {
    announcement_count_ = kMirroredTypes.size();
    return;
  }
  send_to_children(make_frame(wire::ShortcutAnnouncementT{}, encode_frame(envelope)));
}

// Without the flush, every level of the tree would add the time in which it handles the frame.
void SpawnShortcut::send_to_children(const Frame& frame) {
  for (const NodeIndex child : children_) {
    mesh_.send_frame(child, Channel::kControl, frame);
    mesh_.flush_channel(child, Channel::kControl);
  }
}

void SpawnShortcut::handle_announcement(NodeIndex parent, const Frame& frame) {
  const auto envelope = decode_frame(frame.payload);
  if (!envelope) return;
  parent_ = parent;
  send_to_children(frame);
  announcer_.deliver_if_next(*envelope);
  send_vote_if_complete();
}

void SpawnShortcut::cast_vote(JobId job_id, uint16_t rendezvous_port,
                              std::function<void()> cast_regular_vote) {
  add_vote(mesh_.get_self(), job_id, rendezvous_port);
  if (parent_ && is_first_view()) {
    regular_vote_timer_.start(kRegularVoteDelay, std::move(cast_regular_vote));
  } else {
    cast_regular_vote();
  }
}

// Every voter has prepared job_id_, whichever job that is.
void SpawnShortcut::add_vote(NodeIndex voter, JobId job_id, uint16_t rendezvous_port) {
  if (job_id_.value_or(job_id) != job_id || pending_voters_.erase(voter) == 0) return;
  job_id_ = job_id;
  rendezvous_port_ = std::max(rendezvous_port_, rendezvous_port);
  send_vote_if_complete();
}

void SpawnShortcut::send_vote_if_complete() {
  if (!job_id_ || !pending_voters_.empty() || !is_first_view() || (!mesh_.is_root() && !parent_) ||
      std::exchange(has_sent_vote_, true)) {
    return;
  }
  if (mesh_.is_root()) {
    reducer_.get_dispatcher().dispatch_frame(
        {.job_id = *job_id_}, make_frame(wire::JobPreparedT{.rendezvous_port = rendezvous_port_}));
    return;
  }
  mesh_.send_frame(
      *parent_, Channel::kControl,
      make_frame(wire::ShortcutVoteT{.job_id = *job_id_, .rendezvous_port = rendezvous_port_}));
}

}  // namespace banyan
