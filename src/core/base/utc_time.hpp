#pragma once

#include <fmt/format.h>

#include <chrono>
#include <string>

namespace banyan {

// For example "2027-01-08T16:05:09.000250Z". Such texts sort by time.
inline std::string format_utc_time(std::chrono::microseconds time_since_1970) {
  const auto days = std::chrono::floor<std::chrono::days>(time_since_1970);
  const std::chrono::year_month_day date(std::chrono::sys_days{days});
  const std::chrono::hh_mm_ss time(time_since_1970 - days);
  return fmt::format("{:04}-{:02}-{:02}T{:02}:{:02}:{:02}.{:06}Z", int{date.year()},
                     unsigned{date.month()}, unsigned{date.day()}, time.hours().count(),
                     time.minutes().count(), time.seconds().count(), time.subseconds().count());
}

}  // namespace banyan
