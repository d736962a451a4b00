// The C API: argument checks and conversions around Session.
#include <banyan.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <cstring>

#include "client/inherited_descriptors.hpp"
#include "client/library.hpp"
#include "client/message_buffer.hpp"
#include "client/scan_prefetcher.hpp"
#include "core/fence/collective_call.hpp"
#include "rank_abi/rank_protocol.hpp"
#include "rank_abi/tombstones.hpp"

namespace {

using banyan::ByteSpan;
using banyan::IndexRange;
using banyan::IndexSet;
using banyan::Status;
using banyan::client::Deadline;
using banyan::client::library;
using banyan::client::Session;
using banyan::wire::CollectiveCall;
using banyan::wire::CollectiveKind;
using banyan::wire::Datatype;
using banyan::wire::Operation;

static_assert(BANYAN_MAX_KEY_SIZE == banyan::kMaxKeySize);
static_assert(BANYAN_MAX_VALUE_SIZE == banyan::kMaxValueSize);
static_assert(BANYAN_MAX_MESSAGE_SIZE == banyan::kMaxMessageSize);
static_assert(BANYAN_MAX_BROADCAST_SIZE == banyan::kMaxBroadcastSize);
static_assert(BANYAN_MAX_ALLREDUCE_COUNT == banyan::kMaxAllreduceCount);
static_assert(BANYAN_DOUBLE == static_cast<int>(Datatype::Double));
static_assert(BANYAN_BITWISE_AND == static_cast<int>(Operation::BitwiseAnd));
static_assert(BANYAN_ERR_LIMIT_EXCEEDED == static_cast<int>(Status::kLimitExceeded));

// The default TLS model would add a dependency on the dynamic loader's __tls_get_addr.
[[gnu::tls_model(
    "initial-exec")]] constinit thread_local banyan::client::ScanPrefetcher scan_prefetcher;

template <typename Operation>
banyan_status_t call_session(Operation operation) {
  return static_cast<banyan_status_t>(library.call_session(operation));
}

bool is_valid_rank(banyan_rank_t rank) { return rank < library.get_job_info().rank_count; }

ByteSpan as_byte_span(const void* data, size_t size) {
  return {static_cast<const uint8_t*>(data), size};
}

// Longer than BANYAN_MAX_KEY_SIZE only if `key` is.
std::string_view read_key(const char* key) { return {key, strnlen(key, BANYAN_MAX_KEY_SIZE + 1)}; }

// Returns nullopt if `set` has a rank outside the job.
std::optional<IndexSet> import_rank_set(const banyan_rank_set_t* set) {
  const uint32_t rank_count = library.get_job_info().rank_count;
  if (set == nullptr) return IndexSet({0, rank_count});
  if (set->ranges == nullptr) return std::nullopt;
  std::vector<IndexRange> ranges;
  for (const banyan_rank_range_t& range : std::span(set->ranges, set->range_count)) {
    if (range.count == 0) continue;
    if (uint64_t{range.first} + range.count > rank_count) return std::nullopt;
    ranges.push_back({range.first, range.first + range.count});
  }
  return IndexSet::from_ranges(std::move(ranges));
}

void export_rank_set(const IndexSet& ranks, banyan_rank_set_t* set) {
  if (set == nullptr) return;
  *set = {};
  if (ranks.empty()) return;
  set->ranges = new banyan_rank_range_t[ranks.get_ranges().size()];
  for (const IndexRange range : ranks.get_ranges()) {
    set->ranges[set->range_count++] = {range.first, range.size()};
  }
}

// An argument that is out of range stays so.
template <typename Integer>
Integer saturate_to(uint64_t value) {
  return static_cast<Integer>(std::min<uint64_t>(value, std::numeric_limits<Integer>::max()));
}

banyan_status_t run_collective(const banyan_rank_set_t* participants, const CollectiveCall& call,
                               const void* input, void* output, banyan_rank_set_t* lost_ranks) {
  IndexSet lost;
  const banyan_status_t status = call_session([&](Session& session) {
    const auto ranks = import_rank_set(participants);
    if (!ranks || (call.count() > 0 && (input == nullptr || output == nullptr))) {
      return Status::kInvalidArgument;
    }
    return session.run_collective(*ranks, call, input, output, lost);
  });
  export_rank_set(lost, lost_ranks);
  return status;
}

banyan_status_t send_message(banyan_rank_t destination, uint32_t tag, const void* data, size_t size,
                             banyan_request_t* request, bool is_blocking) {
  if (request != nullptr) *request = 0;
  return call_session([&](Session& session) {
    if (!is_valid_rank(destination) || (data == nullptr && size > 0) ||
        (request == nullptr && !is_blocking)) {
      return Status::kInvalidArgument;
    }
    if (size > BANYAN_MAX_MESSAGE_SIZE) return Status::kLimitExceeded;
    return session.send_message(destination, tag, as_byte_span(data, size), request, is_blocking);
  });
}

// Out of line, to keep banyan_get small.
[[gnu::noinline]] banyan_status_t update_store(
    banyan_rank_t owner, std::string_view key,
    const banyan::store_layout::Record*& private_record) {
  if (owner != library.get_job_info().rank) {
    return static_cast<banyan_status_t>(library.fetch_value(owner, key, private_record));
  }
  return call_session([&](Session& session) { return session.synchronize_puts(key); });
}

// The writer itself is told by its fence, and then reads what its store holds.
[[gnu::noinline]] bool is_put_dropped(banyan_rank_t owner, std::string_view key,
                                      const banyan::StoredValue& value) {
  if (owner == library.get_job_info().rank) return false;
  return banyan::is_put_dropped(value, key, [&](std::string_view other_key) {
    return library.get_store().find_value(owner, other_key);
  });
}

}  // namespace

banyan_status_t banyan_init(void) { return static_cast<banyan_status_t>(library.initialize()); }

banyan_status_t banyan_finalize(void) { return static_cast<banyan_status_t>(library.finalize()); }

banyan_status_t banyan_get_job_info(banyan_job_info_t* info) {
  if (!library.is_active()) return BANYAN_ERR_DISCONNECTED;
  if (info == nullptr) return BANYAN_ERR_INVALID_ARGUMENT;
  *info = library.get_job_info();
  return BANYAN_OK;
}

banyan_status_t banyan_get_node_index(banyan_rank_t rank, uint32_t* node_index) {
  return call_session([&](Session& session) {
    if (!is_valid_rank(rank) || node_index == nullptr) return Status::kInvalidArgument;
    const auto& map = session.get_job_map();
    *node_index = map.get_job_node_index(map.get_node(rank));
    return Status::kOk;
  });
}

const char* banyan_strerror(banyan_status_t status) {
  switch (status) {
    case BANYAN_OK:
      return "success";
    case BANYAN_ERR_RANKS_LOST:
      return "a participant or peer died or exited";
    case BANYAN_ERR_NOT_FOUND:
      return "key not found";
    case BANYAN_ERR_TIMEOUT:
      return "timeout: the operation is still pending";
    case BANYAN_ERR_DISCONNECTED:
      return "not connected to a banyan daemon";
    case BANYAN_ERR_INVALID_ARGUMENT:
      return "invalid argument";
    case BANYAN_ERR_LIMIT_EXCEEDED:
      return "limit exceeded (key: 255 bytes; value or message: 16 MiB; broadcast: 16 KiB; "
             "allreduce: 256 elements; pending fences: 1024; "
             "store: --store-limit)";
  }
  return "unknown status";
}

void banyan_abort(int exit_code, const char* message) {
  auto exit_status = static_cast<uint8_t>(exit_code);
  if (exit_status == 0) exit_status = EXIT_FAILURE;
  if (message == nullptr) message = "";
  std::fflush(stdout);
  const std::string_view text(message, strnlen(message, banyan::kMaxAbortMessageSize));
  if (library.abort_job(exit_status, text) != Status::kOk &&
      !banyan::client::request_abort(exit_status, text)) {
    std::fprintf(stderr, "banyan_abort: %s\n", message);
  }
  _exit(exit_status);
}

banyan_status_t banyan_put(const char* key, const void* value, size_t size) {
  return call_session([&](Session& session) {
    if (key == nullptr || (value == nullptr && size > 0)) return Status::kInvalidArgument;
    const std::string_view key_text = read_key(key);
    if (key_text.size() > BANYAN_MAX_KEY_SIZE || size > BANYAN_MAX_VALUE_SIZE) {
      return Status::kLimitExceeded;
    }
    return session.put_value(key_text, as_byte_span(value, size));
  });
}

banyan_status_t banyan_get(banyan_rank_t rank, const char* key, const void** value, size_t* size) {
  if (!library.is_active()) return BANYAN_ERR_DISCONNECTED;
  if (!is_valid_rank(rank) || key == nullptr || value == nullptr || size == nullptr) {
    return BANYAN_ERR_INVALID_ARGUMENT;
  }
  const std::string_view key_text = read_key(key);
  if (key_text.size() > BANYAN_MAX_KEY_SIZE) return BANYAN_ERR_LIMIT_EXCEEDED;
  const banyan::store_layout::Record* private_record = nullptr;
  if (rank == library.get_job_info().rank || library.get_store().get_reader().is_stale(rank))
      [[unlikely]] {
    const banyan_status_t status = update_store(rank, key_text, private_record);
    if (status != BANYAN_OK) return status;
  }
  const banyan::StoredValue stored =
      banyan::select_later_put(library.get_store().find_value(rank, key_text), private_record);
  if (library.get_store().get_reader().has_tombstones() && is_put_dropped(rank, key_text, stored))
      [[unlikely]] {
    return BANYAN_ERR_LIMIT_EXCEEDED;
  }
  *value = stored.data;
  *size = stored.size;
  if (stored.required_mapping_size != 0) return BANYAN_ERR_LIMIT_EXCEEDED;
  if (stored.data == nullptr) return BANYAN_ERR_NOT_FOUND;
  scan_prefetcher.record_get(library.get_store().get_reader(), rank, key_text);
  return BANYAN_OK;
}

banyan_status_t banyan_prefetch(const banyan_rank_set_t* ranks) {
  return call_session([&](Session& session) {
    const auto owners = import_rank_set(ranks);
    if (!owners) return Status::kInvalidArgument;
    return library.get_store().get_reader().may_have_stale_ranks() ? session.prefetch_ranks(*owners)
                                                                   : Status::kOk;
  });
}

banyan_status_t banyan_fence(const banyan_rank_set_t* participants, banyan_rank_set_t* lost_ranks) {
  return run_collective(participants, CollectiveCall{}, nullptr, nullptr, lost_ranks);
}

banyan_status_t banyan_ifence(const banyan_rank_set_t* participants, banyan_request_t* request) {
  if (request != nullptr) *request = 0;
  return call_session([&](Session& session) {
    const auto ranks = import_rank_set(participants);
    if (!ranks || request == nullptr) return Status::kInvalidArgument;
    return session.start_fence(*ranks, *request);
  });
}

banyan_status_t banyan_wait_fence(banyan_request_t request, int timeout_ms,
                                  banyan_rank_set_t* lost_ranks) {
  IndexSet lost;
  const banyan_status_t status = call_session([&](Session& session) {
    return session.wait_for_fence(request, Deadline(timeout_ms), lost);
  });
  export_rank_set(lost, lost_ranks);
  return status;
}

banyan_status_t banyan_broadcast(const banyan_rank_set_t* participants, banyan_rank_t root,
                                 void* data, size_t size, banyan_rank_set_t* lost_ranks) {
  const CollectiveCall call(root, saturate_to<uint32_t>(size), CollectiveKind::Broadcast, {}, {});
  return run_collective(participants, call, data, data, lost_ranks);
}

banyan_status_t banyan_allreduce(const banyan_rank_set_t* participants, const void* input,
                                 void* output, size_t count, banyan_datatype_t datatype,
                                 banyan_operation_t operation, banyan_rank_set_t* lost_ranks) {
  const CollectiveCall call(0, saturate_to<uint32_t>(count), CollectiveKind::Allreduce,
                            Datatype{saturate_to<uint8_t>(datatype)},
                            Operation{saturate_to<uint8_t>(operation)});
  return run_collective(participants, call, input, output, lost_ranks);
}

banyan_status_t banyan_shrink(const banyan_rank_set_t* participants, banyan_rank_set_t* survivors) {
  std::optional<IndexSet> ranks;
  const banyan_status_t status = call_session([&](Session& session) {
    ranks = import_rank_set(participants);
    return ranks ? session.shrink_set(*ranks) : Status::kInvalidArgument;
  });
  export_rank_set(status == BANYAN_OK && ranks ? *ranks : IndexSet(), survivors);
  return status;
}

void banyan_free_rank_set(banyan_rank_set_t* set) {
  if (set != nullptr) delete[] std::exchange(*set, {}).ranges;
}

banyan_status_t banyan_send(banyan_rank_t destination, uint32_t tag, const void* data, size_t size,
                            banyan_request_t* request) {
  return send_message(destination, tag, data, size, request, /*is_blocking=*/true);
}

banyan_status_t banyan_isend(banyan_rank_t destination, uint32_t tag, const void* data, size_t size,
                             banyan_request_t* request) {
  return send_message(destination, tag, data, size, request, /*is_blocking=*/false);
}

banyan_status_t banyan_wait(banyan_request_t request, int timeout_ms) {
  return call_session(
      [&](Session& session) { return session.wait_for_request(request, Deadline(timeout_ms)); });
}

banyan_status_t banyan_flush(int timeout_ms, banyan_rank_set_t* failed_destinations) {
  IndexSet failed;
  const banyan_status_t status = call_session(
      [&](Session& session) { return session.flush_messages(Deadline(timeout_ms), failed); });
  export_rank_set(failed, failed_destinations);
  return status;
}

banyan_status_t banyan_recv(banyan_rank_t source, int timeout_ms, banyan_message_t* message) {
  if (message != nullptr) *message = {};
  return call_session([&](Session& session) {
    if ((source != BANYAN_ANY_RANK && !is_valid_rank(source)) || message == nullptr) {
      return Status::kInvalidArgument;
    }
    return session.receive_message(source, Deadline(timeout_ms), *message);
  });
}

void banyan_free_message(banyan_message_t* message) {
  if (message == nullptr) return;
  banyan::client::free_message_buffer(std::exchange(message->data, nullptr));
  message->size = 0;
}

banyan_status_t banyan_get_dead_ranks(banyan_rank_set_t* dead_ranks, uint64_t* epoch) {
  IndexSet dead;
  uint64_t current_epoch = 0;
  const banyan_status_t status =
      call_session([&](Session& session) { return session.read_dead_ranks(dead, current_epoch); });
  export_rank_set(dead, dead_ranks);
  if (epoch != nullptr) *epoch = current_epoch;
  return status;
}

banyan_status_t banyan_wait_for_failure(uint64_t known_epoch, int timeout_ms) {
  return call_session([&](Session& session) {
    return session.wait_for_failure(known_epoch, Deadline(timeout_ms));
  });
}

int banyan_get_event_fd(void) {
  int descriptor = -1;
  call_session([&](Session& session) {
    descriptor = session.get_connection().open_event_descriptor();
    return Status::kOk;
  });
  return descriptor;
}
