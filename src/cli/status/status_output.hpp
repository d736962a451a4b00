// The two formats of `banyan status`.
#pragma once

#include <span>
#include <string>

#include "wire/rank_status_generated.h"
#include "wire/status_generated.h"

namespace banyan::cli {

struct TreeSnapshot {
  wire::TreeStatusT status;
  wire::RankStatusT ranks;  // empty without --ranks
};

std::string format_status_table(std::span<const TreeSnapshot> trees);
std::string format_status_json(std::span<const TreeSnapshot> trees);

}  // namespace banyan::cli
