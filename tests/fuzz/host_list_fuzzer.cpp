// Host lists and host files.
#include "cli/hosts/host_list.hpp"
#include "cli/text/usage_error.hpp"
#include "fuzz/fuzz_input.hpp"

namespace banyan::test {

void run_fuzz_case(FuzzInput& input) {
  const bool is_file = input.ConsumeBool();
  const std::string text = input.ConsumeRemainingBytesAsString();
  cli::HostList hosts;
  try {
    hosts = is_file ? cli::parse_host_file(text, "hosts") : cli::parse_host_list(text);
  } catch (const cli::UsageError&) {
    return;
  }
  for (const cli::Host& host : hosts) {
    check_invariant(!host.name.empty() && host.name[0] != '-', "a name is empty or an ssh option");
    check_invariant(host.name.find_first_of(" \t\r\n;&|$`'\"\\<>()") == std::string::npos,
                    "a name contains shell syntax");
    check_invariant(host.slot_count != 0U, "slot_count is 0");
  }
}

}  // namespace banyan::test
