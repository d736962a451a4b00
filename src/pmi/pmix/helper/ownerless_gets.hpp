// Gets with PMIX_RANK_UNDEF. They search the local ranks' commits, and then the fenced data of all
// ranks. Until its timeout, a get searches again after each local commit and each fence.
#pragma once

#include <future>
#include <map>

#include "pmi/pmix/helper/client_connection.hpp"
#include "pmi/pmix/helper/data_exchange.hpp"

namespace banyan::pmi {

// Used only on the library's thread.
class OwnerlessGets {
 public:
  void start_get(ClientConnection& connection, uint32_t tag, DataExchange::Get get);
  void handle_commit();
  void handle_completed_fence();
  void remove_client(const ClientConnection& connection);

 private:
  struct PendingGet {
    std::shared_ptr<ClientConnection> connection;
    uint32_t tag = 0;
    DataExchange::Get get;
    std::optional<std::promise<void>>
        timer_cancellation;  // its destruction ends the timer's thread
  };

  // Does nothing if the timer is running.
  void start_timer(uint64_t id);
  void search_commits(uint64_t id);
  // Completes the get in a later task: with the entry, or else with `failure_status` if it is
  // given.
  void search_fenced_data(uint64_t id, std::optional<pmix_status_t> failure_status);
  void complete_get(uint64_t id, std::string_view response);

  std::map<uint64_t, PendingGet> gets_;  // by id
  uint64_t get_count_ = 0;
};

}  // namespace banyan::pmi
