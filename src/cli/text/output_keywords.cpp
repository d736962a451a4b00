#include "cli/text/output_keywords.hpp"

#include <algorithm>
#include <array>
#include <cctype>
#include <vector>

#include "cli/text/usage_error.hpp"

namespace banyan::cli {
namespace {

// Open MPI's directives and qualifiers.
constexpr auto kLabelKeywords = std::to_array<std::string_view>({"tag", "rank"});
constexpr auto kOtherKeywords = std::to_array<std::string_view>(
    {"raw", "tag-detailed", "tag-fullname", "timestamp", "xml", "merge", "merge-stderr-to-stdout",
     "copy", "nocopy", "dir=", "directory=", "file=", "filename="});

// Each is in lower case, and ends after its equals sign if it has one.
std::vector<std::string> split_words(std::string_view text) {
  std::vector<std::string> words(1);
  for (const unsigned char character : text) {
    if (character == ',' || character == ':') {
      words.emplace_back();
    } else if (!words.back().ends_with('=')) {
      words.back() += static_cast<char>(std::tolower(character));
    }
  }
  std::erase(words, "");
  return words;
}

bool is_label_keyword(std::string_view word) {
  return std::ranges::count(kLabelKeywords, word) != 0;
}

bool is_keyword(std::string_view word) {
  return is_label_keyword(word) || std::ranges::count(kOtherKeywords, word) != 0;
}

}  // namespace

OutputDirective parse_output_directive(std::string_view option_name, const std::string& value) {
  const std::vector<std::string> words = split_words(value);
  if (words.empty()) return {value};
  if (words.size() == 1 && (words[0] == kLauncherStreamPattern || words[0] == kDiscardPattern)) {
    return {words[0]};
  }
  if (value.find_first_not_of("0123456789") == std::string::npos) {
    throw UsageError(
        "{0} {1}: showing only one rank's output is not supported; for a file, use ./{1}",
        option_name, value);
  }
  if (!std::ranges::all_of(words, is_keyword)) return {value};
  OutputDirective directive{std::string(kLauncherStreamPattern)};
  for (const std::string& word : words) {
    if (is_label_keyword(word)) {
      directive.has_labels = true;
    } else if (word == "raw") {
      directive.is_unbuffered = true;
    } else {
      throw UsageError("{}: Open MPI's keyword {:?} is not supported; for a file, use ./{}",
                       option_name, word, value);
    }
  }
  return directive;
}

}  // namespace banyan::cli
