// Durations, sizes, bindings and port ranges.
#include "cli/request/binding_values.hpp"
#include "cli/text/usage_error.hpp"
#include "cli/text/value_parsers.hpp"
#include "fuzz/fuzz_input.hpp"

namespace banyan::test {

void run_fuzz_case(FuzzInput& input) {
  const int parser_index = input.ConsumeIntegralInRange(0, 3);
  const std::string text = input.ConsumeRemainingBytesAsString();
  try {
    if (parser_index == 0) {
      check_invariant(cli::parse_duration(text) >= Duration::zero(), "a duration is negative");
    } else if (parser_index == 1) {
      check_invariant(cli::parse_size(text) > 0, "a size is 0");
    } else if (parser_index == 3) {
      cli::BindingRequest binding;
      cli::apply_bind_to(text, binding);
      for (const wire::ListedCpus& cpus : binding.listed_cpus) {
        check_invariant(cpus.first() + cpus.count() <= cli::kMaxCpusPerRank, "a CPU is too large");
      }
    } else {
      const cli::PortRange range = cli::parse_port_range(text);
      check_invariant(range.first > 0 && range.first <= range.last, "a port range is invalid");
    }
  } catch (const cli::UsageError&) {
    return;
  }
}

}  // namespace banyan::test
