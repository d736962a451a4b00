#include "pmi/pmi1/spawn_parser.hpp"

#include <fmt/format.h>

#include <charconv>
#include <stdexcept>

namespace banyan::pmi {

void SpawnParser::add_line(std::string_view line) {
  size_ += line.size() + 1;
  if (line == "endcmd") {
    const uint32_t program_count = take_count("totspawns");
    add_program();
    fields_.erase("mcmd");
    fields_.erase("spawnssofar");
    if (!fields_.empty()) refuse_line(fields_.begin()->first + '=' + fields_.begin()->second);
    fields_.clear();
    is_complete_ = request_.programs.size() >= program_count;
    return;
  }
  if (line.empty() && fields_.empty()) return;
  const size_t separator = line.find('=');
  if (separator == std::string_view::npos ||
      !fields_.emplace(line.substr(0, separator), line.substr(separator + 1)).second) {
    refuse_line(line);
  }
}

// MPICH does not escape a newline, so the text after it arrives as a line of the request.
void SpawnParser::refuse_line(std::string_view line) {
  if (!request_.error.empty()) return;
  request_.error = fmt::format(
      "a program, argument or info value has a newline, which PMI-1 cannot carry, before '{:.64}'",
      line);
}

std::string SpawnParser::take_field(const std::string& name) {
  auto field = fields_.extract(name);
  if (!field) throw std::invalid_argument("a spawn request lacks " + name);
  return std::move(field.mapped());
}

// An absent count is 0.
uint32_t SpawnParser::take_count(const std::string& name) {
  if (!fields_.contains(name)) return 0;
  const std::string text = take_field(name);
  uint32_t count = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), count);
  if (error != std::errc() || end != text.data() + text.size()) {
    throw std::invalid_argument(fmt::format("{} of a spawn request is not a count", name));
  }
  return count;
}

void SpawnParser::add_program() {
  auto& program = request_.programs.emplace_back(std::make_unique<wire::SpawnProgramT>());
  program->rank_count = take_count("nprocs");
  program->arguments = {take_field("execname")};
  for (uint32_t index = 0, count = take_count("argcnt"); index < count; ++index) {
    program->arguments.push_back(take_field(fmt::format("arg{}", index + 1)));
  }
  auto& info = infos_.emplace_back();
  for (uint32_t index = 0, count = take_count("info_num"); index < count; ++index) {
    const std::string key = take_field(fmt::format("info_key_{}", index));
    info[key] = take_field(fmt::format("info_val_{}", index));
  }
  // Older clients repeat the pairs in each block.
  const bool is_repetition = !request_.initial_values.empty();
  for (uint32_t index = 0, count = take_count("preput_num"); index < count; ++index) {
    wire::KeyValueT pair{.key = take_field(fmt::format("preput_key_{}", index)),
                         .value = take_field(fmt::format("preput_val_{}", index))};
    if (is_repetition) continue;
    request_.initial_values.push_back(std::make_unique<wire::KeyValueT>(std::move(pair)));
  }
}

}  // namespace banyan::pmi
