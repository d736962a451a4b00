#pragma once

#include <CLI/CLI.hpp>

#include "cli/resident/commands.hpp"

namespace banyan::cli {

// Declares start, stop, wait, kill and status.
class TreeSubcommands {
 public:
  explicit TreeSubcommands(CLI::App& application);

  // Returns the exit status, or nullopt if the command line named none of them.
  std::optional<int> execute_parsed_command(const EntryPoints& entry_points);

 private:
  CLI::App& add_command(const std::string& name, const std::string& description,
                        bool requires_tree = true);
  void add_start_options(CLI::App& command);
  void add_job_ids(CLI::App& command);

  CLI::App& application_;
  std::optional<std::string> tree_path_;
  std::optional<std::string> report_path_;
  StartRequest start_;
  std::vector<JobId> job_ids_;
  StatusDetail status_detail_;
  bool is_json_ = false;
};

// Adds --tree and --detach to `run`, which must have all its other options.
void add_warm_launch_options(CLI::App& command, RunRequest& request);

}  // namespace banyan::cli
