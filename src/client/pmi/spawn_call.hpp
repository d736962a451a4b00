// Sends PMI_Spawn_multiple in the format of pmi/pmi1/spawn_parser.hpp.
#pragma once

#include <banyan/pmi.h>

#include "client/pmi/wire_client.hpp"

namespace banyan::client {

// The function's arguments. `arguments` and its entries, `info_counts` and `infos` may be null.
struct SpawnCall {
  int program_count;
  const char** commands;
  const char*** arguments;
  const int* process_counts;
  const int* info_counts;
  const PMI_keyval_t** infos;
  int preput_count;
  const PMI_keyval_t* preputs;
};

// Whether no count is negative, and no string is null or has a newline.
bool is_valid_spawn_call(const SpawnCall& call);
// Returns whether the child job has started.
bool request_spawn(WireClient& wire, const SpawnCall& call);

}  // namespace banyan::client
