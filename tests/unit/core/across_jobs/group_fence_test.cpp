// Checks the fence promise for groups of several jobs, on random schedules with faults.
#include <gtest/gtest.h>

#include <random>

#include "rank_abi/store_reader.hpp"
#include "tree_cluster.hpp"

namespace banyan {
namespace {

using namespace std::chrono_literals;
using Process = std::pair<JobId, Rank>;

constexpr uint32_t kNodeCount = 24;
constexpr uint32_t kFenceCount = 3;

std::vector<Process> list_processes(const GroupMembers& members) {
  std::vector<Process> processes;
  for (const auto& [job_id, ranks] : members) {
    for (const Rank rank : ranks.to_vector()) processes.emplace_back(job_id, rank);
  }
  return processes;
}

// A few values are so large that the others need several frames.
std::string make_value(Process owner, size_t fence_index) {
  const size_t padding_size = fence_index == 1 && owner.second % 8 == 1 ? 100 << 10 : 0;
  return std::to_string(owner.first) + '.' + std::to_string(owner.second) + '.' +
         std::to_string(fence_index) + std::string(padding_size, 'x');
}

// Each member passes kFenceCount fences in turn, and checks each success when it sees it.
class GroupFenceTest : public testing::TestWithParam<uint64_t> {
 protected:
  struct Outcome {
    Status status;
    TimePoint time;
  };

  // Jobs 1 and 2 share nodes, and nodes 20 to 23 only relay. Odd seeds omit some ranks.
  GroupFenceTest() {
    cluster.start_job(1, {0, 12, 2});
    cluster.start_job(2, {9, 10, 1});
    cluster.start_job(3, {19, 1, 2});
    if (GetParam() % 2 == 1) members[1] = IndexSet::from_ranges({{1, 4}, {17, 22}});
  }

  TimePoint get_time() { return cluster.get_scheduler().get_time(); }
  Duration draw_delay(Duration limit) { return Duration(random() % limit.count()); }
  Node& get_node(Process process) {
    return cluster.get_node(cluster.find_node(process.first, process.second));
  }
  Process draw_member() {
    const std::vector<Process> processes = list_processes(members);
    return processes[random() % processes.size()];
  }

  void schedule_entry(Process process) {
    get_node(process).mesh.get_scheduler().schedule_task(draw_delay(20ms), [this, process] {
      if (!end_times.contains(process)) enter_fence(process);
    });
  }

  void enter_fence(Process process) {
    const auto [job_id, rank] = process;
    const auto index = static_cast<uint32_t>(entry_times[process].size());
    entry_times[process].push_back(get_time());
    const Bytes value = Bytes::move_from(make_value(process, index));
    const std::string key = std::to_string(index);
    get_node(process).store.put_value(job_id, rank, key, value.get_span());
    get_node(process).group_fences.enter_fence(
        job_id, rank, members, /*tag=*/0, {{job_id, rank, key, index, value}},
        [this, process, index](Status status, const GroupMembers&) {
          outcomes[process].push_back({status, get_time()});
          if (status == Status::kOk) check_success(process, index);
          if (index + 1 < kFenceCount) schedule_entry(process);
        });
  }

  std::string read_value(Process reader, Process owner, const std::string& key) {
    Node& node = get_node(reader);
    if (reader.first == owner.first) {
      const StoreReader store(node.store.get_segment(owner.first)->get_memory().data(),
                              reader.second);
      const StoredValue value = store.find_value(owner.second, key);
      return std::string(as_string_view({value.data, value.size}));
    }
    const RemoteJob* job = node.remote_jobs.find_job(reader.first, owner.first);
    return std::string(as_string_view(job->find_value(owner.second, key).get_span()));
  }

  void check_success(Process reader, uint32_t index) {
    TimePoint last_entry_time;
    for (const Process& member : list_processes(members)) {
      ASSERT_GT(entry_times[member].size(), index) << "a member has not entered";
      last_entry_time = std::max(last_entry_time, entry_times[member][index]);
      EXPECT_EQ(read_value(reader, member, std::to_string(index)), make_value(member, index));
    }
    for (const auto& [process, time] : end_times) {
      if (!members[process.first].contains(process.second)) continue;
      EXPECT_GE(time, last_entry_time) << "a member had ended before the last entry";
    }
  }

  // Returns the number of successful fences, which is equal for all survivors.
  size_t run_fences(const std::function<void()>& inject_fault) {
    for (const Process& process : list_processes(members)) schedule_entry(process);
    cluster.run_for(draw_delay(250ms));
    const TimePoint fault_time = get_time();
    inject_fault();
    cluster.run_for(30s);
    std::set<std::vector<Status>> histories;
    for (const Process& process : list_processes(members)) {
      if (end_times.contains(process)) continue;
      std::vector<Status> history;
      for (const Outcome& outcome : outcomes[process]) {
        EXPECT_LT(outcome.time, fault_time + 10s);
        history.push_back(outcome.status);
      }
      EXPECT_EQ(history.size(), kFenceCount) << "a member still waits";
      histories.insert(history);
    }
    EXPECT_EQ(histories.size(), 1) << "the survivors disagree";
    return std::ranges::count(*histories.begin(), Status::kOk);
  }

  void kill_rank(Process process) {
    end_times[process] = get_time();
    cluster.kill_rank_unnoticed(process.first, process.second);
  }

  void lose_node(NodeIndex node) {
    cluster.silence_node(node);
    for (const Process& process : list_processes(members)) {
      if (get_node(process).mesh.get_self() == node) end_times[process] = get_time();
    }
    cluster.run_for(4600ms);
    cluster.declare_dead(IndexSet::from_indexes({node}));
  }

  test::TreeCluster cluster{kNodeCount, GetParam()};
  std::mt19937_64 random{GetParam()};
  GroupMembers members{{1, IndexSet({0, 24})}, {2, IndexSet({0, 10})}, {3, IndexSet({0, 2})}};
  std::map<Process, std::vector<TimePoint>> entry_times;
  std::map<Process, std::vector<Outcome>> outcomes;
  std::map<Process, TimePoint> end_times;
};

TEST_P(GroupFenceTest, SucceedsUnderPausesAndNewRoots) {
  const auto inject_faults = [this] {
    cluster.pause_node(random() % kNodeCount, draw_delay(3s));
    cluster.fail_over_root();
    cluster.run_for(draw_delay(100ms));
    cluster.fail_over_root();
  };
  EXPECT_EQ(run_fences(inject_faults), kFenceCount);
}

TEST_P(GroupFenceTest, SucceedsIfOnlyOtherRanksAndNodesAreLost) {
  members[1] = members[1] - IndexSet({10, 12});
  members[2].erase(1);
  const auto inject_faults = [this] {
    kill_rank({2, 1});
    lose_node(GetParam() % 4 < 2 ? 5 : 21);
  };
  EXPECT_EQ(run_fences(inject_faults), kFenceCount);
}

TEST_P(GroupFenceTest, SurvivorsAgreeAfterADeath) {
  run_fences([this] { kill_rank(draw_member()); });
}

TEST_P(GroupFenceTest, DeathAfterItsOwnJobsFenceAndBeforeTheLastEntryFails) {
  const Process last_member{3, 1};
  for (const Process& process : list_processes(members)) {
    if (process != last_member) enter_fence(process);
  }
  cluster.run_for(1s);
  kill_rank({2, GetParam() % 10});
  cluster.run_for(1ms);
  enter_fence(last_member);
  cluster.run_for(10s);
  for (const Process& process : list_processes(members)) {
    EXPECT_EQ(outcomes[process].at(0).status, Status::kRanksLost);
  }
}

TEST_P(GroupFenceTest, SurvivorsAgreeAfterAnExit) {
  run_fences([this] {
    const Process process = draw_member();
    end_times[process] = get_time();
    cluster.end_rank(process.first, process.second);
  });
}

TEST_P(GroupFenceTest, SurvivorsAgreeAfterTheEndOfAJobAndANewRoot) {
  run_fences([this] {
    for (const Rank rank : {0, 1}) {
      end_times[{3, rank}] = get_time();
      cluster.end_rank(3, rank, {.signal_number = 9});
    }
    cluster.run_for(draw_delay(30ms));
    cluster.fail_over_root();
  });
  // Job 2 had watched job 3 if it has passed a fence with it.
  if (outcomes[{2, 0}].front().status != Status::kOk) return;
  EXPECT_EQ(get_node({2, 0}).remote_jobs.find_job(2, 3)->dead_ranks, IndexSet({0, 2}));
  EXPECT_EQ(read_value({2, 0}, {3, 1}, "0"), make_value({3, 1}, 0));
}

TEST_P(GroupFenceTest, SurvivorsAgreeAfterTheLossOfANodeAndOfTheRoot) {
  run_fences([this] {
    if (GetParam() % 4 < 2) cluster.fail_over_root();
    lose_node(get_node(draw_member()).mesh.get_self());
    cluster.run_for(draw_delay(20ms));
    if (GetParam() % 4 == 2) cluster.fail_over_root();
  });
}

TEST_P(GroupFenceTest, NothingRemainsOfFinishedJobs) {
  run_fences([this] { kill_rank(draw_member()); });
  for (const Process& process :
       list_processes({{1, IndexSet({0, 24})}, {2, IndexSet({0, 10})}, {3, IndexSet({0, 2})}})) {
    cluster.end_rank(process.first, process.second);
  }
  cluster.run_for(30s);
  EXPECT_TRUE(cluster.get_root().job_table.get_jobs().empty());
  for (const auto& [key, record] : cluster.get_root().control_tree.records.get_records()) {
    EXPECT_FALSE(key.starts_with("watch/"));
  }
  for (NodeIndex node = 0; node < kNodeCount; ++node) {
    EXPECT_EQ(cluster.get_node(node).group_fences.get_record_count(), 0);
    EXPECT_EQ(cluster.get_node(node).remote_jobs.get_record_count(), 0);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, GroupFenceTest, testing::Range<uint64_t>(0, 24));

TEST(GroupFenceLimitTest, ValuesOfOtherJobsCountTowardsTheStoreLimit) {
  test::TreeCluster cluster(2, /*seed=*/0);
  cluster.start_job(1, {0, 1, 1}, /*store_limit_bytes=*/64 << 10);
  cluster.start_job(2, {1, 1, 1});
  const GroupMembers members{{1, IndexSet({0, 1})}, {2, IndexSet({0, 1})}};
  std::map<JobId, Status> statuses;
  for (const JobId job_id : {1, 2}) {
    const Bytes value = Bytes::move_from(std::string(100 << 10, 'x'));
    cluster.get_node(job_id - 1)
        .group_fences.enter_fence(
            job_id, 0, members, /*tag=*/0, {{job_id, 0, "key", 0, value}},
            [&, job_id](Status status, const GroupMembers&) { statuses[job_id] = status; });
  }
  cluster.run_for(1s);
  cluster.end_rank(1, 0);
  cluster.run_for(1s);
  EXPECT_EQ(statuses,
            (std::map<JobId, Status>{{1, Status::kLimitExceeded}, {2, Status::kRanksLost}}));
}

TEST(GroupFenceLimitTest, EvictableValuesStayUntilTheirSpaceIsNeeded) {
  test::TreeCluster cluster(2, /*seed=*/0);
  cluster.start_job(1, {0, 1, 1}, /*store_limit_bytes=*/64 << 10);
  RemoteJobs& remote_jobs = cluster.get_node(0).remote_jobs;
  const Bytes value = Bytes::move_from(std::string(20 << 10, 'x'));
  for (const JobId job_id : {2, 3, 4, 5}) {
    cluster.start_job(job_id, {1, 1, 1});
    const GroupMembers members{{1, IndexSet({0, 1})}, {job_id, IndexSet({0, 1})}};
    std::optional<Status> result;
    cluster.get_node(0).group_fences.enter_fence(
        1, 0, members, /*tag=*/0, {}, [&](Status status, const GroupMembers&) { result = status; });
    cluster.get_node(1).group_fences.enter_fence(job_id, 0, members, /*tag=*/0,
                                                 {{job_id, 0, "key", 0, value}},
                                                 [](Status, const GroupMembers&) {});
    cluster.run_for(1s);
    ASSERT_EQ(result, Status::kOk);
    if (job_id != 2) remote_jobs.set_retention(1, job_id, ValueRetention::kEvictable);
    cluster.end_rank(job_id, 0);
    cluster.run_for(1s);
  }
  for (const JobId job_id : {2, 3, 4, 5}) {
    EXPECT_EQ(remote_jobs.find_job(1, job_id) == nullptr, job_id == 3) << job_id;
  }
}

TEST(GroupFenceLimitTest, FailedFenceLeavesNoEntryIfAnotherMemberNeverCalls) {
  test::TreeCluster cluster(3, /*seed=*/0);
  cluster.start_job(1, {0, 2, 1});
  cluster.start_job(2, {2, 1, 1});
  const GroupMembers members{{1, IndexSet({0, 2})}, {2, IndexSet({0, 1})}};
  std::vector<Status> statuses;
  for (int index = 0; index < 3; ++index) {
    cluster.get_node(0).group_fences.enter_fence(
        1, 0, members, /*tag=*/0, {},
        [&](Status status, const GroupMembers&) { statuses.push_back(status); });
  }
  cluster.run_for(1s);
  cluster.end_rank(2, 0);
  cluster.run_for(1s);
  EXPECT_EQ(statuses, std::vector(3, Status::kRanksLost));
  EXPECT_TRUE(cluster.get_node(0).fence.get_entered_ranks(1).empty());
}

TEST(GroupFenceLimitTest, RepeatedValueCountsOnce) {
  test::TreeCluster cluster(2, /*seed=*/0);
  cluster.start_job(1, {0, 1, 1}, /*store_limit_bytes=*/64 << 10);
  cluster.start_job(2, {1, 1, 1});
  const GroupMembers members{{1, IndexSet({0, 1})}, {2, IndexSet({0, 1})}};
  const Bytes value = Bytes::move_from(std::string(40 << 10, 'x'));
  std::vector<Status> statuses;  // of job 1
  for (const char* key : {"first", "first", "second"}) {
    cluster.get_node(0).group_fences.enter_fence(
        1, 0, members, /*tag=*/0, {},
        [&](Status status, const GroupMembers&) { statuses.push_back(status); });
    cluster.get_node(1).group_fences.enter_fence(2, 0, members, /*tag=*/0, {{2, 0, key, 0, value}},
                                                 [](Status, const GroupMembers&) {});
    cluster.run_for(1s);
  }
  EXPECT_EQ(statuses, (std::vector{Status::kOk, Status::kOk, Status::kLimitExceeded}));
}

}  // namespace
}  // namespace banyan
