#include "cli/request/program_request.hpp"

#include <algorithm>

#include "cli/text/text_file.hpp"
#include "cli/text/usage_error.hpp"
#include "cli/text/value_parsers.hpp"
#include "core/base/placeholders.hpp"
#include "core/base/types.hpp"

namespace banyan::cli {
namespace {

constexpr std::string_view kBlanks = " \t";
constexpr std::string_view kBlanksAfterBackslash =
    "blanks follow the backslash at the end of the line";

class LineContinuation : public UsageError {
 public:
  LineContinuation() : UsageError("the last line cannot end with a backslash") {}
};

bool is_blank(std::string_view text) {
  return text.find_first_not_of(kBlanks) == std::string_view::npos;
}

// Removes the characters up to the next blank from `line`.
std::string_view take_field(std::string_view& line) {
  const std::string_view field = line.substr(0, line.find_first_of(kBlanks));
  line.remove_prefix(field.size());
  return field;
}

// Removes the word at the start of `line`, with the quotes and backslashes of a shell or of srun.
std::string take_quoted_word(std::string_view& line, WordSyntax syntax, bool has_placeholders) {
  std::string word;
  char quote = 0;
  bool has_open_double_quote = false;  // which srun passes on
  while (!line.empty() && (quote != 0 || kBlanks.find(line.front()) == std::string_view::npos)) {
    char character = line.front();
    const bool is_placeholder = quote != '\'' && (line.starts_with("%t") || line.starts_with("%o"));
    line.remove_prefix(1);
    const bool is_quote = character == '\'' || (character == '"' && syntax == WordSyntax::kShell);
    if (quote == 0 ? is_quote : character == quote) {
      quote = quote == 0 ? character : '\0';
      continue;
    }
    if (character == '"' && quote == 0) has_open_double_quote = !has_open_double_quote;
    const bool is_escapable =
        quote == 0 || (quote == '"' && (line.starts_with('"') || line.starts_with('\\')));
    if (character == '\\' && line.empty()) throw LineContinuation();
    if (character == '\\' && is_escapable) {
      if (is_blank(line)) throw UsageError("{}", kBlanksAfterBackslash);
      character = line.front();
      line.remove_prefix(1);
    }
    word.append(character == '%' && has_placeholders && !is_placeholder ? 2 : 1, character);
  }
  if (quote != 0) throw UsageError("the quote {} is not closed", quote);
  if (has_open_double_quote) {
    throw UsageError(
        "as in srun, double quotes do not group words; use single quotes, or write \\\"");
  }
  return word;
}

// Hydra, mpirun and PALS split at blanks and change nothing. Intel MPI also groups by double
// quotes.
std::string take_config_word(std::string_view& line) {
  if (line.starts_with('"')) {
    const size_t end = line.find('"', 1);
    if (end == std::string_view::npos && line.ends_with('\\')) throw LineContinuation();
    if (end == std::string_view::npos) throw UsageError("the quote \" is not closed");
    const std::string word(line.substr(1, end - 1));
    line.remove_prefix(end + 1);
    if (!take_field(line).empty()) {
      throw UsageError("a blank must follow the closing quote of \"{}\"", word);
    }
    return word;
  }
  const std::string_view word = take_field(line);
  if (word.ends_with('\\') && line.empty()) throw LineContinuation();
  if (word.ends_with('\\') && is_blank(line)) throw UsageError("{}", kBlanksAfterBackslash);
  const bool has_open_quote =
      std::ranges::count(word, '"') % 2 != 0 ||
      (word.find("='") != std::string_view::npos && std::ranges::count(word, '\'') % 2 != 0);
  if (word.starts_with('\'') || has_open_quote) {
    throw UsageError(
        "the quote in {} would not group words, as in mpiexec; put double quotes around the whole "
        "argument",
        word);
  }
  return std::string(word);
}

void append_rank_programs(const ProgramRequest& program, std::vector<ProgramRequest>& programs) {
  ProgramRequest single = program;
  single.has_placeholders = false;
  uint32_t offset = 0;
  for (const IndexRange range : program.ranks) {
    for (Rank rank = range.first; rank < range.end; ++rank, ++offset) {
      single.ranks = {{rank, rank + 1}};
      std::ranges::transform(
          program.arguments, single.arguments.begin(), [&](const auto& argument) {
            return expand_placeholders(argument, [&](char letter) {
              return letter == '%' ? "%" : std::to_string(letter == 't' ? rank : offset);
            });
          });
      programs.push_back(single);
    }
  }
}

bool has_placeholder(std::string_view text, char letter) {
  bool is_found = false;
  expand_placeholders(text, [&](char other) {
    is_found |= other == letter;
    return std::nullopt;
  });
  return is_found;
}

bool needs_rank_programs(const ProgramRequest& program) {
  if (!program.has_placeholders) return false;
  const auto has_offset = [](const std::string& text) { return has_placeholder(text, 'o'); };
  return program.arguments.front().find('%') != std::string::npos ||
         (!std::ranges::is_sorted(program.ranks) &&
          std::ranges::any_of(program.arguments, has_offset));
}

}  // namespace

Arguments split_words(std::string_view line, WordSyntax syntax) {
  const bool is_srun = syntax == WordSyntax::kMultiProgram;
  Arguments words;
  while (true) {
    line.remove_prefix(std::min(line.find_first_not_of(kBlanks), line.size()));
    if (line.empty() || (line.starts_with('#') && (words.empty() || !is_srun))) return words;
    if (line.substr(0, line.find_first_of(kBlanks)) == "#") {
      throw UsageError("as in srun, a comment needs a line of its own; write '#' for an argument");
    }
    if (syntax == WordSyntax::kAppFile && line.starts_with("//")) return words;
    if (syntax == WordSyntax::kAppFile && line.starts_with('"')) {
      throw UsageError(
          "Open MPI would pass on the double quotes of {}; use --configfile to group words, or "
          "give "
          "the argument on the command line",
          take_field(line));
    }
    words.push_back(syntax == WordSyntax::kConfigFile || syntax == WordSyntax::kAppFile
                        ? take_config_word(line)
                        : take_quoted_word(line, syntax, is_srun && !words.empty()));
  }
}

void parse_word_lines(std::string_view content, std::string_view file_name, WordSyntax syntax,
                      const std::function<void(const Arguments&)>& parse_words) {
  std::string text;  // of the lines that are continued
  parse_lines(content, file_name, [&](std::string_view line) {
    text += line;
    try {
      if (const Arguments words = split_words(text, syntax); !words.empty()) {
        parse_words(words);
      }
      text.clear();
    } catch (const LineContinuation&) {
      text.pop_back();
    }
  });
  if (!text.empty()) throw UsageError("{}: {}", file_name, LineContinuation().what());
}

std::vector<ProgramRequest> parse_multi_program_file(std::string_view content,
                                                     std::string_view file_name,
                                                     std::span<const std::string> extra_arguments) {
  std::vector<ProgramRequest> programs;
  IndexSet listed_ranks;
  constexpr Rank kMaxRank = kMaxNodeCount * kMaxRanksPerNode - 1;
  parse_word_lines(content, file_name, WordSyntax::kMultiProgram, [&](const Arguments& words) {
    if (words.size() < 2) throw UsageError("expected RANKS PROGRAM [ARGUMENT...]");
    if (!programs.empty() && programs.back().ranks.empty()) {
      throw UsageError("the line with * must be the last");
    }
    ProgramRequest program{.arguments = {words.begin() + 1, words.end()}, .has_placeholders = true};
    if (words.front() != "*") program.ranks = parse_index_ranges(words.front(), kMaxRank);
    for (const IndexRange range : program.ranks) {
      if (listed_ranks.intersects(range)) {
        throw UsageError("ranks {} already have a program",
                         (listed_ranks & IndexSet(range)).to_string());
      }
      listed_ranks.insert(range);
    }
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
      count = std::max<uint64_t>(count, std::ranges::max(program.ranks).end);
    } else {
      return std::nullopt;
    }
  }
  return count;
}

std::vector<ProgramRequest> assign_program_ranks(const std::vector<ProgramRequest>& programs,
                                                 uint32_t rank_count) {
  std::vector<ProgramRequest> assigned_programs;
  IndexSet remaining_ranks({0, rank_count});
  Rank next_rank = 0;
  for (ProgramRequest program : programs) {
    if (program.rank_count) {
      program.ranks = {{next_rank, next_rank + *program.rank_count}};
      next_rank += *program.rank_count;
    }
    if (program.ranks.empty()) program.ranks = remaining_ranks.get_ranges();
    const IndexSet ranks = IndexSet::from_ranges(program.ranks);
    if (!remaining_ranks.contains(ranks)) {
      throw UsageError("{} is given for ranks {}, but the job has {} rank(s)",
                       program.arguments.front(), ranks.to_string(), rank_count);
    }
    remaining_ranks = remaining_ranks - ranks;
    if (needs_rank_programs(program)) {
      append_rank_programs(program, assigned_programs);
    } else {
      assigned_programs.push_back(std::move(program));
    }
  }
  if (!remaining_ranks.empty()) {
    throw UsageError("no program is given for ranks {}", remaining_ranks.to_string());
  }
  return assigned_programs;
}

}  // namespace banyan::cli
