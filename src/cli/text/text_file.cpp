#include "cli/text/text_file.hpp"

#include <array>
#include <cerrno>
#include <fstream>
#include <system_error>

#include "cli/text/usage_error.hpp"

namespace banyan::cli {
namespace {

constexpr size_t kMaxFileSize = size_t{256} << 20;
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

// Removes the first line and its terminator from `text`.
std::string_view take_line(std::string_view& text) {
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  const std::string_view line = text.substr(0, text.find_first_of("\r\n"));
  text.remove_prefix(line.size());
  if (text.starts_with('\r')) text.remove_prefix(1);
  if (text.starts_with('\n')) text.remove_prefix(1);
  return line;
}

}  // namespace

std::string read_text_file(const std::string& path) {
  std::ifstream file(path, std::ios::binary);
  std::string content;
  std::array<char, 65536> buffer{};
  while (file.read(buffer.data(), buffer.size()).gcount() > 0) {
    content.append(buffer.data(), static_cast<size_t>(file.gcount()));
    if (content.size() >= kMaxFileSize) {
      throw UsageError("{} reaches the limit of {} MiB", path, kMaxFileSize >> 20);
    }
  }
  if (!file.eof()) {
    throw UsageError("cannot read {}: {}", path, std::generic_category().message(errno));
  }
  return content;
}

void parse_lines(std::string_view content, std::string_view file_name,
                 const std::function<void(std::string_view)>& parse_line) {
  if (content.find('\0') != std::string_view::npos) {
    throw UsageError("{} contains NUL bytes; save it as UTF-8 text", file_name);
  }
  for (size_t line_number = 1; !content.empty(); ++line_number) {
    try {
      parse_line(take_line(content));
    } catch (const UsageError& error) {
      throw UsageError("{}:{}: {}", file_name, line_number, error.what());
    }
  }
}

}  // namespace banyan::cli
