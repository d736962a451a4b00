#include "job.hpp"

#include <fmt/format.h>

#include <stdexcept>

#include "random.hpp"
#include "value_generator.hpp"

namespace banyan::bench {
namespace {

uint64_t get_seed(Rank source, Rank destination, uint32_t tag, size_t size) {
  return hash_pair(uint64_t{source} << 32 | destination, uint64_t{tag} << 32 | size);
}

}  // namespace

void check_status(banyan_status_t status, const char* operation) {
  if (status == BANYAN_OK) return;
  throw std::runtime_error(fmt::format("{}: {}", operation, banyan_strerror(status)));
}

Group::Group(const IndexSet& ranks) {
  for (const IndexRange range : ranks.get_ranges()) ranges_.push_back({range.first, range.size()});
}

void Group::run_barrier() {
  const banyan_rank_set_t set = get_set();
  check_status(banyan_fence(&set, nullptr), "banyan_fence");
}

banyan_request_t Group::start_barrier() {
  const banyan_rank_set_t set = get_set();
  banyan_request_t request = 0;
  check_status(banyan_ifence(&set, &request), "banyan_ifence");
  return request;
}

void Group::reduce_values(std::span<uint64_t> values, banyan_operation_t operation) {
  const banyan_rank_set_t set = get_set();
  while (!values.empty()) {
    const size_t count = std::min<size_t>(values.size(), BANYAN_MAX_ALLREDUCE_COUNT);
    check_status(banyan_allreduce(&set, values.data(), values.data(), count, BANYAN_UINT64,
                                  operation, nullptr),
                 "banyan_allreduce");
    values = values.subspan(count);
  }
}

uint64_t Group::sum_value(uint64_t value) {
  reduce_values({&value, 1}, BANYAN_SUM);
  return value;
}

Job::Job() {
  check_status(banyan_init(), "banyan_init");
  check_status(banyan_get_job_info(&info_), "banyan_get_job_info");
}

void Job::send_message(Rank destination, Tag tag, size_t size) {
  const auto tag_value = static_cast<uint32_t>(tag);
  buffer_.resize(std::max(buffer_.size(), size));
  generate_value(get_seed(info_.rank, destination, tag_value, size), sent_counts_[destination]++,
                 {buffer_.data(), size});
  check_status(banyan_send(destination, tag_value, buffer_.data(), size, nullptr), "banyan_send");
  ++message_balance_;
}

std::optional<Envelope> Job::poll_message(Rank source, int timeout_ms) {
  banyan_message_t message;
  const banyan_status_t status = banyan_recv(source, timeout_ms, &message);
  if (status == BANYAN_ERR_TIMEOUT) return std::nullopt;
  if (status == BANYAN_ERR_RANKS_LOST && source == BANYAN_ANY_RANK) return std::nullopt;
  check_status(status, "banyan_recv");
  const uint32_t index = received_counts_[message.source]++;
  if (message.size == 0 ||
      !verify_value(get_seed(message.source, info_.rank, message.tag, message.size), index,
                    {static_cast<const uint8_t*>(message.data), message.size})) {
    throw std::runtime_error(
        fmt::format("message {} from rank {} has unexpected bytes", index, message.source));
  }
  banyan_free_message(&message);
  --message_balance_;
  return Envelope{message.source, static_cast<Tag>(message.tag)};
}

Tag Job::receive_message(Rank source) {
  while (true) {
    if (const auto envelope = poll_message(source, BANYAN_NO_TIMEOUT)) return envelope->tag;
  }
}

}  // namespace banyan::bench
