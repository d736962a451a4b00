#include "pmi/pmix/helper/ownerless_gets.hpp"

#include <thread>

#include "pmi/pmix/helper/server.hpp"
#include "pmi/pmix/pmix_limits.hpp"

namespace banyan::pmi {
namespace {

// A client of release 3 or older takes us for a server before 3.1.5, and therefore looks for the
// result among the job's keys. From 5.0.5 on, a client looks there only after a response, so it
// asks each time; its refresh would not replace a value under the owner.
std::string pack_response(const ClientConnection& connection, pmix_status_t status, Rank owner = 0,
                          std::string_view entry = {}) {
  const std::string& job_name = get_server().job.job_name;
  const pmix_proc_t client = make_process_name(job_name, connection.get_handshake().rank);
  std::string response = pack_values(&status, 1, PMIX_STATUS, &client);
  if (status != PMIX_SUCCESS) return response;
  const auto& release = connection.get_handshake().release;
  const bool is_job_key = release < std::array{4, 0, 0} || release >= std::array{5, 0, 5};
  const pmix_proc_t process = make_process_name(job_name, is_job_key ? PMIX_RANK_WILDCARD : owner);
  return response + pack_rank_entries(process, entry, &client);
}

// Returns an empty string if `key` is absent. A later entry replaces an earlier one.
std::string find_last_entry(std::string_view entries, std::string_view key) {
  std::string bytes;
  for (PackedEntry& entry : split_entries(entries)) {
    if (entry.key == key) bytes = std::move(entry.bytes);
  }
  return bytes;
}

}  // namespace

void OwnerlessGets::start_get(ClientConnection& connection, uint32_t tag, DataExchange::Get get) {
  const auto failure_status = get.is_immediate ? std::optional(PMIX_ERR_NOT_FOUND) : std::nullopt;
  const uint64_t id = get_count_++;
  gets_[id] = {.connection = connection.shared_from_this(), .tag = tag, .get = std::move(get)};
  search_commits(id);
  search_fenced_data(id, failure_status);
}

void OwnerlessGets::start_timer(uint64_t id) {
  PendingGet& pending = gets_.at(id);
  if (pending.timer_cancellation) return;
  const uint32_t timeout_s = pending.get.timeout_s;
  const auto timeout = timeout_s == 0 ? kDefaultKeyTimeout : std::chrono::seconds(timeout_s);
  const pmix_status_t status = timeout_s == 0 ? PMIX_ERR_NOT_FOUND : PMIX_ERR_TIMEOUT;
  std::thread([this, id, timeout, status,
               cancellation = pending.timer_cancellation.emplace().get_future()] {
    if (cancellation.wait_for(timeout) != std::future_status::timeout) return;
    wait_until_clients_are_read();  // this process may have been paused
    run_after_pending_calls([this, id, status] { search_fenced_data(id, status); });
  }).detach();
}

void OwnerlessGets::handle_commit() {
  for (auto entry = gets_.begin(); entry != gets_.end();) search_commits((entry++)->first);
}

void OwnerlessGets::handle_completed_fence() {
  for (const auto& [id, pending] : gets_) search_fenced_data(id, std::nullopt);
}

void OwnerlessGets::remove_client(const ClientConnection& connection) {
  std::erase_if(gets_,
                [&](const auto& entry) { return entry.second.connection.get() == &connection; });
}

void OwnerlessGets::search_commits(uint64_t id) {
  const PendingGet& pending = gets_.at(id);
  const auto [owner, entry] =
      get_server().local_gets.find_entry(*pending.connection, pending.get.key);
  if (entry != nullptr) {
    complete_get(id, pack_response(*pending.connection, PMIX_SUCCESS, owner, entry->bytes));
  }
}

void OwnerlessGets::search_fenced_data(uint64_t id, std::optional<pmix_status_t> failure_status) {
  if (!gets_.contains(id)) return;
  const DataExchange::Get& get = gets_.at(id).get;
  const auto on_found = [this, id, failure_status, key = get.key](Rank owner,
                                                                  std::string_view entries) {
    run_after_pending_calls(
        [this, id, failure_status, owner, entry = find_last_entry(entries, key)] {
          if (!gets_.contains(id)) return;
          const ClientConnection& connection = *gets_.at(id).connection;
          if (!entry.empty() && connection.get_handshake().encoding == get_server().encoding) {
            complete_get(id, pack_response(connection, PMIX_SUCCESS, owner, entry));
          } else if (failure_status) {
            complete_get(id, pack_response(connection, *failure_status));
          } else {
            start_timer(id);
          }
        });
  };
  get_server().exchange.find_owner(get.reader, get.packed_key, 0, on_found);
}

void OwnerlessGets::complete_get(uint64_t id, std::string_view response) {
  const auto entry = gets_.extract(id);
  entry.mapped().connection->send_response(entry.mapped().tag, response);
}

}  // namespace banyan::pmi
