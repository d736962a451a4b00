// Rounds of put, fence and get. Every third round splits the survivors into disjoint subsets.
//
// The survivors are all ranks minus those that failed full fences have named, so they agree only if
// banyan keeps its promise. The lowest survivor polls the control files and puts a command, which
// takes effect if that round's fence succeeds.
#pragma once

#include <chrono>
#include <string>

#include "workload.hpp"

namespace promises {

class FenceLoad {
 public:
  explicit FenceLoad(Workload& workload);

  void run_until_stop();
  // Returns after a successful fence of all survivors.
  void synchronize_survivors();

 private:
  enum class Command : uint8_t { kContinue, kLargeFence, kStop };

  void run_wireup();
  void read_wireup_table();
  void run_subset_round();
  void run_full_round();
  bool run_fence(const RankSet& participants, uint16_t flags);
  // Throws if a successful call has a wrong result.
  banyan_status_t call_collective(const RankSet& participants, const banyan_rank_set_t* set,
                                  banyan_rank_set_t& lost_set) const;
  void shrink_survivors();
  [[nodiscard]] RankSet choose_subset() const;
  [[nodiscard]] Command choose_command() const;
  Command get_command(const std::string& key);
  void put_value(const std::string& key, const std::string& value);
  void put_values(bool is_large);
  void verify_values(const RankSet& participants, bool is_large);
  void verify_value(banyan_rank_t owner, uint32_t round, bool is_large);
  void verify_wireup_value(banyan_rank_t owner, bool records_success);
  [[nodiscard]] std::string make_wireup_value(banyan_rank_t owner) const;
  [[nodiscard]] std::string make_key(uint32_t round, bool is_large) const;
  [[nodiscard]] std::string make_value(banyan_rank_t owner, uint64_t round, bool is_large) const;

  const Options& options_;
  const banyan_job_info_t& job_;
  Recorder& recorder_;
  Random random_;
  RankSet survivors_;
  uint32_t large_writer_stride_;
  uint32_t round_ = 0;
  Command command_ = Command::kContinue;
  std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
};

}  // namespace promises
