// Lets us answer some requests of a client in place of the OpenPMIx library. It has no hook for
// that, so this executable defines read, recv, writev and shutdown, and the dynamic loader resolves
// the library's calls to them.
//
// After the handshake, a message is a 16-byte header, with a tag and the payload's size, and a
// payload. A response repeats the tag. Releases since 2.1 interoperate, so this cannot change.
#pragma once

#include <sys/uio.h>

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "pmi/pmix/common/service_client.hpp"
#include "pmi/pmix/pmix_listener.hpp"
#include "wire/pmi_generated.h"

namespace banyan::pmi {

// Used only on the library's thread.
class ClientConnection : public std::enable_shared_from_this<ClientConnection> {
 public:
  // Returns false to leave the request to the library.
  using RequestHandler = bool (*)(ClientConnection&, uint32_t tag, std::string_view payload);

  ClientConnection(int socket, ClientHandshake handshake, RequestHandler handler);

  const ClientHandshake& get_handshake() const { return handshake_; }
  // Never blocks. Does nothing once the connection is closed.
  void send_response(uint32_t tag, std::string_view payload);
  // For a request without a response. The client's socket lacks TCP_NODELAY, so its next request
  // would wait 40 ms for the delayed acknowledgement.
  void acknowledge_request() const;
  // `task` runs once the library has begun to write its response to the request with `tag`.
  void run_after_library_response(uint32_t tag, std::function<void()> task) {
    response_tasks_[tag] = std::move(task);
  }

  // The library's calls.
  ssize_t read_bytes(std::span<char> buffer);
  ssize_t write_bytes(std::span<const iovec> parts);
  void handle_shutdown();
  // `bytes` is the next part of the handshake.
  void replace_credential(std::span<char> bytes);

  // For the handler.
  const ProgramHandle program = std::make_shared<Program>();
  bool is_active = true;  // the library knows a client's encoding only until it ends
  bool has_local_entries = false;
  ino_t client_socket_inode = 0;

 private:
  // Returns 1 if request_ has `size` bytes, and otherwise the result of recv.
  ssize_t fill_request(size_t size);
  void flush_responses();
  void flush_when_writable();

  int socket_;
  ClientHandshake handshake_;
  RequestHandler handler_;
  std::string handshake_start_;      // what the library has read, up to the credential's end
  std::string request_;              // the received start of the current request
  size_t library_bytes_ = 0;         // the unread rest of a request that the library handles
  bool is_library_writing_ = false;  // it has written a part of a message
  std::string responses_;            // they wait for the rest of that message, or for the socket
  size_t sent_size_ = 0;             // of responses_
  bool is_waiting_to_write_ = false;
  std::map<uint32_t, std::function<void()>> response_tasks_;  // by tag
};

// Any thread may call these three. `socket` belongs to the library, and its handshake is unread.
void add_client_connection(int socket, ClientHandshake handshake,
                           ClientConnection::RequestHandler handler);
// Describes the latest connection of `rank`.
wire::pmi::RankInitializedT describe_client(uint32_t rank);
// Blocks until the library has read what its clients have written so far.
void wait_until_clients_are_read();

}  // namespace banyan::pmi
