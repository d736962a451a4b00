#include "pmi/pmix/helper/local_gets.hpp"

#include <algorithm>
#include <array>
#include <set>

namespace banyan::pmi {
namespace {

// Open MPI's transports put each of their keys once.
bool is_open_mpi_key(std::string_view key) {
  return std::ranges::any_of(std::array{"btl.", "mtl.", "pml."},
                             [&](const char* prefix) { return key.starts_with(prefix); });
}

}  // namespace

const PackedEntry* LocalGets::Owner::find_entry(std::string_view key) const {
  const auto entry = std::ranges::find(entries, key, &PackedEntry::key);
  return entry == entries.end() ? nullptr : &*entry;
}

// Each commit has all of its program's entries. The local scope includes the global keys.
void LocalGets::record_commit(ClientConnection& connection, Unpacker& unpacker) {
  const ClientHandshake& client = connection.get_handshake();
  const pmix_proc_t process = make_process_name(job_name_, client.rank);
  pmix_scope_t scope = PMIX_SCOPE_UNDEF;
  if (!unpacker.unpack_value(scope, PMIX_SCOPE) || scope != PMIX_LOCAL) return;
  std::vector<PackedEntry> entries = split_entries(unpacker.unpack_buffer().value_or(""), &process);
  if (std::ranges::any_of(entries, is_open_mpi_key, &PackedEntry::key) &&
      !std::exchange(connection.is_open_mpi, true)) {
    count_open_mpi_program(client.rank);
  }
  Owner& owner = owners_[client.rank];
  if (std::exchange(owner.encoding, client.encoding) != client.encoding) owner.entries.clear();
  std::set<std::string_view> keys;
  for (const PackedEntry& entry : entries) keys.insert(entry.key);
  std::erase_if(owner.entries, [&](const PackedEntry& entry) { return keys.contains(entry.key); });
  std::ranges::move(entries, std::back_inserter(owner.entries));
  std::string bytes;
  for (const PackedEntry& entry : owner.entries) bytes += entry.bytes;
  owner.packed_entries = pack_rank_entries(process, bytes, &process);

  std::erase_if(pending_gets_[client.rank], [&](const auto& item) {
    const PendingGet& get = *item;
    if (find_owner(*get.connection, client.rank) == nullptr) return false;
    if (!get.key.empty() && owner.find_entry(get.key) == nullptr) return false;
    send_response(get, client.rank, PMIX_SUCCESS);
    return true;
  });
}

void LocalGets::count_open_mpi_program(Rank rank) {
  Owner& owner = owners_[rank];
  if (!std::exchange(owner.has_run_open_mpi, true)) return;
  exchange_.set_program_index(rank, ++owner.program_index);
}

uint32_t LocalGets::get_min_program_index(const ClientConnection& reader) const {
  if (!reader.is_in_mpi_start()) return 0;
  return owners_.at(reader.get_handshake().rank).program_index;
}

const LocalGets::Owner* LocalGets::find_owner(const ClientConnection& reader, Rank rank) const {
  const auto entry = owners_.find(rank);
  const bool is_readable = entry != owners_.end() &&
                           entry->second.encoding == reader.get_handshake().encoding &&
                           entry->second.program_index >= get_min_program_index(reader);
  return is_readable ? &entry->second : nullptr;
}

std::pair<Rank, const PackedEntry*> LocalGets::find_entry(const ClientConnection& reader,
                                                          std::string_view key) const {
  for (const auto& [rank, owner] : owners_) {
    if (find_owner(reader, rank) == nullptr) continue;
    if (const PackedEntry* entry = owner.find_entry(key)) return {rank, entry};
  }
  return {0, nullptr};
}

bool LocalGets::start_get(ClientConnection& connection, uint32_t tag,
                          const DataExchange::Get& get) {
  const Owner* owner = find_owner(connection, get.owner);
  const bool has_key = owner != nullptr && owner->find_entry(get.key) != nullptr;
  if (!has_key && (get.key.empty() || get.key.starts_with("pmix"))) return false;
  const pmix_proc_t reader = make_process_name(job_name_, get.reader);
  PendingGet pending_get{
      connection.shared_from_this(), tag, get.key,
      pack_statuses({PMIX_SUCCESS, PMIX_ERR_NOT_FOUND, PMIX_ERR_TIMEOUT}, &reader)};
  if (has_key && !get.needs_latest_data && is_open_mpi_key(get.key) &&
      !std::exchange(connection.has_local_entries, true)) {
    std::string response = pending_get.packed_statuses.at(PMIX_SUCCESS);
    for (const auto& [rank, other_owner] : owners_) {
      if (rank != get.reader && find_owner(connection, rank) != nullptr) {
        response += other_owner.packed_entries;
      }
    }
    connection.send_response(tag, response);
  } else if (get.is_immediate && owner == nullptr && is_open_mpi_key(get.key) &&
             !connection.has_completed_fence) {
    // Open MPI's shared memory transport asks so. If only one of two ranks finds it, they hang.
    pending_get.key.clear();
    wait_for_key(std::move(pending_get), {.reader = get.reader,
                                          .owner = get.owner,
                                          .min_program_index = get.min_program_index,
                                          .is_in_mpi_start = get.is_in_mpi_start});
  } else if (has_key || get.is_immediate) {
    send_response(pending_get, get.owner, PMIX_SUCCESS);
  } else {
    wait_for_key(std::move(pending_get), get);
  }
  return true;
}

void LocalGets::send_refreshed_entries(ClientConnection& connection, uint32_t tag,
                                       Rank rank) const {
  const pmix_proc_t reader = make_process_name(job_name_, connection.get_handshake().rank);
  const pmix_status_t status = PMIX_SUCCESS;
  std::string response = pack_values(&status, 1, PMIX_STATUS, &reader);
  // Committed entries of the reader itself would replace its later puts.
  if (const Owner* owner = rank == reader.rank ? nullptr : find_owner(connection, rank)) {
    for (const PackedEntry& entry : owner->entries) response += entry.bytes;
  }
  connection.send_response(tag, response);
}

// The client's other pending gets of that owner share the response, so it has the owner's entries
// even if they lack the key.
void LocalGets::send_response(const PendingGet& get, Rank rank, pmix_status_t status) const {
  const Owner* owner = find_owner(*get.connection, rank);
  if (status == PMIX_SUCCESS && owner == nullptr) status = PMIX_ERR_NOT_FOUND;
  std::string response = get.packed_statuses.at(status);
  if (status == PMIX_SUCCESS) response += owner->packed_entries;
  get.connection->send_response(get.tag, response);
}

// The daemon times the wait, as for an owner on another node.
void LocalGets::wait_for_key(PendingGet pending_get, const DataExchange::Get& get) {
  const std::weak_ptr handle =
      pending_gets_[get.owner].emplace_back(std::make_shared<PendingGet>(std::move(pending_get)));
  exchange_.request_rank_data(
      get, [this, handle, rank = get.owner](const auto& response, const Bytes&) {
        if (handle.expired()) return;
        wait_until_clients_are_read(rank);  // this process may have been paused
        run_after_pending_calls([this, handle, rank, has_succeeded = response.has_succeeded] {
          const auto expired_get = handle.lock();
          if (!expired_get) return;
          std::erase(pending_gets_[rank], expired_get);
          send_response(*expired_get, rank, has_succeeded ? PMIX_SUCCESS : PMIX_ERR_TIMEOUT);
        });
      });
}

}  // namespace banyan::pmi
