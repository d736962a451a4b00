#include "cli/parsing/step_options.hpp"

#include <array>

#include "cli/parsing/options.hpp"
#include "cli/parsing/program_options.hpp"
#include "cli/request/launcher_environment.hpp"
#include "core/job/reservation.hpp"
#include "os/process/environment.hpp"

namespace banyan::cli {
namespace {

// They describe the ranks of a parallel program.
constexpr auto kStepOptions = std::to_array<std::string_view>(
    {"-n", "--cpus-per-rank", "--bind-to", "--hint", "--gpus-per-rank", "--gpu-bind", "--framework",
     "--on-failure", "--with-ft", "--universe-size", "--configfile", "--app", "--multi-prog"});
// They describe a tree, or a job that is independent of its launcher.
constexpr auto kMemberOptions =
    std::to_array<std::string_view>({"--spare-nodes", "--detach", "--after", "--log"});

bool has_option(const Options& options, std::string_view name) {
  return std::ranges::count(options, name, &Option::name) != 0;
}

bool is_member_option(const CLI::App& command, const std::string& name) {
  const std::string group = command.get_option(name)->get_group();
  return std::ranges::count(kMemberOptions, name) != 0 ||
         (name != "--launch-timeout" &&
          (group == "Nodes" || group == "Starting daemons" || group == "Network"));
}

}  // namespace

void add_reserve_option(CLI::App& command, JobRequest& job) {
  command.option_defaults()->group("Placement");
  add_option(command, "--reserve", "N", job.reserved_slot_count,
             make_count_parser(1, kMaxRankCount),
             "Run the program once per member, with N slots for the launchers that it starts");
}

void apply_step_options(const CLI::App& command, Options& options, RunRequest& request) {
  const std::vector<std::string> environment = os::get_environment();
  const std::string path(os::find_variable(environment, kReservationVariable).value_or(""));
  request.is_step = !path.empty() && !has_option(options, "--tree") &&
                    !get_user_environment().is_in_submitted_job;
  for (const Option& option : options) {
    request.step_option_names.insert(option.name);
    if (has_option(options, "--reserve") && std::ranges::count(kStepOptions, option.name) != 0) {
      throw UsageError("{} does not apply to the script of --reserve; give it to its steps",
                       option.name);
    }
    if (request.is_step && is_member_option(command, option.name)) {
      throw UsageError(
          "{} does not apply to a step, which runs in the slots of --reserve; omit it, or unset {} "
          "to launch outside of them",
          option.name, kReservationVariable);
    }
  }
  if (request.is_step) options.push_back({"--tree", path});
}

void apply_reserved_slot_count(RunRequest& request) {
  const auto slot_count = request.job.reserved_slot_count;
  if (!slot_count) return;
  if (request.job.programs.size() != 1) throw UsageError("--reserve takes one program, its script");
  const uint64_t total_count = uint64_t{*slot_count} * request.placement.member_count;
  if (total_count > kMaxRankCount) {
    throw UsageError("--reserve: {} slots exceed the limit of {}", total_count, kMaxRankCount);
  }
  request.job.programs.front().rank_count = static_cast<uint32_t>(total_count);
}

}  // namespace banyan::cli
