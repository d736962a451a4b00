#include "pmi/pmix/helper/job_registration.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/stat.h>
#include <unistd.h>

#include <map>
#include <set>
#include <sstream>

#include "pmi/job_layout.hpp"
#include "pmi/pmix/helper/library.hpp"
#include "pmi/pmix/pmix_listener.hpp"
#include "rank_abi/store_layout.hpp"

namespace banyan::pmi {
namespace {

using wire::pmi::StartServerT;

constexpr uint32_t kMaxFullyDescribedRankCount = 256;

// The objects that the CPUs belong to, such as "SK0:L30:L21:L11:CR1:HT1:NM0". It may be empty.
std::string format_locality(const std::string& cpu_list) {
  pmix_cpuset_t cpus{};
  check_status(PMIx_Parse_cpuset_string(("hwloc:" + cpu_list).c_str(), &cpus),
               "PMIx_Parse_cpuset_string");
  char* text = nullptr;
  const pmix_status_t status = PMIx_server_generate_locality_string(&cpus, &text);
  const std::unique_ptr<char, void (*)(void*)> owner(text, &std::free);
  PMIx_Cpuset_destruct(&cpus);
  check_status(status, "PMIx_server_generate_locality_string");
  return text == nullptr ? "" : text;
}

// The library copies the whole description into every client. In a large job it therefore has the
// nodes' names and a compact map, but describes only this node and its ranks.
class JobDescription {
 public:
  JobDescription(const StartServerT& job, const JobMap& map, const std::string& host_name)
      : job_(job), map_(map), node_names_(list_node_names(job, map)) {
    for (const auto& program : job.programs) {
      program_ranks_.push_back(IndexSet::from_wire(program->ranks));
    }
    describe_job();
    describe_node(job.node, host_name);
    if (map.get_rank_count() <= kMaxFullyDescribedRankCount) {
      describe_other_nodes(host_name);
    } else {
      describe_last_rank();
    }
    for (const uint32_t index : described_programs_) describe_program(index);
  }

  const pmix_data_array_t& build_array() { return list_.build_array(); }

 private:
  void describe_job() {
    list_.add_string(PMIX_JOBID, job_.job_name);
    for (const char* key : {PMIX_JOB_SIZE, PMIX_UNIV_SIZE, PMIX_MAX_PROCS}) {
      list_.add_uint32(key, map_.get_rank_count());
    }
    list_.add_rank(PMIX_NPROC_OFFSET, 0);
    list_.add_string(PMIX_SERVER_NSPACE, kServerNamespace);
    list_.add_rank(PMIX_SERVER_RANK, 0);
    list_.add_uint32(PMIX_NUM_NODES, node_names_.size());
    list_.add_string(PMIX_NODE_LIST, fmt::to_string(fmt::join(node_names_, ",")));
    list_.add_string(PMIX_ANL_MAP, format_process_mapping(map_, SIZE_MAX).value());
    list_.add_uint32(PMIX_JOB_NUM_APPS, job_.programs.size());
    list_.add_string(PMIX_TMPDIR, job_.session_directory);
    list_.add_string(PMIX_NSDIR, job_.session_directory);
    list_.add_flag(PMIX_TDIR_RMCLEAN, true);
    // PSM2's job key. It reaches the fabric, so it must not reveal the job's name.
    list_.add_string(PMIX_CREDENTIAL,
                     fmt::format("{:016x}-{:016x}", job_.job_id,
                                 store_layout::hash_key(std::to_string(job_.job_id))));
    // Open MPI 5 puts these into MPI_INFO_ENV.
    std::vector<size_t> sizes;
    std::vector<Rank> first_ranks;
    for (const IndexSet& ranks : program_ranks_) {
      sizes.push_back(ranks.size());
      first_ranks.push_back(ranks.find_next(0).value_or(0));
    }
    list_.add_string("OMPI_APP_SIZES", fmt::to_string(fmt::join(sizes, " ")));
    list_.add_string("OMPI_FIRST_RANKS", fmt::to_string(fmt::join(first_ranks, " ")));
  }

  void describe_program(uint32_t index) {
    InfoList program;
    program.add_uint32(PMIX_APPNUM, index);
    program.add_uint32(PMIX_APP_SIZE, program_ranks_[index].size());
    program.add_rank(PMIX_APPLDR, *program_ranks_[index].find_next(0));
    program.add_string(PMIX_APP_ARGV,
                       fmt::to_string(fmt::join(job_.programs[index]->arguments, " ")));
    program.add_string(PMIX_WDIR, job_.programs[index]->working_directory);
    list_.add_list(PMIX_APP_INFO_ARRAY, program);
  }

  void describe_other_nodes(const std::string& host_name) {
    for (const NodeIndex node : map_.get_all_nodes().to_vector()) {
      if (node == job_.node) continue;
      const uint32_t node_id = get_node_id(map_, node);
      const std::string& name = node_names_[node_id];
      describe_node(node, name == host_name ? fmt::format("{}_node{}", name, node_id) : name);
    }
  }

  // The library gives a client no description at all unless it has one of the last rank.
  void describe_last_rank() {
    const Rank rank = map_.get_rank_count() - 1;
    if (map_.get_node(rank) == job_.node) return;
    InfoList process;
    process.add_rank(PMIX_RANK, rank);
    process.add_uint32(PMIX_APPNUM, get_program_index(job_.programs, rank));
    list_.add_list(PMIX_PROC_DATA, process);
  }

  void describe_node(NodeIndex node_index, const std::string& host_name) {
    const bool is_local = node_index == job_.node;
    const uint32_t node_id = get_node_id(map_, node_index);
    const std::vector<Rank> ranks = map_.get_ranks(node_index).to_vector();
    InfoList node;
    node.add_uint32(PMIX_NODEID, node_id);
    node.add_string(PMIX_HOSTNAME, host_name);
    if (host_name != node_names_[node_id] && is_local) {
      node.add_string(PMIX_HOSTNAME_ALIASES, node_names_[node_id]);
    }
    node.add_string(PMIX_LOCAL_PEERS, fmt::to_string(fmt::join(ranks, ",")));
    node.add_uint32(PMIX_LOCAL_SIZE, ranks.size());
    node.add_uint32(PMIX_NODE_SIZE, ranks.size());
    node.add_rank(PMIX_LOCALLDR, ranks.front());
    if (is_local) {
      std::vector<pmix_proc_t> processes;
      processes.reserve(ranks.size());
      for (const Rank rank : ranks) processes.push_back(make_process_name(job_.job_name, rank));
      node.add_processes(PMIX_LOCAL_PROCS, processes);
    }
    list_.add_list(PMIX_NODE_INFO_ARRAY, node);

    for (size_t local_rank = 0; local_rank < ranks.size(); ++local_rank) {
      const Rank rank = ranks[local_rank];
      const uint32_t program_index = get_program_index(job_.programs, rank);
      described_programs_.insert(program_index);
      InfoList process;
      process.add_rank(PMIX_RANK, rank);  // must be first
      process.add_rank(PMIX_GLOBAL_RANK, rank);
      process.add_rank(PMIX_APP_RANK,
                       (program_ranks_.at(program_index) & IndexSet({0, rank})).size());
      process.add_uint32(PMIX_APPNUM, program_index);
      process.add_uint16(PMIX_LOCAL_RANK, local_rank);
      process.add_uint16(PMIX_NODE_RANK, local_rank);
      process.add_uint32(PMIX_NODEID, node_id);
      process.add_string(PMIX_HOSTNAME, host_name);
      if (is_local) describe_local_rank(process, rank, local_rank);
      list_.add_list(PMIX_PROC_DATA, process);
    }
  }

  void describe_local_rank(InfoList& process, Rank rank, size_t local_rank) {
    const std::string directory = fmt::format("{}/{}", job_.session_directory, rank);
    if (::mkdir(directory.c_str(), S_IRWXU) != 0 && errno != EEXIST) {
      throw std::system_error(errno, std::generic_category(), "cannot create " + directory);
    }
    process.add_string(PMIX_PROCDIR, directory);
    process.add_uint32(PMIX_REINCARNATION, 0);
    const std::string locality =
        job_.cpu_lists.empty() ? "" : format_locality(job_.cpu_lists.at(local_rank));
    if (locality.empty()) {
      process.add_null_string(PMIX_LOCALITY_STRING);
      return;
    }
    process.add_string(PMIX_LOCALITY_STRING, locality);
    process.add_string(PMIX_CPUSET, job_.cpu_lists[local_rank]);
    const size_t package_offset = std::min(locality.find("SK"), locality.size());
    const std::string package =
        locality.substr(package_offset, locality.find(':', package_offset) - package_offset);
    process.add_uint16(PMIX_PACKAGE_RANK, package_rank_counts_[package]++);
  }

  const StartServerT& job_;
  const JobMap& map_;
  std::vector<std::string> node_names_;  // by node id
  std::vector<IndexSet> program_ranks_;
  std::set<uint32_t> described_programs_;
  std::map<std::string, uint16_t> package_rank_counts_;
  InfoList list_;
};

}  // namespace

std::vector<std::string> list_node_names(const StartServerT& job, const JobMap& map) {
  std::vector<std::string> names(map.get_all_nodes().size());
  std::set<std::string> hosts;
  std::istringstream text(job.host_names);
  for (size_t node_id = 0; node_id < names.size(); ++node_id) {
    std::string host;
    std::getline(text, host, ',');
    host.erase(0, host.find('@') + 1);
    names[node_id] = hosts.insert(host).second ? host : fmt::format("{}_node{}", host, node_id);
  }
  return names;
}

void register_job(const StartServerT& job, const JobMap& map, const std::string& host_name) {
  JobDescription description(job, map, host_name);
  const std::vector<Rank> local_ranks = map.get_ranks(job.node).to_vector();
  const pmix_data_array_t& array = description.build_array();
  pmix_proc_t process = make_process_name(job.job_name, PMIX_RANK_WILDCARD);
  check_status(PMIx_server_register_nspace(process.nspace, local_ranks.size(),
                                           static_cast<pmix_info_t*>(array.array), array.size,
                                           nullptr, nullptr),
               "PMIx_server_register_nspace");
  for (const Rank rank : local_ranks) {
    process.rank = rank;
    check_status(
        PMIx_server_register_client(&process, ::geteuid(), ::getegid(), nullptr, nullptr, nullptr),
        "PMIx_server_register_client");
  }
}

}  // namespace banyan::pmi
