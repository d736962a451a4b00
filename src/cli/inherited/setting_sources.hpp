// Collects other launchers' settings from wherever they read them: the environment, the options
// that set variables, and Open MPI's parameter files.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cli/inherited/setting_table.hpp"
#include "cli/request/job_request.hpp"

namespace banyan::cli {

struct Setting {
  std::string name;
  std::string value;
  std::string path;  // of its parameter file, if it comes from one

  std::string to_string() const;
};

// Whether the caller is the script of a Slurm job that was submitted in a step or a rank. sbatch
// passes on the variables that describe that step.
bool is_submitted_by_step(Environment environment);

// Whether the launcher runs in a banyan rank or script, and not in a batch job that one has
// submitted.
bool is_in_enclosing_rank();

class SettingSources {
 public:
  SettingSources(const JobRequest& job, bool reads_parameter_files);

  // Without the values by which an enclosing step describes itself.
  Environment get_environment() const { return environment_; }
  // The same, with the settings that only this program has.
  std::vector<std::string> make_program_environment(const ProgramRequest& program) const;
  bool has_program_settings() const { return !program_specific_names_.empty(); }
  // The variables that parameter files export with -x, as NAME or NAME=VALUE.
  const std::vector<std::string>& get_exported_variables() const { return exported_variables_; }

  // Whether any source has one of `names`, as in InheritedSetting.
  bool has_setting(std::string_view names) const;
  // The first of `names` that has a value. Throws UsageError if the
  // programs differ in it.
  std::optional<Setting> find_setting(std::string_view names) const;
  std::optional<Setting> find_setting(std::string_view names, Environment environment) const;

 private:
  void add_program_settings(const std::vector<ProgramRequest>& programs);
  void add_parameter_files();

  std::vector<std::string> environment_;
  std::vector<std::string> program_specific_names_;
  std::set<std::string, std::less<>> names_;  // of all settings, without a parameter's prefix
  std::map<std::string, std::string, std::less<>> file_paths_;  // by variable name
  std::vector<std::string> exported_variables_;
};

}  // namespace banyan::cli
