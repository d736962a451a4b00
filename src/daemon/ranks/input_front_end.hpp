// Feeds the launcher's stdin to rank 0 through a pipe. The launcher bounds the bytes for which it
// has no InputConsumed. If the rank closes the pipe, none follows, so the launcher stops reading.
#pragma once

#include <asio/io_context.hpp>
#include <map>
#include <memory>

#include "core/job/stdio_relay.hpp"
#include "daemon/ranks/rank_front_end.hpp"

namespace banyan {

class InputFrontEnd : public RankFrontEnd {
 public:
  InputFrontEnd(asio::io_context& context, StdioRelay& relay);

  void attach_rank(const Job& job, Rank rank, RankInheritance& inheritance) override;
  void detach_rank(JobId job_id, Rank rank) override;

 private:
  struct InputPipe;

  void write_next_chunk(JobId job_id, const std::shared_ptr<InputPipe>& pipe);

  asio::io_context& context_;
  StdioRelay& relay_;
  std::map<JobId, std::shared_ptr<InputPipe>> pipes_;
};

}  // namespace banyan
