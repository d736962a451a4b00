// A sender whose window is full, and destinations that do not read.
#include <gtest/gtest.h>

#include "support/messaging_cluster.hpp"

namespace banyan::test {
namespace {

using namespace std::chrono_literals;

constexpr JobId kJobId = MessagingCluster::kJobId;
constexpr uint32_t kMessageSize = 16 << 20;

// Takes the place of a SimulatedMessageRank, and never reads by itself.
struct ManualRank : MessageListener {
  void on_fragment(const FragmentHeader& /*header*/, ByteSpan data) override {
    pushed_cost += get_fragment_cost(data.size());
  }
  void on_source_ended(Rank /*source*/) override {}
  void on_await_changed(Rank destination, bool value) override { is_awaiting[destination] = value; }
  void on_send_outcome(const SendOutcome& outcome) override {
    pending_costs[outcome.destination] -= outcome.released_cost;
  }

  uint32_t pushed_cost = 0;
  std::map<Rank, bool> is_awaiting;
  std::map<Rank, uint32_t> pending_costs;
};

class MessageOverdraft : public testing::Test {
 protected:
  static constexpr Rank kSender = 0;
  static constexpr Rank kReceiver = 64;

  // Two sleeping ranks hold the sender's window, and all eager credit between the nodes.
  void SetUp() override {
    for (const Rank rank : {kSender, kReceiver, 65U, 66U}) {
      cluster_.get_rank(rank).set_sleeping(true);
    }
    for (const Rank rank : {65, 66}) get_receiver_node().attach_rank(kJobId, rank, sleeping_rank_);
    window_ = get_sender_node().attach_rank(kJobId, kSender, sender_);
    get_receiver_node().attach_rank(kJobId, kReceiver, receiver_);
    for (int index = 0; index < 100; ++index) {
      for (const Rank rank : {65, 66}) {
        if (sender_.pending_costs[rank] < window_.destination_cost) {
          send_fragment(rank, window_.fragment_size);
        }
      }
      cluster_.run_for(10ms);
    }
    ASSERT_GE(sender_.pending_costs[65] + sender_.pending_costs[66], window_.total_cost);
  }

  Messenger& get_sender_node() { return cluster_.get_messenger(0); }
  Messenger& get_receiver_node() { return cluster_.get_messenger(1); }

  void send_fragment(Rank destination, uint32_t size) {
    const FragmentHeader header{destination, 0, kMessageSize, offsets_[destination]};
    offsets_[destination] += size;
    sender_.pending_costs[destination] += get_fragment_cost(size);
    ASSERT_TRUE(
        get_sender_node().send_fragment(kJobId, kSender, header, std::vector<uint8_t>(size)));
  }

  // Returns the count of fragments that the receiver has allowed within 1 s.
  int send_overdrafts() {
    int count = 0;
    for (int index = 0; index < 100; ++index) {
      cluster_.run_for(10ms);
      if (!sender_.is_awaiting[kReceiver] || sender_.pending_costs[kReceiver] > 0) continue;
      send_fragment(kReceiver, window_.get_overdraft_size());
      ++count;
    }
    return count;
  }

  void report_all_consumed() {
    get_receiver_node().report_consumed(kJobId, kReceiver, std::exchange(receiver_.pushed_cost, 0));
  }

  ManualRank sender_;
  ManualRank receiver_;
  ManualRank sleeping_rank_;
  MessagingCluster cluster_{{.node_count = 2}, 64};
  SendWindow window_;
  std::map<Rank, uint32_t> offsets_;
};

TEST_F(MessageOverdraft, FragmentAfterAWithdrawnReceiveIsDelivered) {
  get_receiver_node().set_delivery_paused(kJobId, kReceiver, true);
  for (int index = 0; index < 100; ++index) cluster_.get_rank(1).queue_send(kReceiver, 4000);
  get_receiver_node().set_source_awaited(kJobId, kReceiver, kSender, true);
  cluster_.run_for(1s);
  ASSERT_TRUE(sender_.is_awaiting[kReceiver]);
  get_receiver_node().set_source_awaited(kJobId, kReceiver, kSender, false);
  cluster_.run_for(1s);
  send_fragment(kReceiver, window_.get_overdraft_size());
  cluster_.run_for(1s);
  EXPECT_EQ(sender_.pending_costs[kReceiver], 0);
}

TEST_F(MessageOverdraft, StoppedReceiverHoldsNoFragmentAndGetsOneWindow) {
  get_receiver_node().set_source_awaited(kJobId, kReceiver, kSender, true);
  for (int round = 0; round < 2; ++round) {
    EXPECT_GT(send_overdrafts(), 0);
    EXPECT_EQ(sender_.pending_costs[kReceiver], 0);
    EXPECT_LT(receiver_.pushed_cost, 3 * window_.fragment_size);
    report_all_consumed();
  }
}

TEST_F(MessageOverdraft, OfferIsAdmittedWithoutAReceive) {
  ASSERT_TRUE(get_sender_node().offer_message(kJobId, kSender, kReceiver));
  EXPECT_GT(send_overdrafts(), 0);
  EXPECT_EQ(sender_.pending_costs[kReceiver], 0);
  EXPECT_LT(receiver_.pushed_cost, 3 * window_.fragment_size);
}

TEST_F(MessageOverdraft, PausedReceiverAdmitsOneFragmentPerPoll) {
  get_receiver_node().set_delivery_paused(kJobId, kReceiver, true);
  ASSERT_TRUE(get_sender_node().offer_message(kJobId, kSender, kReceiver));
  EXPECT_EQ(send_overdrafts(), 0);
  get_receiver_node().request_message(kJobId, kReceiver, kSender);
  get_receiver_node().withdraw_request(kJobId, kReceiver, kSender);
  const int count = send_overdrafts();
  EXPECT_GE(count, 1);
  EXPECT_LE(count, 2);  // the request lasts until the end of its fragment
  EXPECT_EQ(sender_.pending_costs[kReceiver], 0);
}

}  // namespace
}  // namespace banyan::test
