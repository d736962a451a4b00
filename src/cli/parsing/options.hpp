// Helpers that declare options with CLI11.
#pragma once

#include <CLI/CLI.hpp>

#include "cli/request/tree_request.hpp"
#include "cli/text/usage_error.hpp"
#include "cli/text/value_parsers.hpp"

namespace banyan::cli {

// Adds an option that calls apply(text) for each occurrence. An error is reported with the option.
CLI::Option* add_action_option(CLI::App& command, const std::string& name,
                               const std::string& value_name,
                               std::function<void(const std::string&)> apply,
                               const std::string& description);

// Adds an option that sets `target` to parse(text).
template <typename Target, typename Parser>
CLI::Option* add_option(CLI::App& command, const std::string& name, const std::string& value_name,
                        Target& target, const Parser& parse, const std::string& description) {
  return add_action_option(
      command, name, value_name,
      [&target, parser = parse](const std::string& text) { target = parser(text); }, description);
}

// The options for hosts, the start of daemons and the network.
void add_tree_options(CLI::App& command, TreeRequest& tree);

}  // namespace banyan::cli
