// The parts "[OPTIONS] PROGRAM [ARGUMENT...]" of a command line or of a line of a --configfile.
#pragma once

#include "cli/parsing/option_spellings.hpp"

namespace banyan::cli {

struct Segment {
  Options options;
  Arguments arguments;       // empty only if this is the only segment
  bool is_verbatim = false;  // "--" precedes the program
};

// Splits `words` at colons. A line of a file may end with one. Throws UsageError.
std::vector<Segment> split_segments(const CLI::App& command, std::span<const std::string> words,
                                    bool is_file_line);

}  // namespace banyan::cli
