#include "client/pmi/spawn_call.hpp"

#include <array>
#include <cstdio>
#include <cstring>

namespace banyan::client {
namespace {

using Text = std::array<char, 32>;

Text format_number(const char* prefix, int number) {
  Text text{};
  std::snprintf(text.data(), text.size(), "%s%d", prefix, number);
  return text;
}

// Calls visit(name, value) for each field of a program's block, until it returns false.
template <typename Visit>
bool visit_fields(const SpawnCall& call, int index, Visit visit) {
  const auto visit_count = [&](const char* name, int count) {
    return count >= 0 && visit(name, format_number("", count).data());
  };
  const auto visit_pairs = [&](const char* key_prefix, const char* value_prefix,
                               const PMI_keyval_t* pairs, int count) {
    for (int pair = 0; pair < count; ++pair) {
      if (pairs == nullptr || !visit(format_number(key_prefix, pair).data(), pairs[pair].key) ||
          !visit(format_number(value_prefix, pair).data(), pairs[pair].val)) {
        return false;
      }
    }
    return true;
  };
  if (!visit("mcmd", "spawn") || !visit("execname", call.commands[index]) ||
      !visit_count("nprocs", call.process_counts[index]) ||
      !visit_count("totspawns", call.program_count)) {
    return false;
  }
  const char** arguments = call.arguments == nullptr ? nullptr : call.arguments[index];
  int argument_count = 0;
  for (; arguments != nullptr && arguments[argument_count] != nullptr; ++argument_count) {
    if (!visit(format_number("arg", argument_count + 1).data(), arguments[argument_count])) {
      return false;
    }
  }
  const bool has_info = call.info_counts != nullptr && call.infos != nullptr;
  const int info_count = has_info ? call.info_counts[index] : 0;
  const int preput_count = index == 0 ? call.preput_count : 0;
  return visit_count("argcnt", argument_count) && visit_count("info_num", info_count) &&
         visit_pairs("info_key_", "info_val_", has_info ? call.infos[index] : nullptr,
                     info_count) &&
         visit_count("preput_num", preput_count) &&
         visit_pairs("preput_key_", "preput_val_", call.preputs, preput_count);
}

}  // namespace

bool is_valid_spawn_call(const SpawnCall& call) {
  const auto is_valid_field = [](const char* /*name*/, const char* value) {
    return value != nullptr && std::strchr(value, '\n') == nullptr;
  };
  for (int index = 0; index < call.program_count; ++index) {
    if (!visit_fields(call, index, is_valid_field)) return false;
  }
  return call.program_count > 0;
}

bool request_spawn(WireClient& wire, const SpawnCall& call) {
  const auto send_field = [&](const char* name, const char* value) {
    return wire.send_request({name, "=", value});
  };
  for (int index = 0; index < call.program_count; ++index) {
    if (!visit_fields(call, index, send_field)) return false;
    if (index + 1 < call.program_count && !wire.send_request({"endcmd"})) return false;
  }
  return wire.call_daemon({"endcmd"});
}

}  // namespace banyan::client
