// A job that puts, fences and reads like ranks do, with streamed values.
#pragma once

#include <gmock/gmock.h>

#include "unit/core/fence_cluster.hpp"

namespace banyan::test {

using namespace std::chrono_literals;

class StreamTest : public testing::Test {
 protected:
  static constexpr uint32_t kNodeCount = 64;
  // Too large for the transfer to push it to every node.
  static constexpr size_t kNodeBytes = 70'000;

  void start_cluster(uint32_t ranks_per_node, uint64_t store_limit_bytes = 0,
                     uint32_t node_count = kNodeCount) {
    cluster_ = std::make_unique<FenceCluster>(
        FenceCluster::Options{
            .node_count = node_count, .radix = 8, .nodes_per_machine = nodes_per_machine_},
        ranks_per_node, store_limit_bytes, fence_data_, failure_policy_, backup_limit_bytes_,
        overflow_bytes_, lone_node_);
    all_ranks_ = cluster_->get_all_ranks();
  }

  void select_auto_mode(wire::FailurePolicy failure_policy) {
    fence_data_ = wire::FenceData::Auto;
    failure_policy_ = failure_policy;
  }

  void put_value(Rank rank, size_t size, const std::string& key = "key") {
    const std::string& value = values_[{rank, key}] = make_value(++put_count_, size);
    ASSERT_EQ(cluster_->put_value(rank, key, value), Status::kOk);
  }

  void run_fence(const IndexSet& ranks, Duration timeout = 500ms) {
    uint32_t success_count = 0;
    for (const Rank rank : ranks.to_vector()) {
      cluster_->enter_fence(rank, ranks, [&](Status status, const IndexSet&) {
        success_count += status == Status::kOk ? 1 : 0;
      });
    }
    for (int step = 0; step < timeout / 1ms && success_count < ranks.size(); ++step) {
      cluster_->run_for(1ms);
    }
    ASSERT_EQ(success_count, ranks.size());
  }

  void run_wireup(uint32_t ranks_per_node, uint64_t store_limit_bytes = 0,
                  uint32_t node_count = kNodeCount) {
    start_cluster(ranks_per_node, store_limit_bytes, node_count);
    for (const Rank rank : all_ranks_.to_vector()) put_value(rank, kNodeBytes / ranks_per_node);
    run_fence(all_ranks_);
  }

  // Like banyan_get. Checks the value and counts the read.
  void start_read(
      Rank reader, Rank owner, const std::string& key = "key",
      const std::function<void()>& on_success = [] {}) {
    const auto complete_read = [=, this](const RecordCopies& copies) {
      ++read_counts_[Status::kOk];
      bypass_count_ += copies.empty() ? 0 : 1;
      const auto expected = values_.find({owner, key});
      const auto value = cluster_->get_value(reader, owner, key, copies);
      EXPECT_TRUE(expected == values_.end() ? !value : value == expected->second)
          << "reader " << reader << ", owner " << owner << ", key " << key;
      cluster_->get_scheduler().schedule_task({}, on_success);
    };
    if (cluster_->get_reader(reader).is_stale(owner)) {
      ++miss_count_;
      cluster_->get_participant(reader).fetch_rank(FenceCluster::kJobId, reader, owner,
                                                   complete_read);
    } else {
      complete_read({});
    }
  }

  void start_dependent_reads(Rank reader, uint32_t count, const std::function<Rank()>& draw_owner) {
    if (count == 0) return;
    start_read(reader, draw_owner(), "key",
               [=, this] { start_dependent_reads(reader, count - 1, draw_owner); });
  }

  uint32_t collect_success_count(Duration duration = 300ms) {
    cluster_->run_for(duration);
    return std::exchange(read_counts_[Status::kOk], 0);
  }

  void expect_reads(const IndexSet& readers, const IndexSet& owners,
                    const std::string& key = "key") {
    for (const Rank reader : readers.to_vector()) {
      for (const Rank owner : owners.to_vector()) start_read(reader, owner, key);
    }
    EXPECT_EQ(collect_success_count(150ms), readers.size() * owners.size());
  }

  // Reads every rank in ascending order, one at a time.
  uint32_t count_sequential_misses(Rank reader) {
    uint32_t miss_count = 0;
    for (const Rank owner : all_ranks_.to_vector()) {
      start_read(reader, owner);
      if (read_counts_[Status::kOk] == owner) ++miss_count;
      for (int step = 0; step < 200 && read_counts_[Status::kOk] == owner; ++step) {
        cluster_->run_for(1ms);
      }
      EXPECT_EQ(read_counts_[Status::kOk], owner + 1);
    }
    return miss_count;
  }

  NodeIndex find_gateway(NodeIndex node, uint32_t ranks_per_node = 1) {
    const Mesh& mesh = cluster_->get_mesh(node);
    return StreamLayout(mesh.get_node_table(), mesh.get_all_nodes(), ranks_per_node, node)
        .routes.find_gateway(node);
  }

  IndexSet select_up_to_date_readers(Rank owner) {
    IndexSet readers;
    for (const Rank reader : all_ranks_.to_vector()) {
      if (!cluster_->get_reader(reader).is_stale(owner)) readers.insert(reader);
    }
    return readers;
  }

  // Needs one rank per node.
  void kill_nodes(const IndexSet& nodes) {
    for (const NodeIndex node : nodes.to_vector()) cluster_->silence_node(node);
    cluster_->declare_dead(nodes);
    all_ranks_ = all_ranks_ - nodes;
  }

  std::vector<uint64_t> take_sent_bytes(uint32_t node_count = kNodeCount) {
    std::vector<uint64_t> byte_counts;
    for (NodeIndex node = 0; node < node_count; ++node) {
      const uint64_t total = cluster_->get_sent_traffic(node).byte_count;
      byte_counts.push_back(total - std::exchange(counted_bytes_[node], total));
    }
    return byte_counts;
  }

  std::unique_ptr<FenceCluster> cluster_;
  uint32_t nodes_per_machine_ = 1;
  wire::FenceData fence_data_ = wire::FenceData::Stream;
  wire::FailurePolicy failure_policy_ = wire::FailurePolicy::Auto;
  std::optional<size_t> backup_limit_bytes_ = FenceCluster::kBackupLimitBytes;
  size_t overflow_bytes_ = 0;
  std::optional<NodeIndex> lone_node_;
  IndexSet all_ranks_;
  uint32_t put_count_ = 0;
  uint32_t miss_count_ = 0;
  uint32_t bypass_count_ = 0;
  std::map<std::pair<Rank, std::string>, std::string> values_;
  std::map<Status, uint32_t> read_counts_;
  std::map<NodeIndex, uint64_t> counted_bytes_;
};

}  // namespace banyan::test
