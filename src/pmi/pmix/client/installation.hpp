// The hook (pmi/pmix/preload) calls banyan_install_pmix_client when the process has loaded a
// libpmix. From then on, each function that the client exports replaces the one of that library: in
// its symbol table, for dlsym and for later bindings, and wherever the loader has stored its
// address.
#pragma once

namespace banyan::pmi {

// Returns libpmix's own definition of the function `name`, or nullptr.
void* find_original_function(const char* name);

// Returns a new reference to the client, for dlsym and dlclose.
void* open_client_library();

}  // namespace banyan::pmi
