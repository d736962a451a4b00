#include "scenario.hpp"

#include <unistd.h>

#include <cstdio>
#include <fstream>
#include <map>
#include <sstream>

#include "value_generator.hpp"

namespace {

constexpr int kFailedCheckStatus = 99;

auto& get_scenarios() {
  static std::map<std::string, void (*)()> scenarios;
  return scenarios;
}

}  // namespace

bool add_scenario(const char* name, void (*run)()) {
  return get_scenarios().emplace(name, run).second;
}

void fail_check(const char* file, int line, const std::string& description) {
  std::fprintf(stderr, "rank %u: %s:%d: %s\n", job.rank, file, line, description.c_str());
  _exit(kFailedCheckStatus);
}

void check_status(const char* file, int line, const char* call, banyan_status_t actual,
                  banyan_status_t expected) {
  if (actual != expected) {
    fail_check(file, line, std::string(call) + ": " + banyan_strerror(actual));
  }
}

void exit_passed() {
  std::printf("passed %u\n", job.rank);
  std::exit(EXIT_SUCCESS);
}

void* find_mapping(const char* name) {
  std::ifstream mappings("/proc/self/maps");
  std::string line;
  while (line.find(name) == std::string::npos) CHECK(std::getline(mappings, line));
  void* address = nullptr;
  std::istringstream(line) >> address;
  return address;
}

Ranks take_ranks(banyan_rank_set_t& set) {
  Ranks ranks;
  for (const auto& range : std::span(set.ranges, set.range_count)) {
    for (uint32_t offset = 0; offset < range.count; ++offset) ranks.push_back(range.first + offset);
  }
  banyan_free_rank_set(&set);
  return ranks;
}

Ranks get_dead_ranks() {
  banyan_rank_set_t dead_ranks{};
  uint64_t epoch = 0;
  CHECK_OK(banyan_get_dead_ranks(&dead_ranks, &epoch));
  CHECK((epoch == 0) == (dead_ranks.range_count == 0));
  return take_ranks(dead_ranks);
}

banyan_status_t fence_all() { return banyan_fence(nullptr, nullptr); }

banyan_status_t fence_ranks(const Ranks& ranks) {
  std::vector<banyan_rank_range_t> ranges;
  for (const banyan_rank_t rank : ranks) ranges.push_back({rank, 1});
  const banyan_rank_set_t participants{ranges.data(), ranges.size()};
  return banyan_fence(&participants, nullptr);
}

banyan_status_t send_generated(banyan_rank_t destination, uint32_t tag, size_t size,
                               banyan_request_t* request) {
  std::vector<uint8_t> data(size);
  banyan::bench::generate_value(tag, job.rank, data);
  return banyan_send(destination, tag, data.data(), size, request);
}

banyan_message_t receive_generated(banyan_rank_t source, size_t expected_size, int timeout_ms) {
  banyan_message_t message{};
  CHECK_OK(banyan_recv(source, timeout_ms, &message));
  CHECK(source == BANYAN_ANY_RANK || message.source == source);
  CHECK(message.size == expected_size);
  CHECK(banyan::bench::verify_value(message.tag, message.source,
                                    {static_cast<const uint8_t*>(message.data), message.size}));
  banyan_free_message(&message);
  return message;
}

int main(int argc, char** argv) {
  CHECK(argc == 2 && get_scenarios().contains(argv[1]));
  CHECK_STATUS(fence_all(), BANYAN_ERR_DISCONNECTED);
  CHECK_OK(banyan_init());
  CHECK_OK(banyan_get_job_info(&job));
  get_scenarios()[argv[1]]();
  CHECK_OK(banyan_finalize());
  exit_passed();
}
