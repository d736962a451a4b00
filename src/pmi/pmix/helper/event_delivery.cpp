#include "pmi/pmix/helper/event_delivery.hpp"

#include <algorithm>

#include "pmi/pmix/helper/notifications.hpp"
#include "pmi/pmix/pmix_limits.hpp"

namespace banyan::pmi {
namespace {

constexpr uint32_t kNotificationTag = 0;
// The default of the MCA parameter pmix_event_eviction_time.
constexpr std::chrono::seconds kClientCacheTimeout{120};

std::vector<pmix_proc_t> find_affected_processes(std::span<const pmix_info_t> info) {
  auto processes = find_processes(info, PMIX_EVENT_AFFECTED_PROCS);
  return processes.empty() ? find_processes(info, PMIX_EVENT_AFFECTED_PROC) : processes;
}

// An empty list stands for any process.
bool has_common_process(std::span<const pmix_proc_t> left, std::span<const pmix_proc_t> right) {
  const auto is_match = [](const pmix_proc_t& first, const pmix_proc_t& second) {
    return PMIX_CHECK_PROCID(&first, &second);
  };
  return left.empty() || right.empty() ||
         std::ranges::find_first_of(left, right, is_match) != left.end();
}

}  // namespace

bool EventDelivery::Client::has_handler(pmix_status_t code,
                                        const Processes& affected_processes) const {
  const auto [begin, end] = handlers.equal_range(code);
  return std::any_of(begin, end, [&](const auto& handler) {
    return has_common_process(handler.second, affected_processes);
  });
}

void EventDelivery::record_registration(ClientConnection& connection, uint32_t tag,
                                        Unpacker& unpacker) {
  const auto codes = unpacker.unpack_array<pmix_status_t>(PMIX_STATUS);
  const auto directives = unpacker.unpack_directives();
  if (!codes || !directives) return;

  Client& client = clients_[connection.shared_from_this()];
  client.connection = &connection;
  client.process = make_process_name(job_name_, connection.get_handshake().rank);
  ++client.pending_registration_count;
  connection.run_after_library_response(tag, [this, &connection] {
    const auto entry = clients_.find(connection.shared_from_this());
    if (entry == clients_.end()) return;
    --entry->second.pending_registration_count;
    flush_messages(entry->second);
  });
  for (const pmix_status_t code : *codes) {
    client.handlers.emplace(code, find_affected_processes(*directives));
  }
  // A default handler has no codes, so it gets no event. That of Open MPI would abort.
  for (Event& event : cached_events_) {
    const bool has_handler = client.has_handler(event.header.code, event.affected_processes);
    bool is_replayed_by_client = false;
    if (event.caching_sender.lock().get() == &connection &&
        (codes->empty() ? event.is_for_default_handlers : has_handler)) {
      event.caching_sender.reset();
      is_replayed_by_client = std::chrono::steady_clock::now() < event.sender_eviction_time;
    }
    if (has_handler && mark_received(client, event) && !is_replayed_by_client) {
      send_event(client, event);
    }
  }
  send_deaths(client, dead_ranks_);
}

// The request lists the codes whose last handler is gone. Their next one gets earlier events again.
void EventDelivery::record_deregistration(ClientConnection& connection, Unpacker& unpacker) {
  const auto entry = clients_.find(connection.shared_from_this());
  if (entry == clients_.end()) return;
  Client& client = entry->second;
  for (pmix_status_t code = 0; unpacker.unpack_value(code, PMIX_STATUS);) {
    client.handlers.erase(code);
    std::erase_if(client.received_codes, [code](const auto& item) { return item.second == code; });
    if (code == PMIX_ERR_PROC_TERM_WO_SYNC) client.received_deaths = {};
  }
}

void EventDelivery::deliver_event(const wire::pmi::RankEventT& header, std::string packed_info,
                                  ClientConnection* sender) {
  Event event{.header = header, .packed_info = std::move(packed_info), .id = event_count_++};
  Unpacker unpacker(event.packed_info);
  const auto info = unpacker.unpack_info(header.info_count).value();
  event.affected_processes = find_affected_processes(info);
  event.targets = find_processes(info, PMIX_EVENT_CUSTOM_RANGE);
  // The library's own events, such as a group's invitation, list their sender among the targets.
  const bool is_library_event = header.code <= 0 && header.code > PMIX_EXTERNAL_ERR_BASE;
  if (is_library_event) event.notified_targets.insert(header.source);
  event.is_for_default_handlers = !is_flag_set(find_directive(info, PMIX_EVENT_NON_DEFAULT));
  if (sender != nullptr && sender->get_handshake().release < std::array{4, 2, 3}) {
    event.caching_sender = sender->weak_from_this();
    event.sender_eviction_time = std::chrono::steady_clock::now() + kClientCacheTimeout;
  }
  for (auto& [connection, client] : clients_) {
    // The source has run its own handlers.
    if (client.has_handler(header.code, event.affected_processes) && mark_received(client, event) &&
        client.process.rank != header.source) {
      send_event(client, event);
    }
  }
  uint64_t dropped_id = event.id;
  if (!is_flag_set(find_directive(info, PMIX_EVENT_DO_NOT_CACHE))) {
    cached_events_.push_back(std::move(event));
    if (cached_events_.size() <= kMaxCachedEventCount) return;
    dropped_id = cached_events_.front().id;
    cached_events_.pop_front();
  }
  for (auto& [connection, client] : clients_) client.received_codes.erase(dropped_id);
}

void EventDelivery::deliver_deaths(const IndexSet& ranks) {
  dead_ranks_ |= ranks;
  for (auto& [connection, client] : clients_) send_deaths(client, ranks);
}

bool EventDelivery::mark_received(Client& client, Event& event) {
  if (!event.targets.empty()) {
    if (event.notified_targets.contains(client.process.rank) ||
        !has_common_process(event.targets, {&client.process, 1})) {
      return false;
    }
    event.notified_targets.insert(client.process.rank);
  }
  return client.received_codes.emplace(event.id, event.header.code).second;
}

void EventDelivery::send_event(Client& client, const Event& event) const {
  Unpacker unpacker(event.packed_info);
  send_notification(client, event.header.code, event.header.source,
                    unpacker.unpack_info(event.header.info_count).value());
}

void EventDelivery::send_deaths(Client& client, const IndexSet& ranks) const {
  if (!client.handlers.contains(PMIX_ERR_PROC_TERM_WO_SYNC)) return;
  for (const uint32_t rank : (ranks - client.received_deaths).to_vector()) {
    pmix_proc_t process = make_process_name(job_name_, rank);
    if (rank == client.process.rank || !client.has_handler(PMIX_ERR_PROC_TERM_WO_SYNC, {process})) {
      continue;
    }
    client.received_deaths.insert(rank);
    const std::array info{
        pmix_info_t{.key = PMIX_EVENT_AFFECTED_PROC, .value = {PMIX_PROC, {.proc = &process}}},
        pmix_info_t{.key = PMIX_EVENT_NON_DEFAULT, .value = {PMIX_BOOL, {.flag = true}}}};
    send_notification(client, PMIX_ERR_PROC_TERM_WO_SYNC, rank, info);
  }
}

void EventDelivery::send_notification(Client& client, pmix_status_t code, uint32_t source,
                                      std::span<const pmix_info_t> info) const {
  const pmix_proc_t* receiver = &client.process;
  const pmix_proc_t source_process = make_process_name(job_name_, source);
  const size_t info_count = info.size();
  client.deferred_messages.push_back(pack_values(&kNotifyCommand, 1, PMIX_COMMAND, receiver) +
                                     pack_values(&code, 1, PMIX_STATUS, receiver) +
                                     pack_values(&source_process, 1, PMIX_PROC, receiver) +
                                     pack_values(&info_count, 1, PMIX_SIZE, receiver) +
                                     pack_info(info, receiver));
  flush_messages(client);
}

void EventDelivery::flush_messages(Client& client) {
  if (client.pending_registration_count > 0) return;
  for (const std::string& message : std::exchange(client.deferred_messages, {})) {
    client.connection->send_response(kNotificationTag, message);
  }
}

}  // namespace banyan::pmi
