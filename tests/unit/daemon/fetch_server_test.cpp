#include "daemon/session/fetch_server.hpp"

#include "unit/core/stream_fixture.hpp"

namespace banyan::test {
namespace {

// Ranks 0 and 1 have been woken through the mailbox of node 0, and neither has resumed.
class FetchServerTest : public StreamTest {
 protected:
  static constexpr uint32_t kRanksPerNode = 8;

  void SetUp() override {
    run_wireup(kRanksPerNode);
    job_.id = FenceCluster::kJobId;
    job_.local_ranks = IndexSet({0, kRanksPerNode});
    server_ = std::make_shared<FetchServer>(cluster_->get_scheduler(), cluster_->get_participant(0),
                                            job_);
    mapping_ = os::map_shared_file(server_->get_descriptor()->get(), sizeof(FetchMailbox));
    mailbox_ = static_cast<FetchMailbox*>(mapping_.get());
    const Rank owner = select_stale_owner();
    for (const Rank reader : {6, 7}) server_->fetch_rank(reader, owner, [](const RecordCopies&) {});
    for (const uint32_t local_rank : {0, 1}) write_request(local_rank, owner);
    for (int step = 0; step < 1000 && mailbox_->slots[1] != 0; ++step) cluster_->run_for(100us);
    ASSERT_EQ(mailbox_->unresumed_count, 2U);
  }

  Rank select_stale_owner() {
    while (!cluster_->get_reader(0).is_stale(next_owner_)) ++next_owner_;
    return std::exchange(next_owner_, next_owner_ + 3 * kRanksPerNode + 1);
  }

  void write_request(uint32_t local_rank, Rank owner) {
    mailbox_->slots[local_rank] = (owner + 1) | FetchMailbox::kGroupWaitBit;
  }

  Job job_;
  std::shared_ptr<FetchServer> server_;
  os::SharedMapping mapping_;
  FetchMailbox* mailbox_ = nullptr;
  Rank next_owner_ = 0;
};

TEST_F(FetchServerTest, RequestsWaitUntilTheWokenRanksHaveResumed) {
  const Rank owner = select_stale_owner();
  mailbox_->unresumed_count = 1;
  write_request(0, owner);
  cluster_->run_for(30ms);
  EXPECT_TRUE(cluster_->get_reader(0).is_stale(owner));
  EXPECT_GT(mailbox_->expected_count, 1U) << "the late rank could not use the mailbox";

  mailbox_->unresumed_count = 0;
  cluster_->run_for(15ms);
  EXPECT_FALSE(cluster_->get_reader(0).is_stale(owner));
  EXPECT_EQ(mailbox_->slots[0], 0U);
}

TEST_F(FetchServerTest, RankThatNeverResumesDelaysTheOthersOnce) {
  const Rank owner = select_stale_owner();
  mailbox_->unresumed_count = 1;
  write_request(0, owner);
  cluster_->run_for(100ms);
  EXPECT_FALSE(cluster_->get_reader(0).is_stale(owner));
  EXPECT_LE(mailbox_->unresumed_count, 1U) << "only rank 0 has been woken since";
}

TEST_F(FetchServerTest, FirstMissAfterAllHaveResumedNotifiesTheDaemon) {
  mailbox_->unresumed_count = 0;
  ASSERT_EQ(mailbox_->awaits_notification, 1U);
  const uint32_t expected_count = mailbox_->expected_count;
  mailbox_->request_fetch(1, select_stale_owner());
  EXPECT_EQ(mailbox_->awaits_notification, 0U);
  EXPECT_EQ(mailbox_->expected_count, expected_count - 1);
}

}  // namespace
}  // namespace banyan::test
