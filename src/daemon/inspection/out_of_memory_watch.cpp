#include "daemon/inspection/out_of_memory_watch.hpp"

#include <cstdlib>
#include <utility>

#include "os/io/io.hpp"

namespace banyan {
namespace {

// A large process takes seconds to exit.
constexpr std::chrono::seconds kSampleInterval{10};

uint64_t read_kill_count() {
  constexpr std::string_view kField = "\noom_kill ";
  const std::string text = os::read_proc_file("/proc/vmstat");
  const size_t offset = text.find(kField);
  return offset == std::string::npos ? 0
                                     : std::strtoull(&text[offset + kField.size()], nullptr, 10);
}

}  // namespace

OutOfMemoryWatch::OutOfMemoryWatch(asio::io_context& io_context) : timer_(io_context) {}

void OutOfMemoryWatch::start_sampling() {
  last_count_ = read_kill_count();
  take_sample(last_count_);
}

bool OutOfMemoryWatch::has_recent_kill() const { return read_kill_count() > previous_count_; }

void OutOfMemoryWatch::take_sample(uint64_t count) {
  previous_count_ = std::exchange(last_count_, count);
  timer_.expires_after(kSampleInterval);
  timer_.async_wait([this](const std::error_code& error) {
    if (!error) take_sample(read_kill_count());
  });
}

}  // namespace banyan
