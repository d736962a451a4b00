#include <gtest/gtest.h>

#include "support/simulated_backup.hpp"
#include "support/simulated_scheduler.hpp"

namespace banyan::test {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kSliceSize = 32 << 10;

// Offers contributions of one slice, and answers each grant after a delay.
class MockGateway : private LinkHandler {
 public:
  MockGateway(Scheduler& scheduler, SimulatedBackup& backup, IndexRange owners, Duration delay)
      : scheduler_(scheduler), transport_(backup.add_transport(scheduler)), delay_(delay) {
    transport_.set_handler(this);
    link_ = transport_.open_link({}, 0);
    send_offers(owners);
  }

  void send_offers(IndexRange owners) {
    for (NodeIndex owner = owners.first; owner < owners.end; ++owner) {
      transport_.send_frame(
          link_, make_frame(wire::BackupOfferT{.rank_count = 1,
                                               .contribution = {owner, 1, 1, kSliceSize}}));
    }
  }

  uint32_t get_receipt_count() const { return receipt_count_; }
  // Frames that arrive at the same time share a packet.
  size_t get_packet_count() const { return arrival_times_.size(); }

 private:
  void on_link_connected(LinkId /*link*/) override {}
  void on_link_closed(LinkId /*link*/, CloseReason /*reason*/,
                      const std::string& /*detail*/) override {}
  void on_frame(LinkId link, const Frame& frame) override {
    arrival_times_.insert(scheduler_.get_time());
    if (const auto* receipt = get_header<wire::BackupReceipt>(frame)) {
      receipt_count_ += receipt->is_stored() ? 1 : 0;
      return;
    }
    const wire::SliceRequest slices = *get_header<wire::BackupGrant>(frame)->slices();
    if (slices.end() == 0) return;
    // The slices of one link do not arrive at the same time.
    const Duration delay = delay_ + Duration(slices.owner() % 8);
    scheduler_.schedule_task(delay, [this, link, owner = slices.owner()] {
      static const std::vector<uint8_t> payload(kSliceSize);
      const wire::TransferChunkT chunk{
          .prefixes = {{owner, 1, 1, kSliceSize}},
          .slices = {{1, owner, kSliceSize, 0, 0, kSliceSize, false, false}}};
      transport_.send_frame(link, make_frame(chunk, Bytes(nullptr, payload)));
    });
  }

  Scheduler& scheduler_;
  Transport& transport_;
  Duration delay_;
  LinkId link_ = 0;
  uint32_t receipt_count_ = 0;
  std::set<TimePoint> arrival_times_;
};

class BackupServerTest : public testing::Test {
 protected:
  static constexpr uint32_t kGatewayCount = 256;
  static constexpr uint32_t kGroupSize = 8;

  void add_gateway(Duration delay) {
    const auto first_owner = static_cast<NodeIndex>(gateways_.size() * kGroupSize);
    gateways_.emplace_back(scheduler_, backup_, IndexRange{first_owner, first_owner + kGroupSize},
                           delay);
  }

  uint32_t count_receipts() const {
    uint32_t count = 0;
    for (const MockGateway& gateway : gateways_) count += gateway.get_receipt_count();
    return count;
  }

  SimulatedScheduler scheduler_;
  SimulatedBackup backup_{scheduler_, size_t{1} << 30};
  std::deque<MockGateway> gateways_;
};

TEST_F(BackupServerTest, GroupSharesOnePacketOfGrantsAndOneOfReceipts) {
  for (uint32_t index = 0; index < kGatewayCount; ++index) add_gateway(5ms);
  scheduler_.run_for(1s);
  ASSERT_EQ(count_receipts(), kGatewayCount * kGroupSize);
  size_t packet_count = 0;
  for (const MockGateway& gateway : gateways_) packet_count += gateway.get_packet_count();
  EXPECT_LT(packet_count, kGatewayCount * 5 / 2);
}

TEST_F(BackupServerTest, LaterOffersJoinTheQueuedOnesOfTheirLink) {
  for (uint32_t index = 0; index < kGatewayCount; ++index) add_gateway(40ms);
  scheduler_.run_for(10ms);
  NodeIndex first_owner = kGatewayCount * kGroupSize;
  for (MockGateway& gateway : gateways_) {
    gateway.send_offers({first_owner, first_owner + kGroupSize});
    first_owner += kGroupSize;
  }
  scheduler_.run_for(2s);
  ASSERT_EQ(count_receipts(), 2 * kGatewayCount * kGroupSize);
  size_t packet_count = 0;
  for (const MockGateway& gateway : gateways_) packet_count += gateway.get_packet_count();
  EXPECT_LT(packet_count, kGatewayCount * 5 / 2);
}

TEST_F(BackupServerTest, PausedGatewaysDoNotCloseTheWindow) {
  for (uint32_t index = 0; index < kGatewayCount; ++index) add_gateway(index % 4 == 0 ? 3s : 20ms);
  scheduler_.run_for(600ms);
  EXPECT_EQ(count_receipts(), kGatewayCount * 3 / 4 * kGroupSize);
  scheduler_.run_for(4s);
  EXPECT_EQ(count_receipts(), kGatewayCount * kGroupSize);
}

// A delay that all gateways share may be the queue of the launch host's link.
TEST_F(BackupServerTest, CommonDelayKeepsTheWindowSmall) {
  for (uint32_t index = 0; index < kGatewayCount; ++index) add_gateway(200ms);
  scheduler_.run_for(1100ms);
  EXPECT_LE(count_receipts() * kSliceSize, 5 * (size_t{5} << 19));
}

// Requests one contribution, and never acknowledges the reply.
class PausedReader : private LinkHandler {
 public:
  PausedReader(Scheduler& scheduler, SimulatedBackup& backup, NodeIndex owner) {
    Transport& transport = backup.add_transport(scheduler);
    transport.set_handler(this);
    transport.send_frame(transport.open_link({}, 0),
                         make_frame(wire::BackupRequestT{.owners = {owner}}));
  }

  bool has_reply() const { return has_reply_; }
  bool has_probe() const { return has_probe_; }

 private:
  void on_link_connected(LinkId /*link*/) override {}
  void on_link_closed(LinkId /*link*/, CloseReason /*reason*/,
                      const std::string& /*detail*/) override {}
  void on_frame(LinkId /*link*/, const Frame& frame) override {
    has_reply_ |= frame.type == kFrameType<wire::TransferChunk>;
    has_probe_ |= frame.type == kFrameType<wire::BackupProbe>;
  }

  bool has_reply_ = false;
  bool has_probe_ = false;
};

TEST_F(BackupServerTest, RepliesHaveAWindowThatPausedReadersLeave) {
  constexpr uint32_t kReaderCount = 512;
  constexpr uint32_t kRepliesPerWindow = (2 << 20) / kSliceSize;
  add_gateway(1ms);
  scheduler_.run_for(100ms);
  std::deque<PausedReader> readers;
  for (uint32_t index = 0; index < kReaderCount; ++index) {
    readers.emplace_back(scheduler_, backup_, index % kGroupSize);
  }
  scheduler_.run_for(400ms);
  EXPECT_EQ(std::ranges::count_if(readers, &PausedReader::has_reply), kRepliesPerWindow);
  scheduler_.run_for(2s);
  EXPECT_FALSE(readers.back().has_reply());
  EXPECT_TRUE(readers.back().has_probe());
  scheduler_.run_for(2s);
  EXPECT_TRUE(std::ranges::all_of(readers, &PausedReader::has_reply));
}

}  // namespace
}  // namespace banyan::test
