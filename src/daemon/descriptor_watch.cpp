#include "daemon/descriptor_watch.hpp"

#include <fmt/format.h>
#include <sys/resource.h>

#include <optional>
#include <system_error>

#include "os/io/io.hpp"

namespace banyan {
namespace {

constexpr Duration kSampleInterval = std::chrono::seconds(1);
constexpr uint32_t kFirstReportedSample = 2;
constexpr uint32_t kFinalSample = 8;
constexpr rlim_t kMinRecommendedLimit = 1024;

rlim_t get_descriptor_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

std::optional<std::string> find_shortage() {
  try {
    os::create_socket_pair();
    return std::nullopt;
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::too_many_files_open) {
      return fmt::format("cannot open a socket: {}", error.code().message());
    }
    return fmt::format(
        "the limit of {} open files (ulimit -Hn) is too low for the connections to other nodes; "
        "raise it",
        get_descriptor_limit());
  }
}

}  // namespace

std::string add_descriptor_hint(const std::string& failure) {
  const rlim_t limit = get_descriptor_limit();
  if (limit >= kMinRecommendedLimit || failure.find("ulimit -Hn") != std::string::npos) {
    return failure;
  }
  return fmt::format("{}; the limit of {} open files (ulimit -Hn) may be too low", failure, limit);
}

DescriptorWatch::DescriptorWatch(Scheduler& scheduler, Handler on_shortage)
    : on_shortage_(std::move(on_shortage)), timer_(scheduler) {
  schedule_sample();
}

void DescriptorWatch::schedule_sample() {
  timer_.start(kSampleInterval, [this] {
    schedule_sample();
    const std::optional<std::string> message = find_shortage();
    failed_sample_count_ = message ? failed_sample_count_ + 1 : 0;
    if (message && failed_sample_count_ >= kFirstReportedSample) {
      on_shortage_(*message, failed_sample_count_ >= kFinalSample);
    }
  });
}

}  // namespace banyan
