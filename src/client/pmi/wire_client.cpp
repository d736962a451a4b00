#include "client/pmi/wire_client.hpp"

#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdlib>

#include "rank_abi/pmi1_records.hpp"

namespace banyan::client {

bool WireClient::send_bytes(std::string_view bytes) const {
  while (!bytes.empty()) {
    const ssize_t byte_count = ::send(socket_, bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (byte_count < 0 && errno != EINTR) return false;
    bytes.remove_prefix(std::max<ssize_t>(byte_count, 0));
  }
  return true;
}

bool WireClient::send_request(Parts parts) const {
  std::array<char, 2 * pmi1::kValueCapacity> line;
  size_t size = 0;
  for (const std::string_view part : parts) {
    if (size + part.size() < line.size()) {
      std::ranges::copy(part, &line[size]);
      size += part.size();
    } else if (!send_bytes({line.data(), std::exchange(size, 0)}) || !send_bytes(part)) {
      return false;
    }
  }
  line[size] = '\n';
  return send_bytes({line.data(), size + 1});
}

bool WireClient::read_response() {
  size_t size = 0;
  while (size == 0 || response_[size - 1] != '\n') {
    if (size == response_capacity_) {
      const size_t capacity = 2 * std::max(size, pmi1::kValueCapacity);
      void* buffer = std::realloc(response_, capacity);
      if (buffer == nullptr) return false;
      response_ = static_cast<char*>(buffer);
      response_capacity_ = capacity;
    }
    const ssize_t byte_count = ::recv(socket_, response_ + size, response_capacity_ - size, 0);
    if (byte_count == 0 || (byte_count < 0 && errno != EINTR)) return false;
    size += std::max<ssize_t>(byte_count, 0);
  }
  response_size_ = size - 1;
  return true;
}

bool WireClient::call_daemon(Parts parts) {
  response_size_ = 0;
  return send_request(parts) && read_response() && find_field(" rc=") == "0";
}

std::string_view WireClient::find_suffix(std::string_view prefix) const {
  std::string_view text(response_, response_size_);
  const size_t offset = text.find(prefix);
  text.remove_prefix(offset == std::string_view::npos ? text.size() : offset + prefix.size());
  return text;
}

std::string_view WireClient::find_field(std::string_view prefix) const {
  const std::string_view text = find_suffix(prefix);
  return {text.begin(), std::ranges::find(text, ' ')};
}

}  // namespace banyan::client
