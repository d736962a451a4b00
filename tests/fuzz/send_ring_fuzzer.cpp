// A rank's send ring: valid entries, and arbitrary writes to the shared memory, also during a
// drain.
#include <deque>

#include "daemon/session/send_ring_reader.hpp"
#include "fuzz/fuzz_input.hpp"
#include "os/io/descriptor_passing.hpp"
#include "os/io/io.hpp"
#include "support/simulated_scheduler.hpp"

namespace banyan::test {
namespace {

constexpr size_t kRingSize = SendRing::get_size(0);

class RingSession {
 public:
  explicit RingSession(FuzzInput& input) : input_(input) {
    const os::FileDescriptor file = os::create_sealed_file("ring", kRingSize);
    const auto [daemon_socket, rank_socket] = os::create_socket_pair();
    check_invariant(os::send_descriptor(rank_socket.get(), file.get()), "cannot pass the ring");
    mapping_ = os::map_shared_file(file.get(), kRingSize);
    ring_ = SendRing(mapping_.get(), kRingSize);
    reader_.emplace(scheduler_, daemon_socket.get(), kRingSize,
                    SendRingReader::Callbacks{std::bind_front(&RingSession::check_message, this),
                                              std::bind_front(&RingSession::close_ring, this)});
  }

  void run_step() {
    switch (input_.ConsumeIntegralInRange(0, 7)) {
      case 0:
        corrupt_memory();
        break;
      case 1:
        reader_->start_polling();
        scheduler_.run_for(std::chrono::milliseconds(1));
        break;
      case 2:
        ++sent_fragment_count_;
        break;
      case 3:
        handle_socket_fragments();
        break;
      default:
        write_message();
    }
  }

  void handle_socket_fragments() {
    for (reader_->drain_ring(); handled_fragment_count_ < sent_fragment_count_;
         reader_->drain_ring()) {
      reader_->count_socket_fragment();
      ++handled_fragment_count_;
    }
    check_invariant(is_corrupt_ || expected_messages_.empty(), "a message was not delivered");
  }

 private:
  void write_message() {
    std::string data = input_.ConsumeRandomLengthString(8);
    data.resize(input_.ConsumeIntegralInRange<size_t>(0, SendRing::kMaxMessageSize),
                input_.ConsumeIntegral<char>());
    const SendRing::Entry entry{.preceding_fragment_count = sent_fragment_count_,
                                .size = static_cast<uint16_t>(data.size())};
    const uint64_t end_offset = write_offset_ + sizeof entry + data.size();
    if (end_offset - ring_.get_header().read_offset > ring_.get_capacity()) return;
    ring_.write_bytes(write_offset_, &entry, sizeof entry);
    ring_.write_bytes(write_offset_ + sizeof entry, data.data(), data.size());
    ring_.get_header().write_offset = write_offset_ = end_offset;
    expected_messages_.push_back(std::move(data));
  }

  void corrupt_memory() {
    is_corrupt_ = true;
    const auto value = input_.ConsumeIntegral<uint8_t>();
    if (input_.ConsumeBool()) {
      ring_.get_header().write_offset += static_cast<int8_t>(value);
    } else {
      ring_.get_memory()[input_.ConsumeIntegralInRange<size_t>(0, kRingSize - 1)] = value;
    }
  }

  void check_message(const SendRing::Entry& entry, ByteSpan data) {
    const std::string copy(as_string_view(data));
    check_invariant(entry.preceding_fragment_count == handled_fragment_count_,
                    "a message changed order with a Send request");
    if (is_corrupt_) {
      corrupt_memory();
    } else {
      check_invariant(!expected_messages_.empty() && copy == expected_messages_.front(),
                      "a message differs from the one written");
      expected_messages_.pop_front();
    }
    check_invariant(entry.size == data.size() && copy == as_string_view(data),
                    "the rank changed a message after it was validated");
  }

  void close_ring() {
    check_invariant(is_corrupt_, "a valid ring was rejected");
    reader_->close_ring();
  }

  FuzzInput& input_;
  SimulatedScheduler scheduler_;
  os::SharedMapping mapping_;
  SendRing ring_;
  std::optional<SendRingReader> reader_;
  std::deque<std::string> expected_messages_;
  uint64_t write_offset_ = 0;
  uint32_t sent_fragment_count_ = 0;
  uint32_t handled_fragment_count_ = 0;
  bool is_corrupt_ = false;
};

}  // namespace

void run_fuzz_case(FuzzInput& input) {
  RingSession session(input);
  while (input.remaining_bytes() > 0) session.run_step();
  session.handle_socket_fragments();
}

}  // namespace banyan::test
