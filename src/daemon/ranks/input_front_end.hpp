// Feeds the launcher's stdin to rank 0, or to all ranks, through pipes. The launcher bounds the
// bytes for which it has no InputConsumed. Once every reader has closed its pipe, none follows, so
// the launcher stops reading. A rank's descendants can read a redirected input after its exit.
// Other input, such as a terminal's, may never end, and so ends with the rank.
//
// The fastest rank sets the rate, and a node buffers up to 16 MiB for slower ones. A rank that then
// takes nothing for 10 s no longer holds up the others, and fails the job if it reads on.
#pragma once

#include <asio/io_context.hpp>
#include <map>
#include <memory>

#include "core/job/job_runner.hpp"
#include "daemon/ranks/rank_front_end.hpp"

namespace banyan {

class InputFrontEnd : public RankFrontEnd, private JobObserver {
 public:
  InputFrontEnd(asio::io_context& context, JobRunner& runner, JobTable& job_table);

  void attach_rank(const Job& job, Rank rank, RankInheritance& inheritance) override;
  void detach_rank(JobId job_id, Rank rank) override;

 private:
  class JobInput;

  void on_job_removed(const Job& job) override;

  asio::io_context& context_;
  JobRunner& runner_;
  std::map<JobId, std::shared_ptr<JobInput>> jobs_;
};

}  // namespace banyan
