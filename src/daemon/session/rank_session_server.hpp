// The front end that serves libbanyan.
#pragma once

#include <asio/io_context.hpp>
#include <memory>

#include "daemon/ranks/rank_front_end.hpp"

namespace banyan {

struct Node;

// Observes node.job_table, so it must exist for as long as that table changes.
class RankSessionServer final : public RankFrontEnd {
 public:
  RankSessionServer(asio::io_context& io_context, Node& node);
  ~RankSessionServer() override;

  void attach_rank(const Job& job, Rank rank, RankInheritance& inheritance) override;
  void detach_rank(JobId job_id, Rank rank) override;
  void close_libbanyan_session(JobId job_id, Rank rank) override { detach_rank(job_id, rank); }

 private:
  class Sessions;
  std::unique_ptr<Sessions> sessions_;
};

}  // namespace banyan
