// /proc/net/unix, in which other users choose names.
#include <unistd.h>

#include "fuzz/fuzz_input.hpp"
#include "net/local/status_socket.hpp"

namespace banyan::test {

void run_fuzz_case(FuzzInput& input) {
  const std::string prefix = "banyan/" + std::to_string(::geteuid()) + "/";
  std::string table = input.ConsumeRandomLengthString();
  while (input.remaining_bytes() > 0) table += " @" + prefix + input.ConsumeRandomLengthString();
  for (const std::string& name : net::find_status_socket_names(table)) {
    check_invariant(name.starts_with(prefix) && name.size() <= prefix.size() + 16,
                    "a name has another prefix or is too long");
    check_invariant(table.find(name) != std::string::npos, "a name is not in the table");
  }
}

}  // namespace banyan::test
