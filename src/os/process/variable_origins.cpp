// The record is a list of fields, separated by commas. Each is a letter, the hash of an entry that
// the rank has, a colon, and a text in hexadecimal. Either may be empty.
//
//   l, n  a VariableOrigin, the entry that it has set, and the user's entry that this replaces
//   j     the entry that identifies the scheduler's job
//   h     the launch host, as the text
#include "os/process/variable_origins.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <sstream>

#include "os/process/environment.hpp"

namespace banyan::os {
namespace {

constexpr char kJobField = 'j';
constexpr char kHostField = 'h';
// execve refuses a variable of 128 KiB. A change that does not fit counts as the user's.
constexpr size_t kMaxRecordSize = size_t{96} << 10;

struct Field {
  char letter = 0;
  std::string hash;
  std::string text;
};

std::string hash_entry(std::string_view entry) {
  return fmt::format("{:x}", XXH64(entry.data(), entry.size(), 0));
}

std::string format_field(char letter, std::string_view hash, std::string_view text) {
  std::string field = fmt::format("{}{}:", letter, hash);
  for (const char character : text) field += fmt::format("{:02x}", static_cast<uint8_t>(character));
  return field + ',';
}

std::vector<Field> parse_fields(std::string_view record) {
  std::vector<Field> fields;
  std::istringstream stream{std::string(record)};
  for (std::string text; std::getline(stream, text, ',');) {
    const size_t colon = text.find(':', 1);
    if (colon == std::string::npos) continue;
    Field& field = fields.emplace_back(Field{text.front(), text.substr(1, colon - 1)});
    for (size_t offset = colon + 1; offset + 2 <= text.size(); offset += 2) {
      uint8_t byte = 0;
      std::from_chars(text.data() + offset, text.data() + offset + 2, byte, 16);
      field.text += static_cast<char>(byte);
    }
  }
  return fields;
}

// Empty outside a scheduler's job.
std::string hash_scheduler_job(std::span<const std::string> environment) {
  const std::string entry = find_scheduler_job(environment);
  return entry.empty() ? entry : hash_entry(entry);
}

// A script may give a job id a default outside a scheduler, but a real job also lists its hosts.
bool has_scheduler_hosts(std::span<const std::string> environment) {
  constexpr auto kHostLists = std::to_array<std::pair<std::string_view, std::string_view>>(
      {{"SLURM_JOB_ID=", "SLURM_JOB_NODELIST"},
       {"PBS_JOBID=", "PBS_NODEFILE"},
       {"LSB_JOBID=", "LSB_MCPU_HOSTS"},
       {"LSB_JOBID=", "LSB_DJOB_HOSTFILE"},
       {"PE_HOSTFILE=", "PE_HOSTFILE"}});
  const std::string job_entry = find_scheduler_job(environment);
  return std::ranges::any_of(kHostLists, [&](const auto& list) {
    return job_entry.starts_with(list.first) && find_variable(environment, list.second);
  });
}

}  // namespace

std::string find_scheduler_job(std::span<const std::string> environment) {
  // Grid Engine's JOB_ID is a name that scripts use too.
  for (const char* name : {"SLURM_JOB_ID", "PBS_JOBID", "LSB_JOBID", "PE_HOSTFILE"}) {
    if (const auto value = find_variable(environment, name)) {
      return fmt::format("{}={}", name, *value);
    }
  }
  return {};
}

OriginRecorder::OriginRecorder(std::string_view launch_host,
                               std::span<const std::string> user_environment,
                               std::span<const std::string> node_environment,
                               std::span<const std::string> program_environment)
    : shared_record_(
          fmt::format("{}={}", kOriginsVariable, format_field(kHostField, {}, launch_host))) {
  for (const std::string& entry : user_environment) {
    user_entries_.emplace(get_variable_name(entry), entry);
  }
  if (!std::ranges::equal(user_environment, node_environment)) {
    std::set<std::string_view> removed_entries(user_environment.begin(), user_environment.end());
    for (const std::string& entry : node_environment) {
      if (removed_entries.erase(entry) == 0) node_names_.emplace(get_variable_name(entry));
    }
    for (const std::string_view entry : removed_entries) {
      node_names_.emplace(get_variable_name(entry));
    }
  }
  for (const std::string& entry : program_environment) {
    user_entries_.insert_or_assign(std::string(get_variable_name(entry)), entry);
  }
  user_entries_.erase(std::string(kOriginsVariable));
}

void OriginRecorder::add_shared_environment(std::span<const std::string> shared_environment,
                                            std::span<const std::string> rank_variables) {
  shared_record_ += format_field(kJobField, hash_scheduler_job(shared_environment), {});
  const auto add_change = [this](std::string_view entry) {
    const bool is_of_node = node_names_.contains(get_variable_name(entry));
    append_change(is_of_node ? VariableOrigin::kNode : VariableOrigin::kLaunch, entry,
                  shared_record_);
  };
  std::ranges::for_each(shared_environment, add_change);
  std::vector<std::string_view> names;
  std::ranges::transform(shared_environment, std::back_inserter(names), get_variable_name);
  std::ranges::transform(rank_variables, std::back_inserter(names), get_variable_name);
  std::ranges::sort(names);
  for (const auto& [name, entry] : user_entries_) {
    if (!std::ranges::binary_search(names, std::string_view(name))) add_change(name);
  }
}

std::string OriginRecorder::make_variable(std::span<const std::string> launch_variables,
                                          std::span<const std::string> node_variables) const {
  std::string record = shared_record_;
  for (const std::string& entry : launch_variables) {
    append_change(VariableOrigin::kLaunch, entry, record);
  }
  for (const std::string& entry : node_variables) {
    append_change(VariableOrigin::kNode, entry, record);
  }
  return record;
}

void OriginRecorder::append_change(VariableOrigin origin, std::string_view entry,
                                   std::string& record) const {
  const std::string_view name = get_variable_name(entry);
  const auto user = user_entries_.find(name);
  const std::string_view user_entry =
      user == user_entries_.end() ? std::string_view() : std::string_view(user->second);
  if (user_entry == entry || record.size() + 2 * user_entry.size() > kMaxRecordSize) return;
  record +=
      format_field(static_cast<char>(origin), name == entry ? "" : hash_entry(entry), user_entry);
}

UserEnvironment restore_user_environment(std::vector<std::string> environment) {
  const std::vector<Field> fields =
      parse_fields(find_variable(environment, kOriginsVariable).value_or(""));
  if (fields.empty()) return {.variables = std::move(environment)};
  remove_variable(environment, kOriginsVariable);
  UserEnvironment user;
  const std::string job_hash = hash_scheduler_job(environment);
  user.is_in_submitted_job = std::ranges::any_of(fields, [&](const Field& field) {
    return field.letter == kJobField && field.hash != job_hash && has_scheduler_hosts(environment);
  });
  std::map<std::string, std::string> names_by_hash;
  for (const std::string& entry : environment) {
    names_by_hash.emplace(hash_entry(entry), get_variable_name(entry));
  }
  for (const auto& [letter, hash, text] : fields) {
    if (letter == kHostField && !user.is_in_submitted_job) user.launch_host = text;
    const bool is_of_node = letter == static_cast<char>(VariableOrigin::kNode);
    if (!is_of_node && letter != static_cast<char>(VariableOrigin::kLaunch)) continue;
    const std::string name =
        hash.empty() ? std::string(get_variable_name(text)) : names_by_hash[hash];
    const auto value = find_variable(environment, name);
    const bool is_unchanged = !name.empty() && value.has_value() != hash.empty();
    if (!is_unchanged || (user.is_in_submitted_job && (is_of_node || name.starts_with("SLURM")))) {
      continue;
    }
    if (is_of_node) user.node_changes.push_back(value ? fmt::format("{}={}", name, *value) : name);
    remove_variable(environment, name);
    if (!text.empty()) environment.push_back(text);
  }
  user.variables = std::move(environment);
  return user;
}

}  // namespace banyan::os
