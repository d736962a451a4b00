#include "pmi/pmi1/spawn_parser.hpp"

#include <fmt/format.h>

#include <charconv>
#include <stdexcept>

namespace banyan::pmi {

bool SpawnParser::add_line(std::string_view line) {
  size_ += line.size() + 1;
  if (line == "endcmd") {
    add_program();
    const bool is_last = request_.programs.size() >= get_count("totspawns");
    fields_.clear();
    return is_last;
  }
  if (line.empty()) return false;
  const size_t separator = line.find('=');
  if (separator == std::string_view::npos) {
    throw std::invalid_argument("a line of a spawn request is not NAME=VALUE");
  }
  fields_.insert_or_assign(std::string(line.substr(0, separator)), line.substr(separator + 1));
  return false;
}

const std::string& SpawnParser::get_field(const std::string& name) const {
  const auto field = fields_.find(name);
  if (field == fields_.end()) throw std::invalid_argument("a spawn request lacks " + name);
  return field->second;
}

// An absent count is 0.
uint32_t SpawnParser::get_count(const std::string& name) const {
  if (!fields_.contains(name)) return 0;
  const std::string& text = get_field(name);
  uint32_t count = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), count);
  if (error != std::errc() || end != text.data() + text.size()) {
    throw std::invalid_argument(fmt::format("{} of a spawn request is not a count", name));
  }
  return count;
}

void SpawnParser::add_program() {
  auto& program = request_.programs.emplace_back(std::make_unique<wire::SpawnProgramT>());
  program->rank_count = get_count("nprocs");
  program->arguments = {get_field("execname")};
  for (uint32_t index = 0; index < get_count("argcnt"); ++index) {
    program->arguments.push_back(get_field(fmt::format("arg{}", index + 1)));
  }
  auto& info = infos_.emplace_back();
  for (uint32_t index = 0; index < get_count("info_num"); ++index) {
    info[get_field(fmt::format("info_key_{}", index))] =
        get_field(fmt::format("info_val_{}", index));
  }
  // Older clients repeat the pairs in each block.
  if (!request_.initial_values.empty()) return;
  for (uint32_t index = 0; index < get_count("preput_num"); ++index) {
    request_.initial_values.push_back(std::make_unique<wire::KeyValueT>(
        wire::KeyValueT{.key = get_field(fmt::format("preput_key_{}", index)),
                        .value = get_field(fmt::format("preput_val_{}", index))}));
  }
}

}  // namespace banyan::pmi
