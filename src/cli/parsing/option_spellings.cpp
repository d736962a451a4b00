#include "cli/parsing/option_spellings.hpp"

#include <array>
#include <numeric>

#include "cli/parsing/options.hpp"

namespace banyan::cli {
namespace {

struct Spelling {
  std::string_view name;  // without dashes: one and two are both accepted
  std::string_view meaning;
};

constexpr auto kAliases = std::to_array<Spelling>({
    {"np", "-n"},
    {"ntasks", "-n"},
    {"npernode", "--ppn"},
    {"ntasks-per-node", "--ppn"},
    {"perhost", "--ppn"},
    {"usize", "--universe-size"},
    {"host", "--hosts"},
    {"H", "--hosts"},
    {"nodelist", "--hosts"},
    {"w", "--hosts"},
    {"machinefile", "--hostfile"},
    {"f", "--hostfile"},
    {"tag-output", "--label"},
    {"prepend-rank", "--label"},
    {"cpus-per-task", "--cpus-per-rank"},
    {"cpus-per-proc", "--cpus-per-rank"},
    {"gpus-per-task", "--gpus-per-rank"},
    {"depth", "--cpus-per-rank"},
    {"cpu-bind", "--bind-to"},
    {"cpu_bind", "--bind-to"},
    {"m", "--distribution"},
    {"wd", "--wdir"},
    {"D", "--chdir"},
    {"gwdir", "--chdir"},
    {"o", "--output"},
    {"input", "--stdin"},
    {"timeout", "--time-limit"},
    {"iface", "--interface"},
    {"gmca", "--mca"},
    {"envall", "--genvall"},
    {"V", "--version"},
    {"launcher", "--spawn"},
    {"bootstrap", "--spawn"},
    {"overcommit", "--oversubscribe"},
    {"K", "--kill-on-bad-exit"},
});

// Only for the command srun.banyan.
constexpr auto kSrunAliases = std::to_array<Spelling>({
    {"N", "--nodes"},
    {"c", "--cpus-per-rank"},
    {"e", "--error"},
    {"x", "--exclude"},
    {"i", "--stdin"},
    {"O", "--oversubscribe"},
    {"u", "--unbuffered"},
});

constexpr auto kAmbiguousOptions = std::to_array<Spelling>({
    {"N", "--nodes (as in srun) or --ppn (as in mpirun)"},
    {"c", "--cpus-per-rank (as in srun) or -n (as in mpirun)"},
    {"d", "--cpus-per-rank (as in aprun); mpirun's debug output has no counterpart"},
    {"e", "--error (as in srun) or --env (as in aprun)"},
    {"t", "--time-limit with a unit"},
    {"time", "--time-limit with a unit"},
});

// Other launchers' options whose counterparts no edit distance finds.
constexpr auto kSuggestions = std::to_array<Spelling>({
    {"launcher-exec", "use --ssh-command"},
    {"bootstrap-exec", "use --ssh-command"},
    {"genvlist", "use --export NAME,..."},
    {"envlist", "use --export NAME,..."},
    {"genvnone", "use --export NONE"},
    {"output-filename", "use --output"},
    {"outfile-pattern", "use --output"},
    {"errfile-pattern", "use --error"},
    {"rr", "use --distribution cyclic"},
    {"bynode", "use --distribution cyclic"},
    {"use-hwthread-cpus", "use --bind-to hwthread"},
    {"threads-per-core", "use --hint nomultithread or --hint multithread"},
    {"pernode", "use --ppn 1"},
    {"npersocket", "use --ppn with --map-by socket"},
    {"mem", "pass it to sbatch or salloc: ranks share the allocation's memory"},
    {"mem-per-cpu", "pass it to sbatch or salloc: ranks share the allocation's memory"},
    {"exclusive", "pass it to sbatch or salloc, or use --bind-to for disjoint CPUs"},
    {"prefix", "omit it: ranks get the launcher's PATH and LD_LIBRARY_PATH"},
    {"report-bindings", "use --bind-to verbose"},
    {"mem-bind", "start the program with numactl"},
    {"rankfile", "use --map-by seq with --bind-to list:CPUS:..."},
    {"dependency", "use --tree with --after JOB,..."},
    {"nice", "use --tree with --priority"},
    {"het-group", "use --hosts"},
    {"path", "give the program's path, or set PATH with --env"},
    {"display-map", "--dry-run prints the placement"},
});

std::optional<std::string_view> find_meaning(std::span<const Spelling> spellings,
                                             std::string_view name) {
  const auto entry = std::ranges::find(spellings, name, &Spelling::name);
  return entry == spellings.end() ? std::nullopt : std::optional(entry->meaning);
}

size_t compute_edit_distance(std::string_view left, std::string_view right) {
  std::vector<size_t> row(right.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const char character : left) {
    size_t diagonal = row[0]++;
    for (size_t index = 1; index < row.size(); ++index) {
      const size_t substitution = diagonal + (character == right[index - 1] ? 0 : 1);
      diagonal =
          std::exchange(row[index], std::min({substitution, row[index] + 1, row[index - 1] + 1}));
    }
  }
  return row.back();
}

std::string make_suggestion(const CLI::App& command, std::string_view name) {
  if (const auto suggestion = find_meaning(kSuggestions, name)) return std::string(*suggestion);
  std::vector<std::string> candidates;
  for (const CLI::Option* option : command.get_options()) {
    std::ranges::copy(option->get_lnames(), std::back_inserter(candidates));
  }
  for (const Spelling& alias : kAliases) candidates.emplace_back(alias.name);
  const auto get_distance = [&](const std::string& candidate) {
    return name.size() >= 3 && candidate.starts_with(name) ? 1
                                                           : compute_edit_distance(name, candidate);
  };
  const std::string nearest = std::ranges::min(candidates, {}, get_distance);
  return get_distance(nearest) <= (name.size() + 1) / 3 ? fmt::format("did you mean --{}?", nearest)
                                                        : "see --help";
}

struct ParsedOption {
  const CLI::Option* option = nullptr;
  std::optional<std::string> value;
};

const CLI::Option* find_option(const CLI::App& command, const std::string& name) {
  if (name.empty()) return nullptr;
  const std::string spelling = (name.size() == 1 ? "-" : "--") + name;
  return command.get_option_no_throw(std::string(find_meaning(kAliases, name).value_or(spelling)));
}

// Parses -NAME, --NAME, either with =VALUE, or a letter with an attached number such as -n4.
ParsedOption parse_option(const CLI::App& command, const std::string& word) {
  const size_t name_begin = word.starts_with("--") ? 2 : 1;
  const bool has_attached_number = name_begin == 1 && word.find_first_of("0123456789") == 2;
  const size_t name_end = has_attached_number ? 2 : std::min(word.find('='), word.size());
  std::string name = word.substr(name_begin, name_end - name_begin);
  if (const auto meaning = find_meaning(kSrunAliases, name);
      meaning && command.get_name() == "srun.banyan") {
    name = meaning->substr(2);
  }
  if (const auto replacement = find_meaning(kAmbiguousOptions, name)) {
    throw UsageError("{} differs between launchers; use {}", word.substr(0, name_end),
                     *replacement);
  }
  ParsedOption parsed{find_option(command, name)};
  if (parsed.option == nullptr) {
    throw UsageError("unknown option {}; {}", word.substr(0, name_end),
                     make_suggestion(command, name));
  }
  if (name_end < word.size()) parsed.value = word.substr(name_end + (has_attached_number ? 0 : 1));
  return parsed;
}

// Replaces an option whose values differ from those of its counterpart.
void translate_value(Option& option) {
  if (option.name == "--kill-on-bad-exit") {
    const bool ends_job = parse_integer(option.value.value_or("1"), 0, UINT32_MAX) != 0;
    option = {"--on-failure", ends_job ? "abort" : "continue"};
  } else if (option.name == "--spawn" && option.value == "fork") {
    option.value = "local";
  }
}

}  // namespace

Options take_options(const CLI::App& command, std::span<const std::string>& arguments) {
  Options options;
  while (!arguments.empty() && arguments.front().starts_with('-') && arguments.front() != "--") {
    const std::string word = arguments.front();
    const auto take_word = [&] {
      if (arguments.empty()) throw UsageError("{} requires a value", word);
      return std::exchange(arguments, arguments.subspan(1)).front();
    };
    auto [option, value] = parse_option(command, take_word());
    const std::string name = option->get_name();
    const bool is_flag = option->get_items_expected_min() == 0;
    if (is_flag && value && name != "--kill-on-bad-exit") {
      throw UsageError("{} takes no value", name);
    }
    if (!is_flag && !value) value = take_word();
    // Hydra and mpirun take the name and the value as two words.
    if ((name == "--env" || name == "--genv" || name == "--mca") && value &&
        value->find('=') == std::string::npos) {
      *value += '=' + take_word();
    }
    translate_value(options.emplace_back(Option{name, value}));
  }
  return options;
}

void parse_options(CLI::App& command, const Options& options) {
  Arguments words;
  for (const auto& [name, value] : options) {
    words.push_back(name);
    if (value) words.push_back(*value);
  }
  try {
    command.parse(Arguments(words.rbegin(), words.rend()));
  } catch (const CLI::Success&) {
    throw;
  } catch (const CLI::ParseError& error) {
    throw UsageError("{}; see --help", error.what());
  }
}

}  // namespace banyan::cli
