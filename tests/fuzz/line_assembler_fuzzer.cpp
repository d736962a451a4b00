// Without labels, LineAssembler neither loses nor adds a byte; with labels it ends every line.
#include "core/job/line_assembler.hpp"
#include "fuzz/fuzz_input.hpp"

namespace banyan::test {

void run_fuzz_case(FuzzInput& input) {
  const LineOptions options{input.ConsumeBool(), input.ConsumeIntegralInRange<size_t>(1, 64),
                            input.ConsumeIntegralInRange<size_t>(1, 128)};
  std::string written;
  std::string expected;
  LineAssembler assembler(options, [&](OutputStream, std::string_view text) { written += text; });
  while (input.remaining_bytes() > 0) {
    const OutputSource source{0, input.draw_number(), input.ConsumeBool() ? kStdout : kStderr};
    const std::string data = input.ConsumeRandomLengthString();
    expected += data;
    data.empty() ? assembler.end_source(source) : assembler.add_output(source, data);
  }
  assembler.end_all_sources();
  check_invariant(!options.has_labels || written.empty() || written.ends_with('\n'),
                  "a labeled line is unterminated");
  std::ranges::sort(written);
  std::ranges::sort(expected);
  check_invariant(
      options.has_labels ? std::ranges::includes(written, expected) : written == expected,
      "the output has other bytes than the input");
}

}  // namespace banyan::test
