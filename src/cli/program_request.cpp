#include "cli/program_request.hpp"

#include "cli/hosts/host_pattern.hpp"
#include "cli/parsing/text_file.hpp"
#include "cli/parsing/value_parsers.hpp"
#include "cli/usage_error.hpp"
#include "core/base/placeholders.hpp"
#include "core/base/types.hpp"

namespace banyan::cli {
namespace {

constexpr std::string_view kBlanks = " \t";

// Removes the word at the start of `line`.
std::string take_word(std::string_view& line, bool has_placeholders) {
  std::string word;
  char quote = 0;
  while (!line.empty() && (quote != 0 || line.find_first_of(kBlanks) != 0)) {
    char character = line.front();
    const bool is_placeholder = quote != '\'' && (line.starts_with("%t") || line.starts_with("%o"));
    line.remove_prefix(1);
    if (quote == 0 ? character == '"' || character == '\'' : character == quote) {
      quote = quote == 0 ? character : '\0';
      continue;
    }
    const bool is_escapable = quote == 0 || (quote == '"' && line.find_first_of("\"\\") == 0);
    if (character == '\\' && is_escapable) {
      if (line.empty()) throw UsageError("a line cannot end with a backslash");
      character = line.front();
      line.remove_prefix(1);
    }
    word.append(character == '%' && has_placeholders && !is_placeholder ? 2 : 1, character);
  }
  if (quote != 0) throw UsageError("the quote {} is not closed", quote);
  return word;
}

// "0,2-5"
IndexSet parse_rank_ranges(std::string_view text) {
  constexpr Rank kMaxRank = kMaxNodeCount * kMaxRanksPerNode - 1;
  IndexSet ranks;
  for (const std::string_view range : split_fields(text, ",")) {
    const size_t dash = range.find('-');
    const auto first = static_cast<Rank>(parse_integer(range.substr(0, dash), 0, kMaxRank));
    const auto last = static_cast<Rank>(parse_integer(range.substr(dash + 1), first, kMaxRank));
    ranks.insert({first, last + 1});
  }
  if (ranks.empty()) throw UsageError("{:?} is not a list of ranks such as 0,2-5 or *", text);
  return ranks;
}

}  // namespace

Arguments split_words(std::string_view line, bool has_placeholders) {
  Arguments words;
  while (true) {
    line.remove_prefix(std::min(line.find_first_not_of(kBlanks), line.size()));
    if (line.empty() || line.starts_with('#')) return words;
    words.push_back(take_word(line, has_placeholders && words.size() >= 2));
  }
}

std::vector<ProgramRequest> parse_multi_program_file(std::string_view content,
                                                     std::string_view file_name,
                                                     std::span<const std::string> extra_arguments) {
  std::vector<ProgramRequest> programs;
  IndexSet listed_ranks;
  parse_lines(content, file_name, [&](std::string_view line) {
    const Arguments words = split_words(line, /*has_placeholders=*/true);
    if (words.empty()) return;
    if (words.size() < 2) throw UsageError("expected RANKS PROGRAM [ARGUMENT...]");
    if (!programs.empty() && programs.back().ranks.empty()) {
      throw UsageError("the line with * must be the last");
    }
    ProgramRequest program{.arguments = {words.begin() + 1, words.end()}, .has_placeholders = true};
    if (words.front() != "*") program.ranks = parse_rank_ranges(words.front());
    if (const IndexSet repeated = program.ranks & listed_ranks; !repeated.empty()) {
      throw UsageError("ranks {} already have a program", repeated.to_string());
    }
    listed_ranks |= program.ranks;
    for (const std::string& argument : extra_arguments) {
      program.arguments.push_back(escape_placeholders(argument));
    }
    programs.push_back(std::move(program));
  });
  if (programs.empty()) throw UsageError("{} contains no program", file_name);
  return programs;
}

std::optional<uint64_t> count_program_ranks(const std::vector<ProgramRequest>& programs) {
  uint64_t count = 0;
  for (const ProgramRequest& program : programs) {
    if (program.rank_count) {
      count += *program.rank_count;
    } else if (!program.ranks.empty()) {
      count = std::max<uint64_t>(count, program.ranks.get_ranges().back().end);
    } else {
      return std::nullopt;
    }
  }
  return count;
}

std::vector<IndexSet> assign_program_ranks(const std::vector<ProgramRequest>& programs,
                                           uint32_t rank_count) {
  std::vector<IndexSet> rank_sets;
  IndexSet remaining_ranks({0, rank_count});
  Rank next_rank = 0;
  for (const ProgramRequest& program : programs) {
    IndexSet ranks = program.ranks.empty() ? remaining_ranks : program.ranks;
    if (program.rank_count) {
      ranks = IndexSet({next_rank, next_rank + *program.rank_count});
      next_rank += *program.rank_count;
    }
    if (!remaining_ranks.contains(ranks)) {
      throw UsageError("{} is given for ranks {}, but the job has {} rank(s)",
                       program.arguments.front(), ranks.to_string(), rank_count);
    }
    remaining_ranks = remaining_ranks - ranks;
    rank_sets.push_back(std::move(ranks));
  }
  if (!remaining_ranks.empty()) {
    throw UsageError("no program is given for ranks {}", remaining_ranks.to_string());
  }
  return rank_sets;
}

}  // namespace banyan::cli
