#include "recorder.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <chrono>
#include <cstdlib>
#include <string>
#include <system_error>
#include <thread>

namespace promises {
namespace {

constexpr int kUnexpectedStatusExitCode = 70;
constexpr auto kDisconnectedInterval = std::chrono::milliseconds(100);
constexpr int kDisconnectedRecordCount = 600;

std::string get_variable(const std::string& name) {
  const char* value = std::getenv(name.c_str());
  if (value == nullptr) throw std::runtime_error(name + " is not set; use `banyan run`");
  return value;
}

}  // namespace

uint64_t get_wall_time_us() {
  return std::chrono::system_clock::now().time_since_epoch() / std::chrono::microseconds(1);
}

Recorder::Recorder(const std::filesystem::path& directory) {
  const auto path = directory / (get_variable("BANYAN_JOB_ID") + "." + get_variable("BANYAN_RANK") +
                                 "." + std::to_string(getpid()) + ".records");
  std::filesystem::create_directories(directory);
  descriptor_ = open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_APPEND | O_CLOEXEC, 0644);
  if (descriptor_ < 0 || flock(descriptor_, LOCK_EX) != 0) {
    throw std::system_error(errno, std::generic_category(), path.string());
  }
}

void Recorder::append_record(Record record, banyan_status_t status, const RankSet& ranges) const {
  record.status = static_cast<uint8_t>(status);
  record.range_count = static_cast<uint32_t>(ranges.size());
  record.time_us = get_wall_time_us();
  std::string bytes(reinterpret_cast<const char*>(&record), sizeof(record));
  for (const auto& range : ranges) {
    bytes.append(reinterpret_cast<const char*>(&range), sizeof(range));
  }
  if (write(descriptor_, bytes.data(), bytes.size()) != std::ssize(bytes)) {
    throw std::system_error(errno, std::generic_category(), "cannot append a record");
  }
}

void Recorder::record_result(Record record, banyan_status_t status, const RankSet& ranges) const {
  append_record(record, status, ranges);
  if (status == BANYAN_ERR_DISCONNECTED) {
    // banyan must kill the ranks of a dead node; an early exit would conceal a failure to do so.
    for (int index = 0; index < kDisconnectedRecordCount; ++index) {
      std::this_thread::sleep_for(kDisconnectedInterval);
      append_record({.event = Event::kDisconnected}, status);
    }
  }
  if (status >= BANYAN_ERR_DISCONNECTED) _exit(kUnexpectedStatusExitCode);
}

RankSet Recorder::record_view(uint16_t flags) {
  const std::scoped_lock lock(view_mutex_);
  banyan_rank_set_t set{};
  uint64_t epoch = 0;
  const auto status = banyan_get_dead_ranks(&set, &epoch);
  RankSet dead_ranks = take_rank_set(set);
  append_record({.event = Event::kView, .flags = flags, .value = epoch}, status, dead_ranks);
  return dead_ranks;
}

}  // namespace promises
