// A tree file is refused, or survives a round trip. The input edits a valid file.
#include "cli/resident/tree_file.hpp"
#include "cli/text/usage_error.hpp"
#include "fuzz/fuzz_input.hpp"

namespace banyan::test {

void run_fuzz_case(FuzzInput& input) {
  std::string content =
      R"({"format_version":1,"key":"000102030405060708090a0b0c0d0e0f",)"
      R"("root":{"addresses":["127.0.0.1"],"port":1,"incarnation":"fedcba9876543210"},)"
      R"("nodes":[{"addresses":["::1"],"port":2,"incarnation":"0000000000000002"}]})";
  while (input.remaining_bytes() > 0) {
    const auto offset = input.ConsumeIntegralInRange<size_t>(0, content.size());
    const auto size = input.ConsumeIntegralInRange<size_t>(0, content.size() - offset);
    content.replace(offset, size, input.ConsumeRandomLengthString());
  }
  std::string formatted;
  try {
    formatted = cli::format_tree_file(cli::parse_tree_file(content));
  } catch (const cli::UsageError&) {
    return;
  }
  check_invariant(cli::format_tree_file(cli::parse_tree_file(formatted)) == formatted,
                  "a round trip changes the tree file");
}

}  // namespace banyan::test
