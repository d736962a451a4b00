// What the PMI-1 server must know about the libraries of its clients.
#pragma once

#include <sys/types.h>

#include <optional>
#include <string>

namespace banyan::pmi {

// Whether `pid` has loaded MPICH 4.2 or later. Earlier releases send the same requests, but read
// lines of at most 1,024 bytes, and up to 4.0 ask for no topology file.
bool has_mpich_4_2_or_later(pid_t pid);

// The path of the libpmi that belongs to this executable, if it is installed.
std::optional<std::string> find_pmi_library();

}  // namespace banyan::pmi
