#include "pmi/pmix/helper/daemon_channel.hpp"

#include <sys/socket.h>
#include <unistd.h>

#include <stdexcept>

namespace banyan::pmi {

void DaemonChannel::send_frame(const Frame& frame) {
  const Bytes bytes = encode_frame(frame);
  const std::lock_guard lock(mutex_);
  for (ByteSpan rest = bytes.get_span(); !rest.empty();) {
    const ssize_t size =
        TEMP_FAILURE_RETRY(::send(socket_, rest.data(), rest.size(), MSG_NOSIGNAL));
    if (size < 0) return;  // receive_frame reports it
    rest = rest.subspan(size);
  }
}

Frame DaemonChannel::receive_frame() {
  while (true) {
    if (auto frame = reader_.take_frame()) return std::move(*frame);
    const auto space = reader_.prepare_space();
    const ssize_t size = TEMP_FAILURE_RETRY(::recv(socket_, space.data(), space.size(), 0));
    if (size <= 0) throw std::runtime_error("no connection to a banyan daemon");
    reader_.commit_bytes(size);
  }
}

}  // namespace banyan::pmi
