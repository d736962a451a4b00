// Which ranks' values a rank of the wireup benchmark reads.
#pragma once

#include <banyan.h>

#include <array>
#include <cstdint>

#include "random.hpp"

namespace banyan::bench {

enum class ReadPattern : uint8_t { kSparse, kTable, kAll, kScattered, kZipf, kRun, kStride };
inline constexpr std::array kPatternNames{"sparse", "table", "all",   "scattered",
                                          "zipf",   "run",   "stride"};

inline constexpr uint32_t kZipfPeerCount = 24;

// The integer square root of rank_count.
constexpr uint32_t get_grid_width(uint32_t rank_count) {
  uint32_t width = 0;
  for (uint32_t bit = 1U << 15; bit != 0; bit >>= 1) {
    if ((width | bit) * (width | bit) <= rank_count) width |= bit;
  }
  return width;
}

// The grid wraps around helically, so every rank has 8 neighbours whatever the rank count.
template <typename Visit>
void visit_grid_neighbours(const banyan_job_info_t& job, Visit visit) {
  const int64_t width = get_grid_width(job.rank_count);
  for (int64_t row = -1; row <= 1; ++row) {
    for (int64_t column = -1; column <= 1; ++column) {
      if (row == 0 && column == 0) continue;
      const int64_t offset = 2 * int64_t{job.rank_count} + row * width + column;
      visit(static_cast<banyan_rank_t>((job.rank + offset) % job.rank_count));
    }
  }
}

// All ranks use one permutation, so they agree on which ranks are popular. Draws may repeat.
template <typename Visit>
void visit_zipf_peers(const banyan_job_info_t& job, uint64_t seed, uint32_t read_count,
                      Visit visit) {
  Random random(hash_pair(~seed, job.rank));
  for (uint32_t draw = 0; draw < read_count; ++draw) {
    visit(permute_index(seed, random.draw_zipf(job.rank_count), job.rank_count));
  }
}

// Calls visit(banyan_rank_t) once for each read. read_count applies from kScattered on.
template <typename Visit>
void visit_peers(ReadPattern pattern, const banyan_job_info_t& job, uint64_t seed, Visit visit,
                 uint32_t read_count = 0) {
  const auto visit_range = [&](uint64_t first, uint64_t end) {
    for (uint64_t peer = first; peer < end; ++peer) visit(static_cast<banyan_rank_t>(peer));
  };
  const uint64_t rank_count = job.rank_count;
  Random random(hash_pair(seed, job.rank));
  const auto visit_sequence = [&](uint64_t stride) {
    const uint64_t first = random.draw_uniform(rank_count);
    for (uint64_t index = 0; index < read_count; ++index) {
      visit(static_cast<banyan_rank_t>((first + index * stride) % rank_count));
    }
  };
  switch (pattern) {
    case ReadPattern::kSparse:
      visit_grid_neighbours(job, visit);
      visit(0);
      visit_zipf_peers(job, seed, kZipfPeerCount, visit);
      break;
    case ReadPattern::kTable:
      visit_range(rank_count * job.local_rank / job.local_rank_count,
                  rank_count * (job.local_rank + 1) / job.local_rank_count);
      break;
    case ReadPattern::kAll:
      visit_range(job.rank + 1, rank_count);
      visit_range(0, job.rank);
      break;
    case ReadPattern::kScattered:
      for (uint32_t index = 0; index < read_count; ++index) {
        visit(static_cast<banyan_rank_t>(random.draw_uniform(rank_count)));
      }
      break;
    case ReadPattern::kZipf:
      visit_zipf_peers(job, seed, read_count, visit);
      break;
    case ReadPattern::kRun:
      visit_sequence(1);
      break;
    case ReadPattern::kStride:
      visit_sequence(get_grid_width(job.rank_count));
      break;
  }
}

}  // namespace banyan::bench
