#include "daemon/session/session_listener.hpp"

#include <fmt/format.h>
#include <openssl/crypto.h>

#include <sstream>

#include "os/io/descriptor_passing.hpp"
#include "os/io/random.hpp"
#include "rank_abi/rank_protocol.hpp"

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
  std::array<char, kMaxTokenRequestSize + 1> text{};
  const os::FileDescriptor stream =
      os::receive_descriptor(socket_.native_handle(), std::span(text).first(kMaxTokenRequestSize));
  const bool is_abort = std::string_view(text.data()).starts_with(kAbortRequestPrefix);
  const size_t code_offset = std::string_view(kAbortRequestPrefix).size();
  const char* token = is_abort ? &text[code_offset + 1] : text.data();
  if (!stream || CRYPTO_memcmp(token, token_prefix_.data(), token_prefix_.size()) != 0) return;
  const std::string_view rest = token + token_prefix_.size();
  std::istringstream fields{std::string(rest)};
  JobId job_id = 0;
  Rank rank = 0;
  if (char separator = 0; !(fields >> job_id >> separator >> rank)) return;
  if (is_abort) {
    const std::string message(rest.substr(rest.find('\n') + 1, kMaxAbortMessageSize));
    if (abort_handler_(job_id, rank, static_cast<uint8_t>(text[code_offset]), message)) {
      ::send(stream.get(), "", 1, MSG_DONTWAIT | MSG_NOSIGNAL);
    }
    return;
  }
  try {
    for (const auto& entry : handler_(job_id, rank).descriptors) {
      if (!os::send_descriptor(stream.get(), entry.descriptor->get())) return;
    }
  } catch (const std::system_error&) {
    return;  // banyan_init fails at the end of the stream
  }
}

}  // namespace banyan
