// The programs of a job, and the files that list them. Errors are UsageErrors.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "cli/hosts/placement.hpp"
#include "core/base/index_set.hpp"

namespace banyan::cli {

using Arguments = std::vector<std::string>;

// A program with neither rank_count nor ranks takes the remaining ranks.
struct ProgramRequest {
  Arguments arguments;  // the program, then its arguments
  std::optional<uint32_t> rank_count;
  std::vector<IndexRange> ranks;  // in the order that %o counts
  bool has_placeholders = false;  // as in wire::Program
  std::vector<std::string> environment;
  bool has_export_list = false;  // replaces the variables of the job's --export
  std::string working_directory;
  std::optional<uint32_t> cpus_per_rank;
  std::optional<wire::GpuBindingT> gpu_binding;
  std::optional<PlacementRequest> placement;  // absent: that of the job
};

enum class WordSyntax : uint8_t {
  kShell,       // quotes and backslashes, but no expansion; a word that starts with # is a comment
  kConfigFile,  // comments likewise, and double quotes around a whole word; nothing else is special
  kAppFile,     // Open MPI's: // begins a comment too, and a word in double quotes is refused
  // srun's: single quotes and backslashes, and only whole lines are comments. From the second word
  // on, each % is doubled that does not begin %t or %o, or is quoted or escaped.
  kMultiProgram,
};

// Splits at blanks. Refuses a quote or comment that `syntax` would pass on as several arguments.
Arguments split_words(std::string_view line, WordSyntax syntax = WordSyntax::kShell);

// Passes the words of each line that has some. A backslash at the end of a line continues it.
void parse_word_lines(std::string_view content, std::string_view file_name, WordSyntax syntax,
                      const std::function<void(const Arguments& words)>& parse_words);

// Lines of "RANKS PROGRAM [ARGUMENT...]". `extra_arguments` are appended to each program's.
std::vector<ProgramRequest> parse_multi_program_file(std::string_view content,
                                                     std::string_view file_name,
                                                     std::span<const std::string> extra_arguments);

// The number of ranks that `programs` determine, or nullopt if one takes the remaining ranks.
std::optional<uint64_t> count_program_ranks(const std::vector<ProgramRequest>& programs);

// Returns `programs` with their `ranks` in a job of rank_count ranks. One whose placeholders a
// daemon cannot expand, because they are in its name or its ranks are not ascending, becomes one
// per rank.
std::vector<ProgramRequest> assign_program_ranks(const std::vector<ProgramRequest>& programs,
                                                 uint32_t rank_count);

}  // namespace banyan::cli
