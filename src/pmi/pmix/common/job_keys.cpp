#include "pmi/pmix/common/job_keys.hpp"

#include <cinttypes>
#include <cstdio>
#include <set>

#include "core/base/host_list_encoding.hpp"
#include "pmi/pmix/common/value_codec.hpp"
#include "pmi/pmix/pmix_limits.hpp"
#include "rank_abi/store_layout.hpp"

namespace banyan::pmi {
namespace {

// An entry without its key, or nullopt if the subject lacks the key.
using Value = std::optional<Entry>;

Value make_string(const std::string& text) {
  return encode_value({}, {PMIX_STRING, {.string = const_cast<char*>(text.c_str())}});
}
Value make_true() { return encode_value({}, {PMIX_BOOL, {.flag = true}}); }
Value make_uint16(uint16_t number) { return encode_value({}, {PMIX_UINT16, {.uint16 = number}}); }
Value make_uint32(uint32_t number) { return encode_value({}, {PMIX_UINT32, {.uint32 = number}}); }
Value make_rank(Rank rank) { return encode_value({}, {PMIX_PROC_RANK, {.rank = rank}}); }

template <typename Range, typename Format>
Value join_items(const Range& items, char separator, Format format_item) {
  std::string text;
  for (const auto& item : items) text.append(format_item(item)) += separator;
  if (!text.empty()) text.pop_back();
  return make_string(text);
}

uint32_t count_lower_ranks(const IndexSet& ranks, Rank rank) {
  return (ranks & IndexSet({0, rank})).size();
}

std::string_view get_package(std::string_view locality) {
  locality.remove_prefix(std::min(locality.find("SK"), locality.size()));
  return locality.substr(0, locality.find(':'));
}

std::string add_node_suffix(const std::string& host_name, size_t node_id) {
  return host_name + "_node" + std::to_string(node_id);
}

// PSM2's job key. It reaches the fabric, so it must not reveal the job's name.
Value make_credential(uint64_t job_id) {
  std::array<char, 34> text{};
  std::snprintf(text.data(), text.size(), "%016" PRIx64 "-%016" PRIx64, job_id,
                store_layout::hash_key(std::to_string(job_id)));
  return make_string(text.data());
}

}  // namespace

struct JobKeys::Key {
  std::string_view name;
  Level level;
  Value (*make_value)(const JobKeys& keys, const Subject& subject);
};

// NOLINTNEXTLINE(readability-function-size): a table
std::span<const JobKeys::Key> JobKeys::get_keys() {
  using enum Level;
  using Keys = const JobKeys&;
  using Of = const Subject&;
  constexpr auto kGetSize = [](Keys keys, Of) { return make_uint32(keys.map_.get_rank_count()); };
  constexpr auto kGetUniverseSize = [](Keys keys, Of) {
    return make_uint32(keys.job_.universe_size);
  };
  constexpr auto kGetDirectory = [](Keys keys, Of) {
    const std::string& directory = keys.job_.session_directory;
    return directory.empty() ? Value() : make_string(directory);
  };
  constexpr auto kGetNodeSize = [](Keys keys, Of subject) {
    return make_uint32(keys.map_.get_ranks(subject.node).size());
  };
  constexpr auto kGetRank = [](Keys, Of subject) { return make_rank(subject.rank); };
  static constexpr auto kKeys = std::to_array<Key>({
      {PMIX_JOBID, kJob, [](Keys keys, Of) { return make_string(keys.job_.job_name); }},
      {PMIX_JOB_SIZE, kJob, kGetSize},
      {PMIX_UNIV_SIZE, kJob, kGetUniverseSize},
      {PMIX_MAX_PROCS, kJob, kGetUniverseSize},
      {PMIX_SPAWNED, kJob,
       [](Keys keys, Of) { return keys.job_.parent_name.empty() ? Value() : make_true(); }},
      {PMIX_PARENT_ID, kJob,
       [](Keys keys, Of) {
         if (keys.job_.parent_name.empty()) return Value();
         pmix_proc_t parent = make_process_name(keys.job_.parent_name, keys.job_.parent_rank);
         return encode_value({}, {PMIX_PROC, {.proc = &parent}});
       }},
      {PMIX_NPROC_OFFSET, kJob, [](Keys, Of) { return make_rank(0); }},
      {PMIX_SERVER_NSPACE, kJob, [](Keys, Of) { return make_string(kServerNamespace); }},
      {PMIX_SERVER_RANK, kJob, [](Keys, Of) { return make_rank(0); }},
      {PMIX_NUM_NODES, kJob,
       [](Keys keys, Of) { return make_uint32(keys.map_.get_all_nodes().size()); }},
      {PMIX_NODE_LIST, kJob,
       [](Keys keys, Of) { return join_items(keys.get_node_names(), ',', std::identity()); }},
      {PMIX_ANL_MAP, kJob, [](Keys keys, Of) { return make_string(keys.job_.process_mapping); }},
      {PMIX_JOB_NUM_APPS, kJob,
       [](Keys keys, Of) { return make_uint32(keys.program_ranks_.size()); }},
      {PMIX_TMPDIR, kJob, kGetDirectory},
      {PMIX_NSDIR, kJob, kGetDirectory},
      {PMIX_TDIR_RMCLEAN, kJob, [](Keys, Of) { return make_true(); }},
      {PMIX_CREDENTIAL, kJob, [](Keys keys, Of) { return make_credential(keys.job_.job_id); }},
      // Open MPI 5 puts these two into MPI_INFO_ENV.
      {"OMPI_APP_SIZES", kJob,
       [](Keys keys, Of) {
         return join_items(keys.program_ranks_, ' ',
                           [](const IndexSet& ranks) { return std::to_string(ranks.size()); });
       }},
      {"OMPI_FIRST_RANKS", kJob,
       [](Keys keys, Of) {
         return join_items(keys.program_ranks_, ' ', [](const IndexSet& ranks) {
           return std::to_string(ranks.find_next(0).value_or(0));
         });
       }},

      {PMIX_NODEID, kNode,
       [](Keys keys, Of subject) { return make_uint32(keys.map_.get_job_node_index(subject.node)); }},
      {PMIX_HOSTNAME, kNode,
       [](Keys keys, Of subject) { return make_string(keys.get_host_name(subject.node)); }},
      {PMIX_HOSTNAME_ALIASES, kNode,
       [](Keys keys, Of subject) {
         const std::string name = keys.get_node_name(keys.map_.get_job_node_index(subject.node));
         const bool is_alias = subject.node == keys.job_.node && name != keys.job_.own_host_name;
         return is_alias ? make_string(name) : Value();
       }},
      {PMIX_LOCAL_PEERS, kNode,
       [](Keys keys, Of subject) {
         return join_items(keys.map_.get_ranks(subject.node).to_vector(), ',',
                           [](Rank rank) { return std::to_string(rank); });
       }},
      {PMIX_LOCAL_SIZE, kNode, kGetNodeSize},
      {PMIX_NODE_SIZE, kNode, kGetNodeSize},
      {PMIX_LOCALLDR, kNode,
       [](Keys keys, Of subject) {
         return make_rank(keys.map_.get_ranks(subject.node).find_next(0).value_or(0));
       }},
      {PMIX_LOCAL_PROCS, kNode,
       [](Keys keys, Of subject) {
         if (subject.node != keys.job_.node) return Value();
         std::vector<pmix_proc_t> processes = keys.list_processes(subject.node);
         pmix_data_array_t array{PMIX_PROC, processes.size(), processes.data()};
         return encode_value({}, {PMIX_DATA_ARRAY, {.darray = &array}});
       }},
      // Open MPI 5 yields while it waits if the key exists, whatever its value.
      {PMIX_NODE_OVERSUBSCRIBED, kNode,
       [](Keys keys, Of subject) {
         return subject.node == keys.job_.node && keys.job_.is_oversubscribed ? make_true() : Value();
       }},

      {PMIX_APPNUM, kProgram, [](Keys, Of subject) { return make_uint32(subject.program_index); }},
      {PMIX_APP_SIZE, kProgram,
       [](Keys keys, Of subject) {
         return make_uint32(keys.program_ranks_[subject.program_index].size());
       }},
      {PMIX_APPLDR, kProgram,
       [](Keys keys, Of subject) {
         return make_rank(keys.program_ranks_[subject.program_index].find_next(0).value_or(0));
       }},
      {PMIX_APP_ARGV, kProgram,
       [](Keys keys, Of subject) {
         return join_items(keys.job_.programs[subject.program_index]->arguments, ' ',
                           std::identity());
       }},
      {PMIX_WDIR, kProgram,
       [](Keys keys, Of subject) {
         return make_string(keys.job_.programs[subject.program_index]->working_directory);
       }},

      {PMIX_RANK, kRank, kGetRank},  // libpmix needs it first
      {PMIX_GLOBAL_RANK, kRank, kGetRank},
      {PMIX_APP_RANK, kRank,
       [](Keys keys, Of subject) {
         return make_rank(count_lower_ranks(keys.program_ranks_[subject.program_index], subject.rank));
       }},
      {PMIX_LOCAL_RANK, kRank,
       [](Keys keys, Of subject) { return make_uint16(keys.get_local_rank(subject)); }},
      {PMIX_NODE_RANK, kRank,
       [](Keys keys, Of subject) {
         if (keys.job_.may_share_nodes && !keys.is_local(subject)) return Value();
         const uint32_t offset = keys.is_local(subject) ? keys.job_.first_node_rank : 0;
         return make_uint16(offset + keys.get_local_rank(subject));
       }},
      {PMIX_PROCDIR, kRank,
       [](Keys keys, Of subject) {
         if (!keys.is_local(subject)) return Value();
         return make_string(keys.job_.session_directory + '/' + std::to_string(subject.rank));
       }},
      {PMIX_REINCARNATION, kRank,
       [](Keys keys, Of subject) { return subject.node == keys.job_.node ? make_uint32(0) : Value(); }},
      {PMIX_LOCALITY_STRING, kRank,
       [](Keys keys, Of subject) {
         if (!keys.is_local(subject)) return Value();
         const std::string locality(keys.get_locality(subject));
         return locality.empty() ? Value(Entry({.type = PMIX_STRING})) : make_string(locality);
       }},
      {PMIX_CPUSET, kRank,
       [](Keys keys, Of subject) {
         if (keys.get_locality(subject).empty()) return Value();
         return make_string(keys.job_.cpu_lists[keys.get_local_rank(subject)]);
       }},
      {PMIX_PACKAGE_RANK, kRank,
       [](Keys keys, Of subject) {
         return keys.get_locality(subject).empty() ? Value()
                                                   : make_uint16(keys.get_package_rank(subject));
       }},
  });
  return kKeys;
}

JobKeys::JobKeys(wire::pmi::JobDescriptionT job)
    : job_(std::move(job)), map_(JobMap::from_blocks(job_.map).value_or(JobMap())) {
  for (const auto& program : job_.programs) {
    program_ranks_.push_back(IndexSet::from_wire(program->ranks));
  }
}

JobKeys::Subject JobKeys::make_subject(Rank rank) const {
  const auto program = std::ranges::find_if(
      program_ranks_, [rank](const IndexSet& ranks) { return ranks.contains(rank); });
  return {rank, map_.get_node(rank), static_cast<uint32_t>(program - program_ranks_.begin())};
}

JobKeys::Qualifiers JobKeys::read_qualifiers(InfoSpan directives) {
  Qualifiers qualifiers{.node_id = find_number(directives, PMIX_NODEID),
                        .program_index = find_number(directives, PMIX_APPNUM)};
  if (const char* name = find_string(directives, PMIX_HOSTNAME)) qualifiers.host_name = name;
  return qualifiers;
}

std::optional<JobKeys::Subject> JobKeys::select_subject(Rank reader, Rank rank,
                                                        const Qualifiers& qualifiers) const {
  const bool has_rank = rank < map_.get_rank_count();
  if (!has_rank && rank <= PMIX_RANK_VALID) return std::nullopt;
  Subject subject = make_subject(has_rank ? rank : reader);
  subject.has_rank = has_rank;
  std::optional<NodeIndex> node = has_rank ? subject.node : job_.node;
  if (const auto node_id = qualifiers.node_id) {
    const std::vector<NodeIndex> nodes = map_.get_all_nodes().to_vector();
    node = *node_id < nodes.size() ? std::optional(nodes[*node_id]) : std::nullopt;
  } else if (qualifiers.host_name) {
    node = find_node(*qualifiers.host_name);
  }
  const uint64_t program_index = qualifiers.program_index.value_or(subject.program_index);
  if (!node || program_index >= program_ranks_.size()) return std::nullopt;
  subject.has_rank &= *node == subject.node && program_index == subject.program_index;
  subject.node = *node;
  subject.program_index = program_index;
  return subject;
}

bool JobKeys::has_key(std::string_view key) {
  return std::ranges::count(get_keys(), key, &Key::name) != 0;
}

bool JobKeys::needs_localities(std::string_view key) const {
  return !job_.cpu_lists.empty() &&
         (key == PMIX_LOCALITY_STRING || key == PMIX_CPUSET || key == PMIX_PACKAGE_RANK);
}

std::optional<Entry> JobKeys::find_entry(const Subject& subject, std::string_view key) const {
  const auto keys = get_keys();
  const auto row = std::ranges::find(keys, key, &Key::name);
  if (row == keys.end() || (row->level == Level::kRank && !subject.has_rank)) return std::nullopt;
  // Another job need not have the reader's node.
  if (row->level == Level::kNode && !map_.get_all_nodes().contains(subject.node)) {
    return std::nullopt;
  }
  Value value = row->make_value(*this, subject);
  if (value) value->key = key;
  return value;
}

std::vector<Entry> JobKeys::list_entries(const Subject& subject, Level level) const {
  std::vector<Entry> entries;
  for (const Key& key : get_keys()) {
    if (key.level != level) continue;
    if (Value value = find_entry(subject, key.name)) entries.push_back(std::move(*value));
  }
  return entries;
}

const std::vector<std::string>& JobKeys::get_node_names() const {
  if (!node_names_.empty()) return node_names_;
  node_names_ = decode_host_list(job_.host_names);
  node_names_.resize(map_.get_all_nodes().size());
  std::set<std::string> hosts;
  for (size_t node_id = 0; node_id < node_names_.size(); ++node_id) {
    std::string& host = node_names_[node_id];
    host.erase(0, host.find('@') + 1);
    if (!hosts.insert(host).second) host = add_node_suffix(host, node_id);
  }
  return node_names_;
}

// Open MPI asks for the name of each peer that it contacts, and most ranks contact few. So the list
// is expanded only once its searches have taken as long as that does.
std::string JobKeys::get_node_name(uint32_t node_id) const {
  constexpr size_t kSearchedBytesPerExpandedName = 16;
  searched_size_ += job_.host_names.size();
  if (searched_size_ > kSearchedBytesPerExpandedName * map_.get_all_nodes().size()) {
    return get_node_names()[node_id];
  }
  const std::string host = find_machine_name(job_.host_names, node_id);
  return find_first_index(job_.host_names, host) == node_id ? host : add_node_suffix(host, node_id);
}

// No other node may have the name of this one, which is that of its machine.
std::string JobKeys::get_host_name(NodeIndex node) const {
  if (node == job_.node) return job_.own_host_name;
  const uint32_t node_id = map_.get_job_node_index(node);
  const std::string name = get_node_name(node_id);
  return name == job_.own_host_name ? add_node_suffix(name, node_id) : name;
}

std::optional<NodeIndex> JobKeys::find_node(std::string_view name) const {
  if (name == job_.own_host_name) return job_.node;
  const std::vector<NodeIndex> nodes = map_.get_all_nodes().to_vector();
  for (size_t node_id = 0; node_id < nodes.size(); ++node_id) {
    if (get_node_names()[node_id] == name || get_host_name(nodes[node_id]) == name) {
      return nodes[node_id];
    }
  }
  return std::nullopt;
}

std::vector<pmix_proc_t> JobKeys::list_processes(NodeIndex node) const {
  std::vector<pmix_proc_t> processes;
  for (const Rank rank : map_.get_ranks(node).to_vector()) {
    processes.push_back(make_process_name(job_.job_name, rank));
  }
  return processes;
}

uint32_t JobKeys::get_local_rank(const Subject& subject) const {
  return count_lower_ranks(map_.get_ranks(subject.node), subject.rank);
}

std::string_view JobKeys::get_locality(const Subject& subject) const {
  if (subject.node != job_.node || localities_.empty()) return {};
  const uint32_t local_rank = get_local_rank(subject);
  return local_rank < localities_.size() ? localities_[local_rank] : std::string_view();
}

uint32_t JobKeys::get_package_rank(const Subject& subject) const {
  return std::ranges::count(std::span(localities_).first(get_local_rank(subject)),
                            get_package(get_locality(subject)), get_package);
}

}  // namespace banyan::pmi
