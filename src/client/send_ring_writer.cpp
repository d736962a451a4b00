#include "client/send_ring_writer.hpp"

namespace banyan::client {
namespace {

constexpr uint64_t kBurstLengthForCreation = 32;
constexpr uint64_t kBurstLengthForPolling = 3;

}  // namespace

void SendRingWriter::create_ring(size_t size) {
  mapping_ = connection_.share_memory("banyan-send-ring", size);
  if (!mapping_) return;
  ring_ = SendRing(mapping_.get(), size);
  connection_.queue_request(wire::rank::CreateAttachRing(connection_.get_builder()));
  socket_fragment_count_ = 0;
}

bool SendRingWriter::can_write(size_t size) const {
  if (!ring_.is_mapped()) return false;
  const SendRing::Header& header = ring_.get_header();
  const SendRing::State state = header.state;
  return (state == SendRing::State::kPolled ||
          (state == SendRing::State::kIdle && burst_length_ >= kBurstLengthForPolling)) &&
         write_offset_ + sizeof(SendRing::Entry) + size - header.read_offset <=
             ring_.get_capacity();
}

bool SendRingWriter::offer_fragment(const FragmentHeader& header, ByteSpan data, bool is_tracked,
                                    SendWindow window) {
  const bool is_small =
      header.message_size == data.size() && data.size() <= SendRing::kMaxMessageSize;
  if (is_small && ++burst_length_ == kBurstLengthForCreation &&
      !std::exchange(has_tried_creation_, true)) {
    create_ring(SendRing::get_size(window.total_cost));
  }
  if (!is_small || !can_write(data.size())) {
    ++socket_fragment_count_;
    return false;
  }
  const SendRing::Entry entry{socket_fragment_count_,
                              header.peer,
                              header.tag,
                              static_cast<uint16_t>(data.size()),
                              static_cast<uint8_t>(is_tracked),
                              static_cast<uint8_t>(header.is_awaited)};
  ring_.write_bytes(write_offset_, &entry, sizeof entry);
  ring_.write_bytes(write_offset_ + sizeof entry, data.data(), data.size());
  write_offset_ += sizeof entry + data.size();
  // Sequentially consistent: either the daemon sees this offset, or this rank sees kIdle.
  ring_.get_header().write_offset = write_offset_;
  if (ring_.get_header().state == SendRing::State::kIdle) request_drain();
  return true;
}

void SendRingWriter::end_burst() {
  burst_length_ = 0;
  if (announced_offset_ != write_offset_ && ring_.get_header().read_offset != write_offset_) {
    request_drain();
  }
}

void SendRingWriter::request_drain() {
  announced_offset_ = write_offset_;
  ring_.get_header().state = SendRing::State::kPolled;
  connection_.queue_request(wire::rank::CreateDrainRing(connection_.get_builder()));
}

}  // namespace banyan::client
