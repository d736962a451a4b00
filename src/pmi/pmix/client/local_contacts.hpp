// Gets of the contact data of the node's other ranks, from the daemon's file
// (pmi/pmix/contact_file.hpp). A rank has one round trip instead of several per peer.
//
// Open MPI puts these keys once per program. The first get after a fence maps the current file.
#pragma once

#include "pmi/pmix/common/service_client.hpp"

namespace banyan::pmi {

class LocalContacts {
 public:
  explicit LocalContacts(ServiceClient& service) : service_(service) {}

  // Before its first fence, the file might have the data of a peer's previous program.
  bool is_contact_get(const Program& caller, const ServiceClient::Get& get) const {
    return caller.has_completed_fence && is_open_mpi_key(get.key) && get.owner != kAnyOwner &&
           !get.context_id && !get.needs_latest_data && service_.is_local_rank(get.owner);
  }
  // is_contact_get must be true. The daemon answers if the file lacks the key.
  void start_get(const ProgramHandle& caller, const ServiceClient::Get& get,
                 const ServiceClient::GetCompletion& completion);

 private:
  void read_file(const ProgramHandle& caller, const ServiceClient::Get& get,
                 const ServiceClient::GetCompletion& completion);

  ServiceClient& service_;
  uint64_t fence_count_ = 0;  // the reader's, when it requested the file
  EntryList contacts_;
};

}  // namespace banyan::pmi
