#pragma once

#include <CLI/CLI.hpp>
#include <csignal>

#include "cli/nodes/add_nodes_command.hpp"
#include "cli/resident/commands.hpp"

namespace banyan::cli {

// Declares the subcommands that use a resident tree.
class TreeSubcommands {
 public:
  explicit TreeSubcommands(CLI::App& application);

  // Returns the exit status, or nullopt if the command line named none of them.
  std::optional<int> execute_parsed_command(const EntryPoints& entry_points);

 private:
  CLI::App& add_command(const std::string& name, const std::string& description,
                        bool requires_tree = true);
  void add_start_options(CLI::App& command);
  void add_node_commands();
  CLI::Option* add_job_ids(CLI::App& command);

  CLI::App& application_;
  std::optional<std::string> tree_path_;
  std::optional<std::string> report_path_;
  StartRequest start_;
  AddNodesRequest added_nodes_;
  std::vector<JobId> job_ids_;
  StatusDetail status_detail_;
  int signal_number_ = SIGTERM;
  std::string log_path_;
  HostList hosts_;
  IndexSet node_indexes_;
  std::optional<std::string> job_name_;
  bool is_json_ = false;
  bool resumes_queue_ = false;
  bool assumes_ended_ = false;
  bool keeps_queue_ = false;
  bool waits_for_any_ = false;
  bool follows_log_ = false;
};

// Adds the options for the job queue and for --tree to `run`, which must have all its other
// options.
void add_warm_launch_options(CLI::App& command, RunRequest& request);

}  // namespace banyan::cli
