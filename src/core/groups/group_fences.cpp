#include "core/groups/group_fences.hpp"

#include "rank_abi/store_layout.hpp"

namespace banyan {
namespace {

constexpr size_t kTreeRadix = 8;
// A larger value has a frame of its own.
constexpr size_t kMaxBatchBytes = size_t{256} << 10;
constexpr std::chrono::milliseconds kConfirmationRetryInterval{10};

// Relaying nodes drop a failed fence's ballot with the first job. That job's own fences would
// retire a ballot with their kind of subject, which has the highest bit (is_fence_subject).
VoteKey make_key(const GroupMembers& members, uint64_t tag, uint64_t sequence) {
  const uint64_t hash = store_layout::hash_key(format_members(members) + std::to_string(tag));
  return {members.begin()->first, hash >> 1, sequence};
}

}  // namespace

GroupFences::GroupFences(ControlTree& tree, JobTable& job_table, Store& store,
                         FenceParticipant& job_fences, RemoteJobs& remote_jobs,
                         FenceParticipant::RankPoller poll_ranks)
    : tree_(tree),
      job_table_(job_table),
      store_(store),
      job_fences_(job_fences),
      remote_jobs_(remote_jobs),
      poll_ranks_(std::move(poll_ranks)) {
  job_table.add_observer(*this);
  remote_jobs.add_observer(std::bind_front(&GroupFences::handle_remote_state, this));
  tree.mesh.get_dispatcher().add_handler<wire::GroupValuesT>(
      [this](const Sender&, const wire::GroupValuesT& message) { receive_values(message); });
  tree.announcer.get_dispatcher().add_handler<wire::GroupFenceSucceededT>(
      [this](const auto& outcome) {
        complete_round({outcome.job_id, outcome.subject, outcome.sequence});
      });
  tree.announcer.get_relay_dispatcher().add_handler<wire::GroupFenceSucceededT>(
      [this](const auto& outcome) {
        tree_.reducer.retire_votes({outcome.job_id, outcome.subject, outcome.sequence});
      });
}

GroupFences::Round* GroupFences::find_round(const VoteKey& key) {
  const auto entry = rounds_.find(key);
  return entry == rounds_.end() ? nullptr : &entry->second;
}

GroupFences::Round& GroupFences::find_or_create_round(const VoteKey& key,
                                                      const GroupMembers& members, uint64_t tag) {
  const auto [entry, is_new] = rounds_.try_emplace(key, tree_.mesh.get_scheduler());
  if (is_new) {
    entry->second.members = members;
    entry->second.tag = tag;
  }
  return entry->second;
}

GroupMembers GroupFences::find_lost_members(JobId job_id, const GroupMembers& members) const {
  GroupMembers lost_members;
  for (const auto& [member_job_id, ranks] : members) {
    const RemoteJob* job = remote_jobs_.find_job(job_id, member_job_id);
    if (job == nullptr) continue;
    IndexSet lost_ranks = job->get_lost_ranks(ranks);
    if (!lost_ranks.empty()) lost_members[member_job_id] = std::move(lost_ranks);
  }
  return lost_members;
}

void GroupFences::enter_fence(JobId job_id, Rank rank, const GroupMembers& members, uint64_t tag,
                              std::vector<GroupValue> values, Completion completion) {
  if (const GroupMembers lost_members = find_lost_members(job_id, members); !lost_members.empty()) {
    completion(Status::kRanksLost, lost_members);
    return;
  }
  VoteKey key = make_key(members, tag, 0);
  CallCounts& counts = call_counts_[{job_id, key.subject}];
  if (counts.members.empty()) counts.members = members;
  key.sequence = counts.by_rank[rank]++;
  Round& round = find_or_create_round(key, members, tag);
  round.calls[job_id][rank] = std::move(completion);
  for (GroupValue& value : values) add_value(round, round.subtree_values, std::move(value));
  if (round.calls[job_id].size() == 1) {
    for (const auto& [member_job_id, ranks] : members) {
      remote_jobs_.watch_job(job_id, member_job_id,
                             [this, key](const RemoteJob&) { advance_round(key); });
    }
  }
  job_fences_.enter_fence(
      job_id, rank, members.at(job_id),
      [this, key, job_id, rank](Status status, const IndexSet& lost_ranks) {
        Round* round = find_round(key);
        if (round == nullptr) return;
        if (status == Status::kOk) {
          round->passed_ranks[job_id].insert(rank);
          advance_round(key);
        } else {  // this node does not vote, so no member succeeds
          fail_calls(key, job_id, status, {{job_id, lost_ranks}});
        }
      },
      RankInterface::kPmi, key.subject);
}

// A group with an ended member has no further successful fence, so it needs no counts.
void GroupFences::handle_remote_state(JobId job_id, const RemoteJob& remote_job) {
  const auto has_lost_member = [&](const GroupMembers& members) {
    const auto ranks = members.find(remote_job.id);
    return members.contains(job_id) && ranks != members.end() &&
           !remote_job.get_lost_ranks(ranks->second).empty();
  };
  std::erase_if(call_counts_, [&](const auto& entry) {
    return entry.first.first == job_id && has_lost_member(entry.second.members);
  });
  std::vector<std::pair<VoteKey, GroupMembers>> failures;
  for (const auto& [key, round] : rounds_) {
    if (!has_lost_member(round.members)) continue;
    failures.emplace_back(key, find_lost_members(job_id, round.members));
    // The job's later callers fail without entering its own fence.
    job_fences_.fail_pending_fences(job_id, round.members.at(job_id), RankInterface::kPmi,
                                    key.subject);
  }
  for (const auto& [key, lost_members] : failures) {
    fail_calls(key, job_id, Status::kRanksLost, lost_members);
  }
}

// The calls of another job on this node wait for that job's own announcement.
void GroupFences::fail_calls(const VoteKey& key, JobId job_id, Status status,
                             const GroupMembers& lost_members) {
  Round* round = find_round(key);
  if (round == nullptr) return;
  round->step = Step::kFailed;
  tree_.reducer.retire_votes(key);
  const auto calls = round->calls.extract(job_id);
  if (round->calls.empty()) rounds_.erase(key);
  if (!calls) return;
  for (const auto& [rank, completion] : calls.mapped()) completion(status, lost_members);
}

void GroupFences::on_job_removed(const Job& job) {
  std::erase_if(call_counts_, [&](const auto& entry) { return entry.first.first == job.id; });
  std::vector<VoteKey> keys;
  for (auto& [key, round] : rounds_) {
    if (!round.members.contains(job.id)) continue;
    round.calls.erase(job.id);
    keys.push_back(key);
  }
  for (const VoteKey& key : keys) fail_calls(key, job.id, Status::kRanksLost, {});
}

IndexSet GroupFences::get_entered_ranks(JobId job_id) const {
  IndexSet ranks;
  for (const auto& [key, round] : rounds_) {
    const auto calls = round.calls.find(job_id);
    if (calls == round.calls.end()) continue;
    for (const auto& [rank, completion] : calls->second) ranks.insert(rank);
  }
  return ranks;
}

void GroupFences::add_value(Round& round, std::vector<GroupValue>& values, GroupValue value) const {
  for (const auto& [job_id, ranks] : round.members) {
    if (job_id == value.job_id) continue;
    round.added_bytes[job_id] += remote_jobs_.count_added_bytes(job_id, value);
  }
  values.push_back(std::move(value));
}

void GroupFences::receive_values(const wire::GroupValuesT& message) {
  const GroupMembers members = decode_members(message.members);
  bool has_local_member = false;
  for (const auto& [job_id, ranks] : members) {
    const Job* job = job_table_.find_job(job_id);
    if (job == nullptr || (ranks & job->local_ranks).empty()) continue;
    if (!find_lost_members(job_id, members).empty()) return;
    has_local_member = true;
  }
  if (!has_local_member) return;
  const VoteKey key = make_key(members, message.tag, message.sequence);
  Round& round = find_or_create_round(key, members, message.tag);
  auto& values = message.is_from_parent ? round.parent_values : round.subtree_values;
  for (const auto& value : message.values) {
    if (!members.contains(value->job_id)) continue;
    add_value(
        round, values,
        {value->job_id, value->rank, value->key, value->version, Bytes::copy_from(value->value)});
  }
  if (message.is_last && message.is_from_parent) round.has_parent_values = true;
  if (message.is_last && !message.is_from_parent) ++round.finished_child_count;
  advance_round(key);
}

// If so, it sets round.nodes.
bool GroupFences::have_local_members_passed(Round& round) const {
  if (!round.nodes.empty()) return true;
  if (round.calls.empty()) return false;
  std::map<JobId, IndexSet> nodes;
  for (const auto& [job_id, calls] : round.calls) {
    const IndexSet& local_ranks = job_table_.find_job(job_id)->local_ranks;
    if (round.passed_ranks[job_id] != (round.members.at(job_id) & local_ranks)) return false;
    for (const auto& [member_job_id, ranks] : round.members) {
      const RemoteJob* job = remote_jobs_.find_job(job_id, member_job_id);
      if (job == nullptr || !job->get_lost_ranks(ranks).empty()) return false;
      nodes[member_job_id] = job->map.get_nodes(ranks);
    }
  }
  for (const auto& [job_id, job_nodes] : nodes) {
    if (job_nodes.contains(tree_.mesh.get_self()) && !round.calls.contains(job_id)) return false;
  }
  round.nodes = std::move(nodes);
  return true;
}

// A subtree is a range of the group's nodes, so most subtrees have the nodes of only one job.
GroupFences::TreePosition GroupFences::find_position(const Round& round) const {
  TreePosition position;
  for (const auto& [job_id, nodes] : round.nodes) position.nodes |= nodes;
  const std::vector<NodeIndex> all_nodes = position.nodes.to_vector();
  const NodeIndex self = tree_.mesh.get_self();
  for (std::span<const NodeIndex> subtree = all_nodes;;) {
    const NodeIndex top = subtree.front();
    std::span<const NodeIndex> rest = subtree.subspan(1);
    const size_t child_size = (rest.size() + kTreeRadix - 1) / kTreeRadix;
    while (!rest.empty()) {
      const auto child = rest.first(std::min(child_size, rest.size()));
      rest = rest.subspan(child.size());
      const IndexRange range{child.front(), child.back() + 1};
      if (top == self) position.subtrees.push_back(range);
      if (range.contains(self)) subtree = child;
    }
    if (top == self) return position;
    position.parent = top;
  }
}

// A job's limit applies to the values of other jobs, beside those in its store. This evicts what it
// must.
std::optional<JobId> GroupFences::find_full_job(const Round& round) {
  for (const auto& [job_id, calls] : round.calls) {
    const auto segment = store_.get_segment(job_id);
    if (!segment) continue;
    const auto entry = round.added_bytes.find(job_id);
    const size_t added_bytes = entry == round.added_bytes.end() ? 0 : entry->second;
    const size_t limit_bytes = job_table_.find_job(job_id)->spec.store_limit_bytes;
    while (remote_jobs_.get_value_bytes(job_id) + added_bytes >
           (limit_bytes == 0 ? segment->get_capacity() : limit_bytes)) {
      if (!remote_jobs_.evict_values(job_id)) return job_id;
    }
  }
  return std::nullopt;
}

void GroupFences::advance_round(const VoteKey& key) {
  Round* round = find_round(key);
  if (round == nullptr || round->step > Step::kAwaitingParent) return;
  if (const auto job_id = find_full_job(*round)) {
    fail_calls(key, *job_id, Status::kLimitExceeded, {});
    return;
  }
  if (!have_local_members_passed(*round)) return;
  const TreePosition position = find_position(*round);
  if (round->finished_child_count < position.subtrees.size()) return;
  if (position.parent && round->step == Step::kEntering) {
    round->step = Step::kAwaitingParent;
    std::vector<const GroupValue*> values;
    values.reserve(round->subtree_values.size());
    for (const GroupValue& value : round->subtree_values) values.push_back(&value);
    send_values(key, *round, *position.parent, /*is_from_parent=*/false, values);
  }
  if (position.parent && !round->has_parent_values) return;
  for (const IndexRange subtree : position.subtrees) {
    std::set<JobId> readers;
    std::map<JobId, IndexSet> sent_ranks;  // whose values came from that subtree
    for (const auto& [job_id, nodes] : round->nodes) {
      if (!nodes.intersects(subtree)) continue;
      readers.insert(job_id);
      const RemoteJob* job = remote_jobs_.find_job(round->calls.begin()->first, job_id);
      sent_ranks[job_id] = job->map.get_ranks(nodes & IndexSet(subtree));
    }
    std::vector<const GroupValue*> values;
    for (const auto* list : {&round->subtree_values, &round->parent_values}) {
      for (const GroupValue& value : *list) {
        const bool has_reader = readers.size() > readers.count(value.job_id);
        if (has_reader && !sent_ranks[value.job_id].contains(value.rank)) values.push_back(&value);
      }
    }
    send_values(key, *round, subtree.first, /*is_from_parent=*/true, values);
  }
  round->step = Step::kConfirming;
  confirm_round(key);
}

void GroupFences::send_values(const VoteKey& key, const Round& round, NodeIndex node,
                              bool is_from_parent, const std::vector<const GroupValue*>& values) {
  wire::GroupValuesT message;
  message.members = encode_members(round.members);
  message.tag = round.tag;
  message.sequence = key.sequence;
  message.is_from_parent = is_from_parent;
  size_t size_bytes = 0;
  for (const GroupValue* value : values) {
    if (value->is_node_local) continue;
    size_bytes += value->get_size_bytes();
    if (size_bytes > kMaxBatchBytes && !message.values.empty()) {
      tree_.mesh.send_frame(node, Channel::kBulk, make_frame(message));
      message.values.clear();
      size_bytes = value->get_size_bytes();
    }
    const ByteSpan bytes = value->value.get_span();
    message.values.push_back(std::make_unique<wire::GroupValueT>(
        wire::GroupValueT{.job_id = value->job_id,
                          .rank = value->rank,
                          .key = value->key,
                          .version = value->version,
                          .value = {bytes.begin(), bytes.end()}}));
  }
  message.is_last = true;
  tree_.mesh.send_frame(node, Channel::kBulk, make_frame(message));
}

// A member that has ended prevents the vote, until the root's announcement fails the fence.
void GroupFences::confirm_round(const VoteKey& key) {
  bool are_exits_reported = true;
  // A copy, because the report of an exit can erase the round.
  for (const auto& [job_id, ranks] : std::map(rounds_.at(key).passed_ranks)) {
    are_exits_reported &= poll_ranks_(job_id, ranks);
  }
  Round* round = find_round(key);
  if (round == nullptr || round->step != Step::kConfirming) return;
  for (const auto& [job_id, ranks] : round->passed_ranks) {
    const Job& job = *job_table_.find_job(job_id);
    if (!(ranks & (job.exited_local_ranks | job.dead_local_ranks)).empty()) return;
  }
  if (!are_exits_reported) {
    round->retry_timer.start(kConfirmationRetryInterval, [this, key] { confirm_round(key); });
    return;
  }
  round->step = Step::kVoted;
  wire::GroupFenceVoteT vote;
  vote.members = encode_members(round->members);
  tree_.reducer.cast_vote(key, find_position(*round).nodes, make_frame(vote));
}

void GroupFences::complete_round(const VoteKey& key) {
  const Round* open_round = find_round(key);
  if (open_round != nullptr && open_round->step != Step::kVoted) return;
  tree_.reducer.retire_votes(key);
  const auto entry = rounds_.extract(key);
  if (!entry) return;
  const Round& round = entry.mapped();
  for (const auto& [job_id, calls] : round.calls) {
    for (const auto* list : {&round.subtree_values, &round.parent_values}) {
      for (const GroupValue& value : *list) {
        if (value.job_id != job_id) remote_jobs_.store_value(job_id, value);
      }
    }
    for (const auto& [rank, completion] : calls) completion(Status::kOk, {});
  }
}

}  // namespace banyan
