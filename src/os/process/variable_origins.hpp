// Each variable of a rank comes from the user, from its node or from the launch. A daemon records
// in kOriginsVariable how the rank's environment differs from the user's, so that a launcher in the
// rank can undo that. A value that the rank has changed since is the user's again.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace banyan::os {

inline constexpr std::string_view kOriginsVariable = "BANYAN_VARIABLE_ORIGINS";

// The entry that identifies the batch job of `environment`, or an empty string.
std::string find_scheduler_job(std::span<const std::string> environment);

enum class VariableOrigin : char { kLaunch = 'l', kNode = 'n' };

// Builds the kOriginsVariable of the ranks of one program on one node.
class OriginRecorder {
 public:
  // `user_environment` comes from launch_host. `node_environment` is the same after the node's
  // changes. `program_environment` has the user's variables that override both.
  OriginRecorder(std::string_view launch_host, std::span<const std::string> user_environment,
                 std::span<const std::string> node_environment,
                 std::span<const std::string> program_environment);

  // Call it once. `shared_environment` and the names of rank_variables are equal for all ranks.
  void add_shared_environment(std::span<const std::string> shared_environment,
                              std::span<const std::string> rank_variables);
  // Returns the entry of a rank, which also has these variables.
  std::string make_variable(std::span<const std::string> launch_variables,
                            std::span<const std::string> node_variables) const;

 private:
  // `entry` is NAME=VALUE, or NAME if the variable is removed.
  void append_change(VariableOrigin origin, std::string_view entry, std::string& record) const;

  std::map<std::string, std::string, std::less<>> user_entries_;  // by name
  std::set<std::string, std::less<>> node_names_;
  std::string shared_record_;
};

struct UserEnvironment {
  std::vector<std::string> variables;
  // The host that `variables` describe. Absent unless the process belongs to a rank.
  std::optional<std::string> launch_host;
  // Those that were undone: NAME=VALUE if the node has set the variable, NAME if it has removed it.
  std::vector<std::string> node_changes;
  // The process is in a batch job that a rank has submitted, and only inherits the rank's
  // variables. Those that the scheduler may have set are unchanged.
  bool is_in_submitted_job = false;
};

// Undoes the changes that the kOriginsVariable of `environment` lists, and removes it.
UserEnvironment restore_user_environment(std::vector<std::string> environment);

}  // namespace banyan::os
