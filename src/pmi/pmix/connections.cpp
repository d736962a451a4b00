#include "pmi/pmix/connections.hpp"

#include <fmt/format.h>

#include "pmi/job_name.hpp"

namespace banyan::pmi {

void Connections::add_fence(Rank rank, const GroupMembers& members,
                            wire::pmi::ConnectionChange change) {
  for (const auto& [job_id, ranks] : members) {
    if (job_id != context_.get_job().id) known_ranks_[job_id] |= ranks;
  }
  if (change == wire::pmi::ConnectionChange::Connect) connections_[members].insert(rank);
  if (change == wire::pmi::ConnectionChange::Disconnect) disconnect_rank(rank, members);
}

void Connections::disconnect_rank(Rank rank, const GroupMembers& members) {
  if (const auto connection = connections_.find(members); connection != connections_.end()) {
    connection->second.extract(rank);
    if (connection->second.empty()) connections_.erase(connection);
  }
  for (const auto& part : members) {
    if (std::ranges::none_of(connections_,
                             [&](const auto& other) { return other.first.contains(part.first); })) {
      context_.release_values(part.first);
    }
  }
}

void Connections::handle_job_state(const RemoteJob& job) {
  const auto known_ranks = known_ranks_.find(job.id);
  if (known_ranks == known_ranks_.end() || !job.spec) return;
  if (context_.continues_after_deaths()) {
    events_.deliver_deaths(known_ranks->second & job.dead_ranks,
                           format_job_name(job.id, job.spec->name_secret));
  } else {
    for (const auto& [members, local_ranks] : connections_) {
      if (!members.contains(job.id)) continue;
      const IndexSet dead_ranks = members.at(job.id) & job.dead_ranks;
      if (!dead_ranks.empty() && std::ranges::any_of(local_ranks, [&](Rank rank) {
            return context_.is_unfinished(rank);
          })) {
        context_.abort_job(EXIT_FAILURE, fmt::format("{}, to which this job is connected, died",
                                                     describe_remote_ranks(job.id, dead_ranks)));
      }
    }
  }
  if (!job.is_removed) return;
  known_ranks_.erase(known_ranks);
  std::erase_if(connections_, [&](const auto& connection) {
    return std::ranges::all_of(
        connection.first, [&](const auto& part) { return !known_ranks_.contains(part.first); });
  });
}

}  // namespace banyan::pmi
