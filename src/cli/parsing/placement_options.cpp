#include "cli/parsing/placement_options.hpp"

#include "cli/request/distribution_value.hpp"
#include "cli/text/host_pattern.hpp"
#include "core/base/types.hpp"

namespace banyan::cli {
namespace {

constexpr uint32_t kMaxGpusPerRank = 256;

using enum wire::TopologyLevel;

// Ranks are numbered before any node has reported its topology. `fields` are those of
// ppr:N:OBJECT[:MODIFIER...].
void reject_ranks_per_object(std::span<const std::string_view> fields) {
  constexpr auto kObjects =
      std::to_array<std::string_view>({"socket", "package", "numa", "l3cache"});
  if (fields.size() >= 3 && fields[1] == "1" && (fields[2] == "core" || fields[2] == "hwthread")) {
    throw UsageError("ppr:1:{} depends on the nodes' topology; write --map-by {} with -n or --ppn",
                     fields[2], fmt::join(fields.subspan(2), ":"));
  }
  if (fields.size() < 3 || std::ranges::count(kObjects, fields[2]) == 0) return;
  throw UsageError(
      "ppr:{0}:{1} depends on the nodes' topology, and only ppr:N:node is supported; write --ppn "
      "with {0} times a node's {1} count, as in \"--ppn {2} --map-by {3}\" for a count of 2",
      fields[1], fields[2], 2 * parse_slot_count(fields[1]), fmt::join(fields.subspan(2), ":"));
}

// OBJECT, ppr:N:node or nothing, then any of :PE=N and :OVERSUBSCRIBE.
void apply_map_by(const std::string& text, RunRequest& request) {
  const std::string lower_case_text =
      CLI::detail::to_lower(text.starts_with(':') ? "slot" + text : text);
  auto fields = split_fields(lower_case_text, ":");
  if (fields.empty()) fields.emplace_back();
  BindingRequest& binding = request.job.binding;
  size_t first_modifier = 1;
  if (fields[0] == "ppr") {
    reject_ranks_per_object(fields);
    if (fields.size() < 3 || fields[2] != "node") {
      throw UsageError("expected ppr:N:node, found {:?}", text);
    }
    const uint32_t count = parse_slot_count(fields[1]);
    if (request.placement.ranks_per_node.value_or(count) != count) {
      throw UsageError("ppr:{}:node contradicts --ppn {}", count,
                       *request.placement.ranks_per_node);
    }
    request.placement.ranks_per_node = count;
    first_modifier = 3;
  } else {
    binding.spread_level =
        parse_choice<std::optional<wire::TopologyLevel>>(fields[0], {{"slot", {}},
                                                                     {"node", {}},
                                                                     {"seq", {}},
                                                                     {"sequential", {}},
                                                                     {"hwthread", Machine},
                                                                     {"core", Machine},
                                                                     {"l3cache", L3Cache},
                                                                     {"numa", Numa},
                                                                     {"socket", Socket},
                                                                     {"package", Socket}});
    if (fields[0] == "node") {
      request.placement.distribution = Distribution::kCyclic;
      request.placement.plane_size = 1;
    }
    if (fields[0].starts_with("seq")) request.placement.distribution = Distribution::kSequential;
    request.placement.has_distribution |= !binding.spread_level && !text.starts_with(':');
    if (fields[0] == "hwthread") binding.unit = wire::CpuUnit::HardwareThread;
  }
  for (const std::string_view modifier : std::span(fields).subspan(first_modifier)) {
    if (modifier.starts_with("pe=")) {
      binding.cpus_per_rank = make_count_parser(1, kMaxCpusPerRank)(modifier.substr(3));
    } else if (modifier == "oversubscribe") {
      request.placement.allows_oversubscription = true;
    } else {
      throw UsageError("{:?} is not PE=N or OVERSUBSCRIBE", modifier);
    }
  }
}

}  // namespace

void add_placement_options(CLI::App& command, RunRequest& request) {
  PlacementRequest& placement = request.placement;
  command.option_defaults()->group("Placement");
  add_option(command, "--ppn", "N", placement.ranks_per_node,
             make_count_parser(1, kMaxRanksPerNode),
             "Ranks per node; overrides the hosts' slot counts");
  add_option(command, "--nodes", "N", placement.node_count, make_count_parser(1, kMaxNodeCount),
             "Spread the ranks over the first N nodes");
  add_action_option(
      command, "--members", "K",
      [&](const std::string& text) {
        placement.member_count = make_count_parser(1, kMaxNodeCount)(text);
        request.job.is_ensemble = true;
      },
      "Split the ranks into K jobs; {member} is a job's index");
  add_option(
      command, "--member-indexes", "LIST", placement.member_indexes,
      [](const std::string& text) {
        return IndexSet::from_ranges(parse_index_ranges(text, kMaxNodeCount - 1));
      },
      "Run only these members, such as 7,23 or 1-50")
      ->needs("--members")
      ->option_text("LIST");
  add_option(command, "--spare-nodes", "K", placement.spare_node_count,
             make_count_parser(0, kMaxNodeCount),
             "The last K nodes replace those that fail to launch");
  add_option(command, "--universe-size", "N", request.universe_size,
             make_count_parser(1, kMaxNodeCount * kMaxRanksPerNode),
             "MPI_UNIVERSE_SIZE; also starts nodes without ranks, up to N slots");
  add_option(command, "--exclude", "HOSTS", placement.excluded_hosts, read_excluded_hosts,
             "Place no rank on these hosts");
  command.add_flag_callback(
      "--oversubscribe", [&] { placement.allows_oversubscription = true; },
      "Allow more ranks than slots");
  add_action_option(
      command, "--distribution", "ORDER",
      [&](const std::string& text) { apply_distribution(text, placement, request.job.binding); },
      "block (default), cyclic, plane=N, or arbitrary: in the order of the host entries");
  add_action_option(
      command, "--map-by", "OBJECT[:PE=N]",
      [&](const std::string& text) { apply_map_by(text, request); },
      "Alternate ranks by node, socket, numa or l3cache");
  add_action_option(
      command, "--bind-to", "OBJECT",
      [&](const std::string& text) { apply_bind_to(text, request.job.binding); },
      "none, hwthread, core, l3cache, numa, socket, depth, auto or list:CPUS:...; verbose prints "
      "masks")
      ->take_all();
  add_action_option(
      command, "--gpu-bind", "TYPE",
      [&](const std::string& text) {
        request.job.binds_closest_gpus = is_closest_gpu_binding(text);
        if (!request.job.binds_closest_gpus) request.job.gpu_binding = parse_gpu_binding(text);
        request.job.has_gpu_option = true;
      },
      "none, closest, per_task:N, single:N, map_gpu:LIST or mask_gpu:LIST (default: Slurm's "
      "request)");
  add_option(command, "--gpus-per-rank", "N", request.job.gpus_per_rank,
             make_count_parser(1, kMaxGpusPerRank),
             "Give each rank N GPUs of its own, near its CPUs; the job waits until they are free");
  add_option(
      command, "--hint", "HINT", request.job.binding.unit,
      make_choice_parser<wire::CpuUnit>({{"multithread", wire::CpuUnit::HardwareThread},
                                         {"nomultithread", wire::CpuUnit::FirstThreadOfCore},
                                         {"compute_bound", wire::CpuUnit::FirstThreadOfCore}}),
      "multithread, or nomultithread: one thread per core");
}

void apply_gpu_options(JobRequest& job) {
  if (job.gpus_per_rank == 0) {
    if (job.binds_closest_gpus) throw UsageError("--gpu-bind closest requires --gpus-per-rank");
    return;
  }
  const auto& binding = job.gpu_binding;
  if (binding && (binding->gpus_per_rank != job.gpus_per_rank || binding->ranks_per_gpu != 1 ||
                  !binding->listed_gpus.empty())) {
    throw UsageError("with --gpus-per-rank {0}, --gpu-bind must be closest, per_task:{0} or none",
                     job.gpus_per_rank);
  }
  const bool is_unbound = job.has_gpu_option && !binding && !job.binds_closest_gpus;
  job.gpu_binding = {
      .gpus_per_rank = job.gpus_per_rank, .is_exclusive = true, .shows_job_gpus = is_unbound};
  job.has_gpu_option = true;
}

}  // namespace banyan::cli
