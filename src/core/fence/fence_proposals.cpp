#include "core/fence/fence_proposals.hpp"

#include "wire/fence_proposal_generated.h"

namespace banyan {
namespace {

void send_query(Mesh& mesh, JobId job_id, const IndexSet& nodes) {
  const Frame query =
      make_frame(wire::FenceProposalQueryT{.job_id = job_id, .nodes = nodes.to_wire()});
  for (const NodeIndex child : mesh.get_control_children(nodes)) {
    mesh.send_frame(child, Channel::kControl, query);
  }
}

// A node that has answered in this term accepts no proposal of an earlier root.
bool has_current_term(const Mesh& mesh, const Sender& sender) {
  return get_epoch_term(sender.view_epoch) == mesh.get_view().get_term();
}

}  // namespace

FenceProposer::FenceProposer(ControlTree& tree, JobTable& job_table,
                             std::function<void(const FenceId&)> on_stored)
    : tree_(tree) {
  job_table.add_observer(*this);
  tree.reducer.get_dispatcher().add_handler<wire::FenceProposalVote>(
      [this, on_stored = std::move(on_stored)](const FenceId& id, const wire::FenceProposalVote&) {
        const auto entry = jobs_.find(id.job_id);
        if (entry == jobs_.end()) return;
        JobState& state = entry->second;
        if (state.stage != Stage::kProposed || state.proposed_id != id) return;
        state.stage = Stage::kStored;
        on_stored(id);
      });
  tree.mesh.get_dispatcher().add_handler<wire::FenceProposalAnswer>(
      [this](const Sender& sender, const wire::FenceProposalAnswer& answer, const Frame& frame) {
        if (has_current_term(tree_.mesh, sender)) handle_answer(answer.job_id(), frame.payload);
      });
  tree.mesh.add_view_observer([this](const IndexSet&) {
    for (const auto& [job_id, state] : jobs_) {
      if (state.on_recovered) send_query(tree_.mesh, job_id, state.nodes);
    }
  });
}

bool FenceProposer::announce_decision(const IndexSet& nodes, const wire::FenceDecisionT& decision) {
  const auto durability = select_durability(nodes, decision);
  if (!durability) return false;
  tree_.announcer.announce_frame(nodes, make_frame(decision), *durability);
  if (static_cast<Status>(decision.status) == Status::kRanksLost) {
    tree_.announcer.expedite_last_announcement();
  }
  return true;
}

std::optional<Durability> FenceProposer::select_durability(const IndexSet& nodes,
                                                           const wire::FenceDecisionT& decision) {
  if (!tree_.mesh.get_node_table().is_resident()) return Durability::kDurable;
  const FenceId id = decode_fence_id(decision.id);
  const bool is_success = static_cast<Status>(decision.status) == Status::kOk;
  JobState& state = jobs_.at(id.job_id);
  if (is_success && nodes.size() == 1) return Durability::kDurableWithNextCommit;
  if (nodes != state.nodes) return Durability::kDurable;

  const bool is_open = state.stage == Stage::kProposed || state.stage == Stage::kStored;
  if (is_open && state.proposed_id != id) return Durability::kDurable;
  if (!is_success || (state.stage != Stage::kNone && state.proposed_id.subject != id.subject)) {
    state.stage = Stage::kNone;
    return Durability::kDurable;
  }
  if (state.stage == Stage::kStored) {
    state.stage = Stage::kAnnounced;
    return Durability::kDurableWithNextCommit;
  }
  if (!is_open) {
    state.stage = Stage::kProposed;
    state.proposed_id = id;
    tree_.announcer.announce_frame(
        nodes,
        make_frame(wire::FenceProposalT{.id = decision.id}, encode_frame(make_frame(decision))),
        Durability::kTransient);
  }
  return std::nullopt;
}

void FenceProposer::recover_decision(JobId job_id, std::function<void()> on_recovered) {
  JobState& state = jobs_.at(job_id);
  if (state.nodes.size() == 1) {
    on_recovered();
    return;
  }
  state.on_recovered = std::move(on_recovered);
  send_query(tree_.mesh, job_id, state.nodes);
}

void FenceProposer::handle_answer(JobId job_id, const Bytes& proposal) {
  const auto entry = jobs_.find(job_id);
  if (entry == jobs_.end() || !entry->second.on_recovered) return;
  if (const auto decision = decode_frame(proposal)) {
    tree_.announcer.announce_frame(entry->second.nodes, *decision);
  }
  std::exchange(entry->second.on_recovered, {})();
}

FenceProposalStore::FenceProposalStore(ControlTree& tree, JobTable& job_table) : mesh_(tree.mesh) {
  job_table.add_observer(*this);
  tree.announcer.get_dispatcher().add_handler<wire::FenceProposalT>(
      [this, &tree, &job_table](const wire::FenceProposalT& proposal, const Frame& frame) {
        const Job* job = job_table.find_job(proposal.id.job_id());
        if (job == nullptr) return;
        proposals_[job->id] = Bytes::copy_from(frame.payload.get_span());
        tree.reducer.cast_vote(decode_fence_id(proposal.id), job->map.get_all_nodes(),
                               make_frame(wire::FenceProposalVoteT{}));
      });
  mesh_.get_dispatcher().add_handler<wire::FenceProposalQueryT>(
      [this](const Sender& sender, const wire::FenceProposalQueryT& query) {
        if (sender.view_epoch != mesh_.get_view().epoch) return;
        const IndexSet nodes = IndexSet::from_wire(query.nodes);
        if (!nodes.contains(mesh_.get_self())) {
          send_query(mesh_, query.job_id, nodes);
          return;
        }
        const auto entry = proposals_.find(query.job_id);
        send_answer(query.job_id, entry == proposals_.end() ? Bytes() : entry->second);
      });
  mesh_.get_dispatcher().add_handler<wire::FenceProposalAnswer>(
      [this](const Sender& sender, const wire::FenceProposalAnswer& answer, const Frame& frame) {
        if (has_current_term(mesh_, sender)) send_answer(answer.job_id(), frame.payload);
      });
}

void FenceProposalStore::send_answer(JobId job_id, Bytes proposal) {
  mesh_.send_frame(mesh_.get_control_parent(), Channel::kControl,
                   make_frame(wire::FenceProposalAnswerT{.job_id = job_id}, std::move(proposal)));
}

}  // namespace banyan
