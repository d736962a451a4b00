#pragma once

#include <algorithm>
#include <map>

#include "core/base/index_set.hpp"
#include "core/base/types.hpp"
#include "wire/groups_generated.h"

namespace banyan {

// An immutable group of ranks, by job. No set is empty.
using GroupMembers = std::map<JobId, IndexSet>;
using WireMembers = std::vector<std::unique_ptr<wire::GroupPartT>>;

inline WireMembers encode_members(const GroupMembers& members) {
  WireMembers result;
  for (const auto& [job_id, ranks] : members) {
    auto& part = *result.emplace_back(std::make_unique<wire::GroupPartT>());
    part.job_id = job_id;
    part.ranks = ranks.to_wire();
  }
  return result;
}

inline GroupMembers decode_members(const WireMembers& parts) {
  GroupMembers members;
  for (const auto& part : parts) {
    const IndexSet ranks = IndexSet::from_wire(part->ranks);
    if (!ranks.empty()) members[part->job_id] |= ranks;
  }
  return members;
}

inline bool contains_members(const GroupMembers& group, const GroupMembers& members) {
  return std::ranges::all_of(members, [&](const auto& part) {
    const auto ranks = group.find(part.first);
    return ranks != group.end() && ranks->second.contains(part.second);
  });
}

// Equal for equal groups, and only for those.
inline std::string format_members(const GroupMembers& members) {
  std::string text;
  for (const auto& [job_id, ranks] : members) {
    text += std::to_string(job_id) + ':' + ranks.to_string() + ' ';
  }
  return text;
}

}  // namespace banyan
