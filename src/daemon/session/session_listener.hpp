#pragma once

#include <asio/local/datagram_protocol.hpp>
#include <functional>
#include <string>

#include "daemon/ranks/rank_front_end.hpp"

namespace banyan {

// Gives new descriptors to a process whose wrapper has closed the inherited ones, as tcsh and
// Python's subprocess do, and takes the abort of a process without a session. See
// kSessionTokenVariable.
class SessionListener {
 public:
  // Returns no descriptors to refuse the request. May throw std::system_error.
  using Handler = std::function<RankInheritance(JobId, Rank)>;
  // Returns false if the node has no such rank.
  using AbortHandler = std::function<bool(JobId, Rank, int exit_code, const std::string& message)>;

  SessionListener(asio::io_context& io_context, Handler handler, AbortHandler abort_handler)
      : socket_(io_context),
        handler_(std::move(handler)),
        abort_handler_(std::move(abort_handler)) {}

  // The first call opens the socket. Throws std::system_error.
  std::string make_token(JobId job_id, Rank rank);

 private:
  void wait_for_request();
  void handle_request();

  asio::local::datagram_protocol::socket socket_;
  Handler handler_;
  AbortHandler abort_handler_;
  std::string token_prefix_;  // the socket's name, which every user can see, and a secret
};

}  // namespace banyan
