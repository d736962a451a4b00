// Usage: spinning_rank SECONDS VALUE_SIZE
// One thread spins for SECONDS, while another puts VALUE_SIZE bytes and fences.
#include <banyan.h>

#include <chrono>
#include <string>
#include <thread>

int main(int argument_count, char** arguments) {
  using Clock = std::chrono::steady_clock;
  if (argument_count != 3 || banyan_init() != BANYAN_OK) return 1;
  const std::string value(std::stoul(arguments[2]), 'x');
  if (banyan_fence(nullptr, nullptr) != BANYAN_OK) return 1;
  const auto end_time = Clock::now() + std::chrono::seconds(std::stoul(arguments[1]));
  std::thread spinner([end_time] {
    while (Clock::now() < end_time) {
    }
  });
  const bool has_fenced = banyan_put("key", value.data(), value.size()) == BANYAN_OK &&
                          banyan_fence(nullptr, nullptr) == BANYAN_OK;
  spinner.join();
  return has_fenced && banyan_fence(nullptr, nullptr) == BANYAN_OK && banyan_finalize() == BANYAN_OK
             ? 0
             : 1;
}
