#include "cli/request/binding_values.hpp"

#include <CLI/CLI.hpp>
#include <charconv>

#include "cli/text/host_pattern.hpp"
#include "cli/text/value_parsers.hpp"
#include "core/base/index_set.hpp"
#include "core/base/types.hpp"

namespace banyan::cli {
namespace {

using enum wire::TopologyLevel;
using wire::CpuUnit;

// Those of Open MPI allow a job that cannot be bound, as banyan does.
constexpr auto kModifiers = std::to_array<std::string_view>(
    {"verbose", "v", "quiet", "q", "overload-allowed", "if-supported"});

// "0-3,8", or Hydra's "0+8".
IndexSet parse_cpu_ranges(std::string_view text) {
  return IndexSet::from_ranges(parse_index_ranges(text, kMaxCpusPerRank - 1, ",+"));
}

IndexSet parse_cpu_number(std::string_view text) {
  return IndexSet::from_indexes({make_count_parser(0, kMaxCpusPerRank - 1)(text)});
}

IndexSet parse_cpu_mask(std::string_view text) {
  constexpr uint32_t kBitsPerDigit = 4;
  const std::string_view digits = text.substr(text.starts_with("0x") ? 2 : 0);
  IndexSet cpus;
  bool is_valid = digits.size() <= kMaxCpusPerRank / kBitsPerDigit;
  for (uint32_t index = 0; is_valid && index < digits.size(); ++index) {
    const char* digit = &digits[digits.size() - 1 - index];
    uint32_t bits = 0;
    is_valid = std::from_chars(digit, digit + 1, bits, 16).ec == std::errc{};
    for (uint32_t bit = 0; bit < kBitsPerDigit; ++bit) {
      if (((bits >> bit) & 1U) != 0) cpus.insert(index * kBitsPerDigit + bit);
    }
  }
  if (!is_valid || cpus.empty()) {
    throw UsageError("{:?} is not a non-zero hexadecimal mask of at most {} CPUs", text,
                     kMaxCpusPerRank);
  }
  return cpus;
}

struct ListSyntax {
  std::string_view prefix;
  std::string_view separator;  // between the entries of ranks
  IndexSet (*parse_entry)(std::string_view text);
  bool is_repeated = true;  // otherwise the ranks after the last entry are not bound
};

constexpr auto kListSyntaxes = std::to_array<ListSyntax>({{"map_cpu:", ",", parse_cpu_number},
                                                          {"mask_cpu:", ",", parse_cpu_mask},
                                                          {"list:", ":", parse_cpu_ranges},
                                                          {"mask:", ":", parse_cpu_mask},
                                                          {"user:", ",", parse_cpu_ranges, false}});

// A suffix *N repeats an entry.
std::vector<wire::ListedCpus> parse_cpu_list(std::string_view text, const ListSyntax& syntax) {
  std::vector<wire::ListedCpus> listed_cpus;
  uint32_t entry_count = 0;
  for (const std::string_view entry : split_fields(text, syntax.separator)) {
    const size_t asterisk = std::min(entry.find('*'), entry.size());
    const IndexSet cpus = syntax.parse_entry(entry.substr(0, asterisk));
    const uint32_t repeat_count =
        asterisk < entry.size() ? make_count_parser(1, kMaxRanksPerNode)(entry.substr(asterisk + 1))
                                : 1;
    if (entry_count + repeat_count > kMaxRanksPerNode) {
      throw UsageError("{} has more than the limit of {} entries", syntax.prefix, kMaxRanksPerNode);
    }
    for (const uint32_t end = entry_count + repeat_count; entry_count < end; ++entry_count) {
      for (const IndexRange range : cpus.get_ranges()) {
        listed_cpus.emplace_back(entry_count, range.first, range.size());
      }
    }
  }
  if (listed_cpus.empty()) throw UsageError("no CPU follows {}", syntax.prefix);
  if (!syntax.is_repeated) listed_cpus.emplace_back(entry_count, 0, 0);
  return listed_cpus;
}

struct BindingObject {
  std::optional<wire::TopologyLevel> mask_level;
  std::optional<CpuUnit> unit;
};

// OBJECT, or Hydra's OBJECT:COUNT.
void apply_object(std::string_view text, BindingRequest& binding) {
  const size_t colon = std::min(text.find(':'), text.size());
  // srun counts hardware threads, so its `cores` may put two ranks on a core.
  const auto [mask_level, unit] = parse_choice<BindingObject>(
      text.substr(0, colon), {{"none", {}},
                              {"no", {}},
                              {"auto", {{}, CpuUnit::Automatic}},
                              {"depth", {{}, CpuUnit::Automatic}},
                              {"hwthread", {HardwareThread, CpuUnit::HardwareThread}},
                              {"thread", {HardwareThread, CpuUnit::HardwareThread}},
                              {"threads", {HardwareThread, CpuUnit::HardwareThread}},
                              {"core", {Core, CpuUnit::Core}},
                              {"cores", {Core, CpuUnit::Automatic}},
                              {"l3cache", {L3Cache}},
                              {"numa", {Numa}},
                              {"ldoms", {Numa}},
                              {"socket", {Socket}},
                              {"sockets", {Socket}},
                              {"package", {Socket}}});
  binding.mask_level = mask_level;
  binding.default_unit = unit;
  binding.is_disabled = !mask_level && !unit;
  binding.divides_node = text == "auto";
  binding.listed_cpus.clear();
  if (colon == text.size()) return;
  const uint32_t count = make_count_parser(1, kMaxCpusPerRank)(text.substr(colon + 1));
  if (mask_level && unit) {
    binding.cpus_per_rank = count;
  } else if (!mask_level || count > 1) {
    throw UsageError("{:?} is not supported; only core and hwthread take a count", text);
  }
}

}  // namespace

void apply_bind_to(const std::string& value, BindingRequest& binding) {
  std::string text = CLI::detail::to_lower(value);
  bool has_modifier = false;
  for (const std::string_view separator : {",", ":"}) {
    auto fields = split_fields(text, separator);
    has_modifier |= 0 < std::erase_if(fields, [&](std::string_view field) {
                      if (std::ranges::count(kModifiers, field) == 0) return false;
                      if (field.starts_with('v')) binding.is_verbose = true;
                      if (field.starts_with('q')) binding.is_verbose = false;
                      return true;
                    });
    if (has_modifier) text = fmt::format("{}", fmt::join(fields, separator));
  }
  if (text.empty() && has_modifier) return;
  for (const ListSyntax& syntax : kListSyntaxes) {
    if (!text.starts_with(syntax.prefix)) continue;
    binding.listed_cpus = parse_cpu_list(text.substr(syntax.prefix.size()), syntax);
    binding.is_disabled = false;
    return;
  }
  apply_object(text, binding);
}

bool is_closest_gpu_binding(const std::string& value) {
  const std::string text = CLI::detail::to_lower(value);
  return text == "closest" || text == "verbose,closest";
}

std::optional<wire::GpuBindingT> parse_gpu_binding(const std::string& value) {
  std::string text = CLI::detail::to_lower(value);
  if (text.starts_with("verbose,")) text.erase(0, text.find(',') + 1);
  if (text == "none") return std::nullopt;
  const std::string type = text.substr(0, text.find(':'));
  const std::string argument = text.substr(std::min(type.size() + 1, text.size()));
  wire::GpuBindingT binding;
  if (type == "per_task") {
    binding.gpus_per_rank = parse_integer(argument, 1, kMaxCpusPerRank);
  } else if (type == "single") {
    binding.ranks_per_gpu = parse_integer(argument, 1, kMaxRanksPerNode);
  } else if (type == "map_gpu" || type == "map") {
    binding.listed_gpus = parse_cpu_list(argument, {"map_gpu:", ",", parse_cpu_number});
  } else if (type == "mask_gpu" || type == "mask") {
    binding.listed_gpus = parse_cpu_list(argument, {"mask_gpu:", ",", parse_cpu_mask});
  } else {
    throw UsageError(
        "{:?} is not supported; use none, per_task:N, single:N, map_gpu:LIST or mask_gpu:LIST",
        type);
  }
  return binding;
}

}  // namespace banyan::cli
