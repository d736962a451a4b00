#pragma once

#include <charconv>
#include <optional>

#include "core/base/job_name_format.hpp"

namespace banyan::pmi {

// Returns nullopt unless `name` begins like a job's.
inline std::optional<JobId> parse_job_id(std::string_view name) {
  if (!name.starts_with(kJobNamePrefix) || name.size() < kJobNamePrefix.size() + kJobIdDigitCount) {
    return std::nullopt;
  }
  const std::string_view digits = name.substr(kJobNamePrefix.size(), kJobIdDigitCount);
  JobId job_id = 0;
  if (std::from_chars(digits.begin(), digits.end(), job_id, 16).ptr != digits.end()) {
    return std::nullopt;
  }
  return job_id;
}

}  // namespace banyan::pmi
