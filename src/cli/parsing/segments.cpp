#include "cli/parsing/segments.hpp"

#include "cli/text/usage_error.hpp"

namespace banyan::cli {

std::vector<Segment> split_segments(const CLI::App& command, std::span<const std::string> words,
                                    bool is_file_line) {
  std::vector<Segment> segments;
  while (true) {
    Segment& segment = segments.emplace_back(Segment{.options = take_options(command, words)});
    segment.is_verbatim = !words.empty() && words.front() == "--";
    const auto end = segment.is_verbatim ? words.end() : std::ranges::find(words, ":");
    segment.arguments.assign(words.begin() + (segment.is_verbatim ? 1 : 0), end);
    if (segment.arguments.empty() && (segments.size() > 1 || end != words.end())) {
      throw UsageError(
          "program {} is missing after its options; use -- before a program that has ':' as an "
          "argument",
          segments.size());
    }
    if (end == words.end()) return segments;
    words = {end + 1, words.end()};
    if (!words.empty()) continue;
    if (is_file_line) return segments;
    throw UsageError(
        "no program follows the last ':'; use -- before a program that has it as an argument");
  }
}

}  // namespace banyan::cli
