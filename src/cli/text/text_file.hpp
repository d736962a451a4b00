// Text files that users write. Errors are UsageErrors.
#pragma once

#include <functional>
#include <string>
#include <string_view>

namespace banyan::cli {

std::string read_text_file(const std::string& path);

// Passes each line without its terminator (LF, CRLF or CR) or byte order mark. Adds `file_name` and
// the line number to an error of parse_line.
void parse_lines(std::string_view content, std::string_view file_name,
                 const std::function<void(std::string_view line)>& parse_line);

}  // namespace banyan::cli
