#include "fence_load.hpp"

#include <fcntl.h>
#include <sys/file.h>

#include <numeric>
#include <system_error>
#include <thread>

namespace promises {
namespace {

constexpr uint32_t kKeyCount = 4;
constexpr uint32_t kGetsPerFence = 6;
constexpr uint32_t kMaxLargeWriterCount = 64;
constexpr uint32_t kMaxSubsetBlockCount = 32;
constexpr uint32_t kTableReaderPeriod = 64;
constexpr const char* kWireupKey = "wireup";
constexpr auto kHoldPollInterval = std::chrono::milliseconds(10);

}  // namespace

FenceLoad::FenceLoad(Workload& workload)
    : options_(workload.options),
      job_(workload.job),
      recorder_(workload.recorder),
      random_{options_.seed, job_.rank, 'f'},
      survivors_{{0, job_.rank_count}},
      large_writer_stride_((job_.rank_count + kMaxLargeWriterCount - 1) / kMaxLargeWriterCount) {}

void FenceLoad::run_until_stop() {
  if (options_.wireup_value_size != 0) run_wireup();
  for (; command_ != Command::kStop; ++round_) {
    const uint32_t delay_ms = random_.draw_uniform(options_.fence_interval_ms);
    std::this_thread::sleep_for(std::chrono::milliseconds(delay_ms));
    if (round_ % 3 == 1) {
      run_subset_round();
    } else {
      run_full_round();
    }
  }
}

void FenceLoad::synchronize_survivors() {
  for (bool has_succeeded = false; !has_succeeded; ++round_) {
    has_succeeded = run_fence(survivors_, 0);
  }
}

void FenceLoad::run_wireup() {
  put_value(kWireupKey, make_wireup_value(job_.rank));
  std::this_thread::sleep_until(
      std::chrono::sys_seconds(std::chrono::seconds(options_.wireup_time_s)));
  while (exists(options_.directory / "hold-wireup")) std::this_thread::sleep_for(kHoldPollInterval);
  for (bool has_succeeded = false; !has_succeeded; ++round_) {
    put_values(false);
    has_succeeded = run_fence(survivors_, kWireup);
    if (!has_succeeded) continue;
    if (options_.wireup_read_count != 0) read_wireup_table();
    verify_values(survivors_, false);
  }
}

// Records only the failed gets and the last one, because the checker is too slow for millions.
void FenceLoad::read_wireup_table() {
  const auto path = options_.directory / "read-gate";
  const int gate = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (gate < 0 || flock(gate, LOCK_SH) != 0) {
    throw std::system_error(errno, std::generic_category(), path.string());
  }
  std::vector<banyan_rank_t> owners(job_.rank_count);
  std::iota(owners.begin(), owners.end(), 0);
  const uint32_t read_count = job_.rank % kTableReaderPeriod == 0
                                  ? job_.rank_count
                                  : std::min(options_.wireup_read_count, job_.rank_count);
  for (uint32_t index = 0; index < read_count; ++index) {
    std::swap(owners[index], owners[index + random_.draw_uniform(job_.rank_count - index)]);
    verify_wireup_value(owners[index], /*records_success=*/index + 1 == read_count);
  }
}

void FenceLoad::run_subset_round() {
  const RankSet participants = choose_subset();
  put_values(false);
  if (run_fence(participants, kSubset)) verify_values(participants, false);
}

void FenceLoad::run_full_round() {
  const bool is_large = command_ == Command::kLargeFence ||
                        (options_.large_period != 0 && (round_ + 1) % options_.large_period == 0);
  const std::string command_key = "command/" + std::to_string(round_);
  put_values(is_large);
  if (job_.rank == survivors_.front().first) {
    put_value(command_key, {static_cast<char>(choose_command())});
  }
  while (job_.rank == options_.late_rank &&
         exists(options_.directory / (is_large ? "hold-large" : "hold"))) {
    std::this_thread::sleep_for(kHoldPollInterval);
  }
  command_ = Command::kContinue;
  if (!run_fence(survivors_, select_flag(is_large, kLarge))) return;
  verify_values(survivors_, is_large);
  command_ = get_command(command_key);
}

bool FenceLoad::run_fence(const RankSet& participants, uint16_t flags) {
  // Each rank passes the same set in a different order.
  RankSet ranges = participants;
  std::ranges::rotate(ranges, ranges.begin() + random_.draw_uniform(ranges.size()));
  const banyan_rank_set_t set{ranges.data(), ranges.size()};
  const bool has_all_ranks = ranges.front().count == job_.rank_count;

  recorder_.append_record({.event = Event::kFenceEnter, .flags = flags, .sequence = round_},
                          BANYAN_OK, participants);
  banyan_rank_set_t lost_set{};
  const auto status = call_collective(participants, has_all_ranks ? nullptr : &set, lost_set);
  const RankSet lost_ranks = take_rank_set(lost_set);
  if (status == BANYAN_ERR_RANKS_LOST) recorder_.record_view();
  recorder_.record_result({.event = Event::kFenceReturn, .sequence = round_}, status, lost_ranks);
  if (status == BANYAN_OK) return true;

  if (lost_ranks.empty() || contains_rank(lost_ranks, job_.rank)) {
    throw std::runtime_error("lost_ranks of a failed fence is empty or contains the caller");
  }
  if ((flags & kSubset) != 0) return false;
  if (options_.has_collectives) {
    shrink_survivors();
  } else {
    survivors_ = subtract_ranks(survivors_, lost_ranks);
  }
  return false;
}

banyan_status_t FenceLoad::call_collective(const RankSet& participants,
                                           const banyan_rank_set_t* set,
                                           banyan_rank_set_t& lost_set) const {
  enum Call : uint8_t { kFence, kNonblockingFence, kBroadcast, kAllreduce, kCallCount };
  const uint32_t call = options_.has_collectives ? round_ % kCallCount : uint32_t{kFence};
  if (call == kFence) return banyan_fence(set, &lost_set);
  if (call == kNonblockingFence) {
    banyan_request_t request = 0;
    const auto status = banyan_ifence(set, &request);
    return status == BANYAN_OK ? banyan_wait_fence(request, BANYAN_NO_TIMEOUT, &lost_set) : status;
  }
  const banyan_rank_t root = participants.back().first;
  double sum = 0;
  for (const auto range : participants) {
    sum += range.count * (round_ + range.first + ((range.count - 1) / 2.0));
  }
  double value = round_ + job_.rank;
  const auto status =
      call == kBroadcast
          ? banyan_broadcast(set, root, &value, sizeof value, &lost_set)
          : banyan_allreduce(set, &value, &value, 1, BANYAN_DOUBLE, BANYAN_SUM, &lost_set);
  if (status == BANYAN_OK && value != (call == kBroadcast ? round_ + root : sum)) {
    throw std::runtime_error("a broadcast or allreduce returned a wrong value");
  }
  return status;
}

// The next fence records the result, so the checker compares it between ranks.
void FenceLoad::shrink_survivors() {
  const banyan_rank_set_t set{survivors_.data(), survivors_.size()};
  banyan_rank_set_t result{};
  const auto status = banyan_shrink(&set, &result);
  const RankSet dead_ranks = recorder_.record_view();
  const RankSet remaining_ranks = take_rank_set(result);
  if (status != BANYAN_OK ||
      !subtract_ranks(subtract_ranks(survivors_, remaining_ranks), dead_ranks).empty()) {
    throw std::runtime_error("banyan_shrink failed or removed a live rank");
  }
  survivors_ = remaining_ranks;
}

RankSet FenceLoad::choose_subset() const {
  Random shared_random{options_.seed, round_, 's'};
  const uint32_t subset_count = 2 + shared_random.draw_uniform(3);
  const uint32_t block_size =
      1 + (job_.rank_count / (2 + shared_random.draw_zipf(kMaxSubsetBlockCount - 1)));
  RankSet other_blocks;
  for (uint32_t block = 0; block * block_size < job_.rank_count; ++block) {
    if (block % subset_count != job_.rank / block_size % subset_count) {
      other_blocks.push_back({block * block_size, block_size});
    }
  }
  return subtract_ranks(survivors_, other_blocks);
}

FenceLoad::Command FenceLoad::choose_command() const {
  if (std::chrono::steady_clock::now() - start_time_ >= std::chrono::seconds(options_.duration_s) ||
      exists(options_.directory / "stop")) {
    return Command::kStop;
  }
  return remove(options_.directory / "large") ? Command::kLargeFence : Command::kContinue;
}

FenceLoad::Command FenceLoad::get_command(const std::string& key) {
  const banyan_rank_t owner = survivors_.front().first;
  const void* data = nullptr;
  size_t size = 0;
  const auto status = banyan_get(owner, key.c_str(), &data, &size);
  const bool is_valid = status == BANYAN_OK && size == sizeof(Command);
  recorder_.record_result({.event = Event::kGet,
                           .flags = select_flag(!is_valid, kCorrupt),
                           .peer = owner,
                           .sequence = round_,
                           .value = round_},
                          status);
  return is_valid ? *static_cast<const Command*>(data) : Command::kContinue;
}

void FenceLoad::put_value(const std::string& key, const std::string& value) {
  recorder_.record_result({.event = Event::kPut, .sequence = round_, .value = value.size()},
                          banyan_put(key.c_str(), value.data(), value.size()));
}

void FenceLoad::put_values(bool is_large) {
  if ((job_.rank + round_) % options_.put_period == 0) {
    put_value(make_key(round_, false), make_value(job_.rank, round_, false));
  }
  if (is_large && job_.rank % large_writer_stride_ == 0) {
    put_value(make_key(round_, true), make_value(job_.rank, round_, true));
  }
}

// Also reads older keys, which preceded failed fences or fences of other subsets.
void FenceLoad::verify_values(const RankSet& participants, bool is_large) {
  for (uint32_t index = 0; index < kGetsPerFence; ++index) {
    const banyan_rank_t owner =
        find_next_member(participants, index % 2 == 0 ? random_.draw_uniform(job_.rank_count)
                                                      : random_.draw_zipf(job_.rank_count));
    const uint32_t age = ((owner + round_) % options_.put_period) +
                         (random_.draw_zipf(kKeyCount) * options_.put_period);
    if (age <= round_) verify_value(owner, round_ - age, false);
    if (options_.wireup_value_size != 0) verify_wireup_value(owner, /*records_success=*/true);
    const banyan_rank_t writer = owner - (owner % large_writer_stride_);
    if (is_large && contains_rank(participants, writer)) verify_value(writer, round_, true);
  }
  if (options_.busy_reader_period == 0 || job_.rank % options_.busy_reader_period != 0) return;
  for (banyan_rank_t owner = 0; owner < job_.rank_count; ++owner) {
    if (!contains_rank(participants, owner)) continue;
    const uint32_t age = (owner + round_) % options_.put_period;
    if (age <= round_) verify_value(owner, round_ - age, false);
    if (is_large && owner % large_writer_stride_ == 0) verify_value(owner, round_, true);
  }
}

void FenceLoad::verify_value(banyan_rank_t owner, uint32_t round, bool is_large) {
  const std::string key = make_key(round, is_large);
  const void* data = nullptr;
  size_t size = 0;
  const auto status = banyan_get(owner, key.c_str(), &data, &size);
  Record record{.event = Event::kGet, .peer = owner, .sequence = round};
  if (status == BANYAN_OK) {
    const std::string_view value(static_cast<const char*>(data), size);
    record.value = read_header(value);
    record.flags = select_flag(make_key(record.value, is_large) != key ||
                                   make_value(owner, record.value, is_large) != value,
                               kCorrupt);
  }
  recorder_.record_result(record, status);
}

void FenceLoad::verify_wireup_value(banyan_rank_t owner, bool records_success) {
  const void* data = nullptr;
  size_t size = 0;
  const auto status = banyan_get(owner, kWireupKey, &data, &size);
  const bool is_corrupt =
      status == BANYAN_OK &&
      make_wireup_value(owner) != std::string_view(static_cast<const char*>(data), size);
  if (status == BANYAN_OK && !is_corrupt && !records_success) return;
  recorder_.record_result(
      {.event = Event::kGet, .flags = select_flag(is_corrupt, kCorrupt), .peer = owner}, status);
}

std::string FenceLoad::make_wireup_value(banyan_rank_t owner) const {
  std::string value = make_payload(owner, options_.wireup_value_size, {options_.seed, owner, 'w'});
  value.resize(options_.wireup_value_size);
  return value;
}

std::string FenceLoad::make_key(uint32_t round, bool is_large) const {
  return is_large ? "large" : "value/" + std::to_string(round / options_.put_period % kKeyCount);
}

std::string FenceLoad::make_value(banyan_rank_t owner, uint64_t round, bool is_large) const {
  Random random{options_.seed, owner, round, 'v'};
  const size_t size = is_large
                          ? size_t{options_.large_size} * large_writer_stride_ / job_.rank_count
                          : random.draw_zipf(options_.max_value_size);
  return make_payload(round, std::min(size, BANYAN_MAX_VALUE_SIZE - sizeof(round)), random);
}

}  // namespace promises
