#include "pmi/pmix/connections.hpp"

#include <fmt/format.h>

#include "pmi/job_name.hpp"

namespace banyan::pmi {
namespace {

// Open MPI 5 crashes if a peer's death reaches it in the last step of a handshake, whose end only
// the root's node sees (pmi/open_mpi_handshakes.hpp). The death lets that step complete at once.
constexpr std::chrono::milliseconds kHandshakeEventDelay{500};

}  // namespace

void Connections::add_fence(Rank rank, const GroupMembers& members,
                            wire::pmi::ConnectionChange change) {
  using enum wire::pmi::ConnectionChange;
  for (const auto& [job_id, ranks] : members) {
    if (job_id != context_.get_job().id) known_ranks_[job_id] |= ranks;
  }
  if (change == Connect) {
    connections_[members].insert(rank);
  } else if (change == Disconnect ||
             (change == DisconnectIfConnected && has_been_connected(members))) {
    disconnect_rank(rank, members);
  } else if (change == Construct) {
    groups_[members].insert(rank);
  } else if (change == Destruct) {
    groups_[members].extract(rank);
  } else if (!is_in_group(rank, members)) {
    fences_.insert(members);
  }
}

bool Connections::is_in_group(Rank rank, const GroupMembers& members) const {
  return std::ranges::any_of(groups_, [&](const auto& group) {
    return group.second.contains(rank) && contains_members(group.first, members);
  });
}

bool Connections::has_been_connected(const GroupMembers& members) const {
  return std::ranges::any_of(connections_, [&](const auto& connection) {
    return contains_members(connection.first, members);
  });
}

void Connections::disconnect_rank(Rank rank, const GroupMembers& members) {
  if (const auto connection = connections_.find(members); connection != connections_.end()) {
    connection->second.extract(rank);
  }
  std::erase_if(fences_,
                [&](const GroupMembers& fence) { return contains_members(members, fence); });
}

ValueRetention Connections::select_retention(JobId job_id) const {
  const auto is_open = [job_id](const auto& entry) {
    return entry.first.contains(job_id) && !entry.second.empty();
  };
  const auto outlives_connections = [&](const GroupMembers& fence) {
    return fence.contains(job_id) && std::ranges::none_of(connections_, [&](const auto& entry) {
             return is_open(entry) && contains_members(entry.first, fence);
           });
  };
  if (std::ranges::any_of(groups_, is_open) || std::ranges::any_of(fences_, outlives_connections)) {
    return ValueRetention::kKept;
  }
  return std::ranges::any_of(connections_, is_open) ? ValueRetention::kEvictable
                                                    : ValueRetention::kDropped;
}

void Connections::report_deaths(const RemoteJob& job) {
  if (context_.continues_after_deaths()) {
    const auto deliver_deaths = [this, ranks = known_ranks_.at(job.id) & job.dead_ranks,
                                 name = format_job_name(job.id, job.spec->name_secret)] {
      events_.deliver_deaths(ranks, name);
    };
    if (job.dead_ranks.empty() || !has_open_mpi_) {
      deliver_deaths();
      return;
    }
    const auto timer = event_timers_.emplace(event_timers_.end(), context_.get_scheduler());
    timer->start(kHandshakeEventDelay, [this, deliver_deaths, timer] {
      deliver_deaths();
      event_timers_.erase(timer);
    });
    return;
  }
  for (const auto& [members, local_ranks] : connections_) {
    if (!members.contains(job.id)) continue;
    const IndexSet dead_ranks = members.at(job.id) & job.dead_ranks;
    if (!dead_ranks.empty() &&
        std::ranges::any_of(local_ranks, [&](Rank rank) { return context_.is_unfinished(rank); })) {
      context_.abort_job(EXIT_FAILURE, fmt::format("{}, to which this job is connected, died",
                                                   describe_remote_ranks(job.id, dead_ranks)));
    }
  }
}

void Connections::handle_job_state(const RemoteJob& job) {
  if (!known_ranks_.contains(job.id) || !job.spec) return;
  report_deaths(job);
  if (!job.is_removed) return;
  context_.set_value_retention(job.id, select_retention(job.id));
  known_ranks_.erase(job.id);
  const auto is_obsolete = [this](const GroupMembers& members) {
    return std::ranges::none_of(
        members, [this](const auto& part) { return known_ranks_.contains(part.first); });
  };
  std::erase_if(fences_, is_obsolete);
  for (RankTable* table : {&connections_, &groups_}) {
    std::erase_if(*table, [&](const auto& entry) { return is_obsolete(entry.first); });
  }
}

}  // namespace banyan::pmi
