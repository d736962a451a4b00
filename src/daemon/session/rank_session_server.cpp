#include "daemon/session/rank_session_server.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <map>

#include "core/node.hpp"
#include "daemon/session/rank_session.hpp"
#include "daemon/session/session_listener.hpp"
#include "os/io/system_error.hpp"
#include "rank_abi/rank_protocol.hpp"

namespace banyan {

class RankSessionServer::Sessions final : private JobObserver {
 public:
  Sessions(asio::io_context& io_context, Node& node)
      : context_(io_context, node),
        listener_(io_context, std::bind_front(&Sessions::replace_descriptors, this),
                  std::bind_front(&Sessions::abort_job, this)) {
    node.job_table.add_observer(*this);
  }

  void attach_rank(const Job& job, Rank rank, RankInheritance& inheritance) {
    JobSessions& job_sessions = jobs_[job.id];
    if (!job_sessions.store) job_sessions.store = duplicate_store_descriptor(job.id);
    if (!job_sessions.results) job_sessions.results.emplace(job.local_ranks.size());
    if (!job_sessions.barriers) {
      job_sessions.barriers.emplace(context_.node.mesh.get_scheduler(), job.local_ranks.size());
    }
    if (may_stream(job) && job.map.get_all_nodes().size() > kHolderCount) {
      auto& server = job_sessions.fetch_server;
      Node& node = context_.node;
      if (!server) {
        server = std::make_shared<FetchServer>(node.mesh.get_scheduler(), node.fence, job);
      }
    }
    job_sessions.add_shared_descriptors(inheritance);
    inheritance.environment.push_back(
        fmt::format("{}={}", kSessionTokenVariable, listener_.make_token(job.id, rank)));
    const auto session =
        std::make_shared<RankSession>(context_, job, *job_sessions.results, *job_sessions.barriers,
                                      job_sessions.fetch_server.get(), rank);
    session->open_sockets(inheritance);
    job_sessions.sessions.emplace(rank, session);
  }

  void detach_rank(JobId job_id, Rank rank) {
    const auto job = jobs_.find(job_id);
    if (job == jobs_.end()) return;
    if (const auto entry = job->second.sessions.extract(rank)) {
      entry.mapped()->handle_written_requests();
      entry.mapped()->close_session();
    }
  }

 private:
  struct JobSessions {
    ~JobSessions() {
      for (const auto& [rank, session] : sessions) session->close_session();
    }

    void add_shared_descriptors(RankInheritance& inheritance) const {
      inheritance.descriptors.push_back({kStoreDescriptorVariable, store});
      if (results) {
        inheritance.descriptors.push_back({kResultPageVariable, results->get_descriptor()});
      }
      if (!fetch_server) return;
      inheritance.descriptors.push_back(
          {kMailboxDescriptorVariable, fetch_server->get_descriptor()});
    }

    std::shared_ptr<const os::FileDescriptor> store;
    std::optional<ResultPageServer> results;
    std::optional<BarrierServer> barriers;
    std::shared_ptr<FetchServer> fetch_server;
    std::map<Rank, std::shared_ptr<RankSession>> sessions;
  };

  RankInheritance replace_descriptors(JobId job_id, Rank rank) {
    RankInheritance inheritance;
    const auto job = jobs_.find(job_id);
    if (job == jobs_.end() || !job->second.sessions.contains(rank)) return inheritance;
    const auto session = job->second.sessions.at(rank);
    if (session->replace_sockets(inheritance)) job->second.add_shared_descriptors(inheritance);
    return inheritance;
  }

  bool abort_job(JobId job_id, Rank rank, int exit_code, const std::string& message) {
    const auto job = jobs_.find(job_id);
    if (job == jobs_.end() || !job->second.sessions.contains(rank)) return false;
    context_.node.job_runner.on_rank_aborted(job_id, rank, exit_code, message);
    return true;
  }

  std::shared_ptr<const os::FileDescriptor> duplicate_store_descriptor(JobId job_id) const {
    const Segment* segment = context_.node.store.get_segment(job_id);
    if (segment == nullptr) {
      throw std::system_error(ENOMEM, std::generic_category(),
                              "cannot create the key-value store (check ulimit -f and ulimit -v)");
    }
    return std::make_shared<os::FileDescriptor>(
        os::check_result(fcntl(segment->get_descriptor(), F_DUPFD_CLOEXEC, 0), "fcntl"));
  }

  void on_ranks_died(const Job& job, const IndexSet& /*newly_dead_ranks*/) override {
    for (const auto& [rank, session] : jobs_[job.id].sessions) session->schedule_flush();
  }

  void on_store_released(const Job& job) override { on_job_removed(job); }
  void on_job_removed(const Job& job) override { jobs_.erase(job.id); }

  RankSession::Context context_;
  SessionListener listener_;
  std::map<JobId, JobSessions> jobs_;
};

RankSessionServer::RankSessionServer(asio::io_context& io_context, Node& node)
    : sessions_(std::make_unique<Sessions>(io_context, node)) {}

RankSessionServer::~RankSessionServer() = default;

void RankSessionServer::attach_rank(const Job& job, Rank rank, RankInheritance& inheritance) {
  sessions_->attach_rank(job, rank, inheritance);
}

void RankSessionServer::detach_rank(JobId job_id, Rank rank) {
  sessions_->detach_rank(job_id, rank);
}

}  // namespace banyan
