// Each rank of Open MPI reads the contact data of every other rank of its node, about 4 KB each. So
// the daemon writes that to a file, which banyan's own clients map (client/local_contacts.hpp).
//
// The file is an EntryList of the local ranks' entries with keys of Open MPI. An entry's flags are
// its rank, and ascend. A file never changes: after a commit the next request replaces it.
#pragma once

#include "pmi/pmix/direct_gets.hpp"

namespace banyan::pmi {

class ContactFile {
 public:
  // Returns the path of a file in `directory` that is current, or nullopt if it cannot be written.
  std::optional<std::string> update_file(const CommitTable& commits, const std::string& directory);

 private:
  std::optional<std::string> path_;
  std::optional<uint64_t> commit_count_;  // of all ranks, at the last attempt to write
};

}  // namespace banyan::pmi
