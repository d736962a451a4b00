// A rank's view of the benchmark job. Every message is verified; every error throws.
#pragma once

#include <banyan.h>

#include <optional>
#include <span>
#include <unordered_map>
#include <vector>

#include "core/base/index_set.hpp"
#include "core/base/types.hpp"

namespace banyan::bench {

void check_status(banyan_status_t status, const char* operation);

enum class Tag : uint8_t { kData, kProbe, kReply, kEnd };

struct Envelope {
  Rank source;
  Tag tag;
};

// Collectives over a fixed set of ranks.
class Group {
 public:
  explicit Group(const IndexSet& ranks);

  void run_barrier();
  banyan_request_t start_barrier();
  void reduce_values(std::span<uint64_t> values, banyan_operation_t operation);
  uint64_t sum_value(uint64_t value);

 private:
  banyan_rank_set_t get_set() { return {ranges_.data(), ranges_.size()}; }

  std::vector<banyan_rank_range_t> ranges_;
};

class Job {
 public:
  Job();

  const banyan_job_info_t& get_info() const { return info_; }
  IndexSet get_all_ranks() const { return IndexSet({0, info_.rank_count}); }
  Rank get_rank(NodeIndex node, uint32_t local_rank) const {
    return node * info_.local_rank_count + local_rank;
  }

  // The bytes depend on the source, destination, tag, size and index of the message.
  void send_message(Rank destination, Tag tag, size_t size);
  // Returns nullopt after the timeout, or when a receive from any rank reports a death.
  std::optional<Envelope> poll_message(Rank source, int timeout_ms);
  Tag receive_message(Rank source);
  // Sent minus received messages, modulo 2^64.
  uint64_t get_message_balance() const { return message_balance_; }

 private:
  banyan_job_info_t info_{};
  std::unordered_map<Rank, uint32_t> sent_counts_;
  std::unordered_map<Rank, uint32_t> received_counts_;
  uint64_t message_balance_ = 0;
  std::vector<uint8_t> buffer_;
};

}  // namespace banyan::bench
