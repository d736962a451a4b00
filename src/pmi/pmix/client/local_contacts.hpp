// Each rank of Open MPI reads the contact data of every other rank of its node. The first such get
// fetches that of all, so a rank has one round trip to its daemon instead of several per peer.
//
// Open MPI puts these keys once per program. The copies are dropped at the reader's next fence.
#pragma once

#include <map>

#include "pmi/pmix/common/service_client.hpp"

namespace banyan::pmi {

class LocalContacts {
 public:
  explicit LocalContacts(ServiceClient& service) : service_(service) {}

  bool is_contact_get(const ServiceClient::Get& get) const {
    return is_open_mpi_key(get.key) && get.owner != kAnyOwner && !get.context_id &&
           !get.needs_latest_data && service_.is_local_rank(get.owner);
  }

  // is_contact_get must be true for `get`.
  void start_get(const ProgramHandle& caller, ServiceClient::Get get,
                 const ServiceClient::GetCompletion& completion) {
    if (!caller->is_open_mpi || get.owner == caller->rank) {
      service_.start_get(caller, get, completion);
      return;
    }
    if (std::exchange(fence_count_, caller->ended_fence_count) != caller->ended_fence_count) {
      peer_data_.clear();
      get.extent = wire::pmi::GetExtent::NodeData;
    } else if (const auto peer = peer_data_.find(get.owner);
               peer != peer_data_.end() && peer->second.find_entry(get.key) != nullptr) {
      completion({.owner = get.owner, .data = peer->second});
      return;
    }
    service_.start_get(
        caller, get,
        [this, fence_count = fence_count_, completion](ServiceClient::GetResult result) {
          if (fence_count == fence_count_ && !result.local_peers.empty()) {
            for (auto& [rank, data] : result.local_peers) peer_data_[rank] = std::move(data);
            peer_data_[result.owner] = result.data;
          }
          completion(std::move(result));
        });
  }

 private:
  ServiceClient& service_;
  std::optional<uint64_t> fence_count_;  // the reader's, when it requested peer_data_
  std::map<Rank, EntryList> peer_data_;
};

}  // namespace banyan::pmi
