// Gets whose owner is another rank of this node. They are answered from the owner's commits, which
// have keys of the local scope that the store lacks. The library would give up at the owner's first
// commit, whatever its keys, or after 2 s.
//
// In MPI_Init, each Open MPI rank gets every local rank's data, which would be a quadratic number
// of round trips to one thread. So its first such get is answered with all of it. Other clients get
// only what they ask for: they cache it, and would miss a later replacement.
#pragma once

#include <map>

#include "pmi/pmix/helper/client_connection.hpp"
#include "pmi/pmix/helper/data_exchange.hpp"
#include "pmi/pmix/helper/packed_entries.hpp"

namespace banyan::pmi {

// Used only on the library's thread.
class LocalGets {
 public:
  LocalGets(DataExchange& exchange, std::string job_name)
      : exchange_(exchange), job_name_(std::move(job_name)) {}

  // `unpacker` has read the command.
  void record_commit(ClientConnection& connection, Unpacker& unpacker);
  // Returns false to leave the get to the library.
  bool start_get(ClientConnection& connection, uint32_t tag, const DataExchange::Get& get);
  void send_refreshed_entries(ClientConnection& connection, uint32_t tag, Rank rank) const;
  // Returns the lowest local rank that has `key`, and its entry, which is nullptr if none has.
  std::pair<Rank, const PackedEntry*> find_entry(const ClientConnection& reader,
                                                 std::string_view key) const;
  // The lowest program index of the data that `reader` may get. Open MPI's asynchronous start-up
  // reads contact data without a fence, and that of the owner's previous program is obsolete.
  uint32_t get_min_program_index(const ClientConnection& reader) const;

 private:
  struct Owner {
    const PackedEntry* find_entry(std::string_view key) const;

    uint32_t program_index = 0;  // see pmi/pmix/rank_data.hpp
    bool has_run_open_mpi = false;
    std::string encoding;
    std::vector<PackedEntry> entries;  // of all its programs
    std::string packed_entries;        // as in a get's response
  };
  struct PendingGet {
    std::shared_ptr<ClientConnection> connection;
    uint32_t tag = 0;
    std::string key;  // empty: any commit will do
    // The library knows a client's encoding only while it is connected.
    std::map<pmix_status_t, std::string> packed_statuses;
  };

  void count_open_mpi_program(Rank rank);
  // Returns nullptr unless `rank` has committed data that `reader` may get.
  const Owner* find_owner(const ClientConnection& reader, Rank rank) const;
  void send_response(const PendingGet& get, Rank rank, pmix_status_t status) const;
  void wait_for_key(PendingGet pending_get, const DataExchange::Get& get);

  DataExchange& exchange_;
  std::string job_name_;
  std::map<Rank, Owner> owners_;
  std::map<Rank, std::vector<std::shared_ptr<PendingGet>>> pending_gets_;  // by owner
};

}  // namespace banyan::pmi
