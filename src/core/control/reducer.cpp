#include "core/control/reducer.hpp"

#include "wire/control_tree_generated.h"

namespace banyan {
namespace {

// Erases the ballots of every type whose keys are in [first, last].
template <typename Map>
void erase_ballots(Map& ballots, const VoteKey& first, const VoteKey& last) {
  ballots.erase(ballots.lower_bound({first, 0}), ballots.upper_bound({last, UINT32_MAX}));
}

}  // namespace

Reducer::Reducer(Mesh& mesh) : mesh_(mesh) {
  mesh.get_dispatcher().add_handler<wire::VoteT>(
      [this](const Sender& sender, const wire::VoteT& envelope, const Frame& frame) {
        if (sender.view_epoch != mesh_.get_view().epoch) return;
        if (auto vote = decode_frame(Bytes::copy_from(frame.payload.get_span()))) {
          add_vote(sender.node, {envelope.job_id, envelope.subject, envelope.sequence},
                   IndexSet::from_wire(envelope.voters), std::move(*vote));
        }
      });
  mesh.add_view_observer([this](const IndexSet& newly_dead_nodes) {
    if (newly_dead_nodes.contains(kRootNode)) {
      std::erase_if(own_votes_, [](const auto& entry) {
        return entry.second.lifetime == VoteLifetime::kCurrentTerm;
      });
    }
    resend_votes();
  });
}

void Reducer::cast_vote(const VoteKey& key, const IndexSet& voters, Frame vote,
                        VoteLifetime lifetime) {
  if (own_votes_.try_emplace({key, vote.type}, OwnVote{voters, vote, lifetime}).second) {
    add_vote(mesh_.get_self(), key, voters, std::move(vote));
  }
}

void Reducer::retire_votes(const VoteKey& key) {
  erase_ballots(own_votes_, key, key);
  erase_ballots(ballots_, key, key);
}

void Reducer::retire_vote(const VoteKey& key, uint32_t frame_type) {
  own_votes_.erase({key, frame_type});
  ballots_.erase({key, frame_type});
}

void Reducer::retire_votes_if(const std::function<bool(const VoteKey&)>& is_retired) {
  const auto has_retired_key = [&](const auto& entry) { return is_retired(entry.first.first); };
  std::erase_if(own_votes_, has_retired_key);
  std::erase_if(ballots_, has_retired_key);
}

void Reducer::retire_job(JobId job_id) {
  const VoteKey last{job_id, UINT64_MAX, UINT64_MAX};
  erase_ballots(own_votes_, {job_id}, last);
  erase_ballots(ballots_, {job_id}, last);
}

std::set<NodeIndex> Reducer::get_expected_senders(const IndexSet& voters) const {
  const auto children = mesh_.get_control_children(voters);
  std::set<NodeIndex> senders(children.begin(), children.end());
  if (voters.contains(mesh_.get_self())) senders.insert(mesh_.get_self());
  return senders;
}

void Reducer::add_vote(NodeIndex sender, const VoteKey& key, const IndexSet& voters, Frame vote) {
  const auto [entry, is_new] = ballots_.try_emplace({key, vote.type});
  Ballot& ballot = entry->second;
  if (is_new) ballot.pending_senders = get_expected_senders(voters);
  if (ballot.pending_senders.erase(sender) == 0) return;
  const auto merge = merge_functions_.find(vote.type);
  if (ballot.votes.empty() || merge != merge_functions_.end()) {
    ballot.votes.push_back(std::move(vote));
  }
  if (!ballot.pending_senders.empty()) return;

  const Frame total = ballot.votes.size() == 1 ? ballot.votes.front() : merge->second(ballot.votes);
  ballots_.erase(entry);
  if (held_ballots_) {
    held_ballots_->insert_or_assign({key, total.type}, total);
    return;
  }
  if (mesh_.is_root()) {
    dispatcher_.dispatch_frame(key, total);
    return;
  }
  const wire::VoteT envelope{.job_id = key.job_id,
                             .subject = key.subject,
                             .sequence = key.sequence,
                             .voters = voters.to_wire()};
  mesh_.send_frame(mesh_.get_control_parent(), Channel::kControl,
                   make_frame(envelope, encode_frame(total)));
}

void Reducer::release_ballots() {
  const auto ballots = std::exchange(held_ballots_, std::nullopt);
  if (!ballots) return;
  for (const auto& [ballot_id, total] : *ballots) {
    dispatcher_.dispatch_frame(ballot_id.first, total);
  }
}

void Reducer::resend_votes() {
  ballots_.clear();
  for (const auto& [ballot_id, vote] : own_votes_) {
    add_vote(mesh_.get_self(), ballot_id.first, vote.voters, vote.frame);
  }
}

}  // namespace banyan
