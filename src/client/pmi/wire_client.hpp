// The rank's side of the PMI-1 wire protocol (pmi/pmi1/pmi1_session.hpp).
#pragma once

#include <cstddef>
#include <initializer_list>
#include <optional>
#include <string_view>

namespace banyan::client {

// Constant-initialized and trivially destructible.
class WireClient {
 public:
  using Parts = std::initializer_list<std::string_view>;

  void set_socket(int socket) { socket_ = socket; }
  // Sends the concatenation of `parts` as one line.
  bool send_request(Parts parts) const;
  // Also reads the response. Returns whether it has rc=0.
  bool call_daemon(Parts parts);
  // The text that follows `prefix`, such as " size=", in the last response. It is empty if there is
  // none, and valid until the next call_daemon.
  std::string_view find_field(std::string_view prefix) const;
  // The same for " value=", which extends to the end of the line.
  std::string_view get_value() const { return find_suffix(" value="); }

 private:
  bool send_bytes(std::string_view bytes) const;
  bool read_response();
  std::string_view find_suffix(std::string_view prefix) const;

  int socket_ = -1;
  char* response_ = nullptr;  // from malloc; never freed
  size_t response_capacity_ = 0;
  size_t response_size_ = 0;
};

}  // namespace banyan::client
