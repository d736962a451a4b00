// Repeats the start of a cold tree's first job along the spawn tree, whose links exist already.
// Those of the control tree are opened at the commit, and the slowest of them would delay all
// ranks.
//
//   down  ShortcutAnnouncement  the tree's first announcement, if it is a JobSpec for all nodes
//   up    ShortcutVote          ahead of JobPrepared
//   down  ShortcutAnnouncement  the second announcement, if it is a StartJob
//
// The control tree carries the same, and whichever arrives first counts. So the shortcut needs no
// repair: it ends with the first change of the view.
#pragma once

#include <set>

#include "core/control/announcer.hpp"
#include "core/control/reducer.hpp"

namespace banyan {

class SpawnShortcut {
 public:
  SpawnShortcut(Mesh& mesh, Announcer& announcer, Reducer& reducer);

  // The nodes that this process has spawned. Call it in the event of the commit.
  void set_children(std::vector<NodeIndex> children);
  // This node has prepared its first job. cast_regular_vote runs at once, or after a delay if the
  // shortcut is in use.
  void cast_vote(JobId job_id, uint16_t rendezvous_port, std::function<void()> cast_regular_vote);

 private:
  bool is_first_view() const { return mesh_.get_view().epoch == 0; }
  void mirror_announcement(const Frame& frame, const IndexSet& recipients, const Frame& envelope);
  void send_to_children(const Frame& frame);
  void handle_announcement(NodeIndex parent, const Frame& frame);
  void add_vote(NodeIndex voter, JobId job_id, uint16_t rendezvous_port);
  void send_vote_if_complete();

  Mesh& mesh_;
  Announcer& announcer_;
  Reducer& reducer_;
  std::vector<NodeIndex> children_;
  std::optional<NodeIndex> parent_;     // known from its first frame
  std::set<NodeIndex> pending_voters_;  // the children and, on a node, itself
  std::optional<JobId> job_id_;         // of the votes
  uint16_t rendezvous_port_ = 0;
  uint32_t announcement_count_ = 0;  // root only
  bool has_sent_vote_ = false;
  Timer regular_vote_timer_{mesh_.get_scheduler()};
};

}  // namespace banyan
