#include "daemon/session/session_listener.hpp"

#include <fmt/format.h>
#include <openssl/crypto.h>

#include <sstream>

#include "os/io/descriptor_passing.hpp"
#include "os/io/random.hpp"

namespace banyan {

std::string SessionListener::make_token(JobId job_id, Rank rank) {
  if (token_prefix_.empty()) {
    const std::string name = fmt::format("banyan-session-{:016x}", os::generate_random_id());
    socket_ = {socket_.get_executor(), asio::local::datagram_protocol::endpoint('\0' + name)};
    token_prefix_ =
        fmt::format("{}:{:016x}{:016x}:", name, os::generate_random_id(), os::generate_random_id());
    wait_for_request();
  }
  return fmt::format("{}{}:{}", token_prefix_, job_id, rank);
}

void SessionListener::wait_for_request() {
  socket_.async_wait(asio::socket_base::wait_read, [this](const std::error_code& error) {
    if (error) return;
    handle_request();
    wait_for_request();
  });
}

void SessionListener::handle_request() {
  constexpr size_t kMaxTokenSize = 128;
  std::array<char, kMaxTokenSize + 1> token{};
  const os::FileDescriptor stream =
      os::receive_descriptor(socket_.native_handle(), std::span(token).first(kMaxTokenSize));
  if (!stream || CRYPTO_memcmp(token.data(), token_prefix_.data(), token_prefix_.size()) != 0) {
    return;
  }
  std::istringstream fields(token.data() + token_prefix_.size());
  JobId job_id = 0;
  Rank rank = 0;
  if (char separator = 0; !(fields >> job_id >> separator >> rank)) return;
  try {
    for (const auto& entry : handler_(job_id, rank).descriptors) {
      if (!os::send_descriptor(stream.get(), entry.descriptor->get())) return;
    }
  } catch (const std::system_error&) {
    return;  // banyan_init fails at the end of the stream
  }
}

}  // namespace banyan
