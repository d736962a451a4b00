#include "daemon/session/send_ring_reader.hpp"

#include <array>

#include "os/io/descriptor_passing.hpp"

namespace banyan {
namespace {

constexpr Duration kPollInterval = std::chrono::microseconds(200);

}  // namespace

SendRingReader::SendRingReader(Scheduler& scheduler, int socket, size_t size, Callbacks callbacks)
    : callbacks_(std::move(callbacks)), poll_timer_(scheduler) {
  mapping_ = os::map_untrusted_file(os::receive_descriptor(socket).get(), size);
  if (!mapping_) return;
  ring_ = SendRing(mapping_.get(), size);
  ring_.get_header().state = SendRing::State::kIdle;
}

void SendRingReader::close_ring() {
  poll_timer_.cancel();
  mapping_.reset();
  ring_ = {};
}

void SendRingReader::drain_ring() {
  if (!ring_.is_mapped()) return;
  const uint64_t write_offset = ring_.get_header().write_offset;
  std::array<uint8_t, SendRing::kMaxMessageSize> data;
  while (read_offset_ != write_offset) {
    const uint64_t available_bytes = write_offset - read_offset_;
    SendRing::Entry entry{};
    ring_.read_bytes(read_offset_, &entry, sizeof entry);
    if (available_bytes > ring_.get_capacity() || entry.size > data.size() ||
        sizeof entry + entry.size > available_bytes) {
      callbacks_.on_corrupt_ring();
      return;
    }
    if (entry.preceding_fragment_count != socket_fragment_count_) break;
    ring_.read_bytes(read_offset_ + sizeof entry, data.data(), entry.size);
    read_offset_ += sizeof entry + entry.size;
    callbacks_.on_message(entry, {data.data(), entry.size});
    if (!ring_.is_mapped()) return;
  }
  ring_.get_header().read_offset.store(read_offset_, std::memory_order_release);
}

void SendRingReader::count_socket_fragment() {
  ++socket_fragment_count_;
  if (std::exchange(is_waiting_for_socket_, false)) start_polling();
}

void SendRingReader::start_polling() {
  if (ring_.is_mapped()) poll_timer_.start_unless_pending(kPollInterval, [this] { poll_ring(); });
}

void SendRingReader::poll_ring() {
  SendRing::Header& header = ring_.get_header();
  if (header.write_offset == read_offset_) {
    header.state = SendRing::State::kIdle;
    if (header.write_offset == read_offset_) return;
  }
  const uint64_t initial_offset = read_offset_;
  drain_ring();
  is_waiting_for_socket_ = read_offset_ == initial_offset;
  if (!is_waiting_for_socket_) start_polling();
}

}  // namespace banyan
