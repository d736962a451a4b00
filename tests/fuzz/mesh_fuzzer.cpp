// Mesh, control tree, job, fence and messaging frames, during two rounds of puts, fences and sends.
#include "fuzz/job_cluster.hpp"

namespace banyan::test {
namespace {

struct CopyingListener : MessageListener {
  void on_fragment(const FragmentHeader& /*header*/, ByteSpan data) override {
    last_fragment = Bytes::copy_from(data);
  }
  void on_source_ended(Rank /*source*/) override {}
  void on_send_outcome(const SendOutcome& /*outcome*/) override {}

  Bytes last_fragment;
};

}  // namespace

void run_fuzz_case(FuzzInput& input) {
  constexpr JobId kJobId = JobCluster::kJobId;
  constexpr uint32_t kRankCount = JobCluster::kRankCount;
  // Too large for a vote, so its fence needs a transfer.
  const std::vector<uint8_t> large_value(70000);
  const ByteSpan small_value = ByteSpan(large_value).first(8);
  const bool is_intact = input.remaining_bytes() == 0;
  uint32_t success_count = 0;
  CopyingListener listener;
  JobCluster cluster(input);
  for (const bool is_first_round : {true, false}) {
    for (Rank rank = 0; rank < kRankCount; ++rank) {
      Node& node = cluster.get_node(rank);
      const Job* job = node.job_table.find_job(kJobId);
      if (job == nullptr || !job->local_ranks.contains(rank) ||
          job->map.get_rank_count() != kRankCount) {
        continue;
      }
      if (is_first_round) node.messenger.attach_rank(kJobId, rank, listener);
      node.store.put_value(kJobId, rank, "key",
                           !is_first_round && rank == 0 ? large_value : small_value);
      node.fence.enter_fence(
          kJobId, rank, IndexSet({0, kRankCount}),
          [&](Status status, const IndexSet&) { success_count += status == Status::kOk ? 1 : 0; });
      const Rank peer = (rank + 2) % kRankCount;
      std::ignore = node.messenger.send_fragment(kJobId, rank, {peer, 0, 8, 0}, small_value);
      node.messenger.request_message(kJobId, rank, peer);
    }
    cluster.deliver_frames();
  }
  check_invariant(!is_intact || success_count == 2 * kRankCount,
                  "a fence failed without corruption");
}

}  // namespace banyan::test
