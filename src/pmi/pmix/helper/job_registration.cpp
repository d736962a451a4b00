#include "pmi/pmix/helper/job_registration.hpp"

#include <unistd.h>

#include <set>

#include "pmi/pmix/helper/library.hpp"

namespace banyan::pmi {
namespace {

using Level = JobKeys::Level;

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
  explicit JobDescription(const JobKeys& keys) : keys_(keys) {
    const JobMap& map = keys.get_map();
    const NodeIndex own_node = keys.get_job().node;
    list_.add_entries(keys.list_entries({}, Level::kJob));
    describe_node(own_node);
    const Rank last_rank = map.get_rank_count() - 1;
    if (map.get_rank_count() <= kMaxFullyDescribedRankCount) {
      for (const NodeIndex node : map.get_all_nodes().to_vector()) {
        if (node != own_node) describe_node(node);
      }
    } else if (map.get_node(last_rank) != own_node) {
      // The library gives a client no description at all unless it has one of the last rank.
      describe_rank(last_rank, {PMIX_APPNUM});
    }
    for (const uint32_t index : described_programs_) {
      InfoList program;
      program.add_entries(keys.list_entries({.program_index = index}, Level::kProgram));
      list_.add_list(PMIX_APP_INFO_ARRAY, program);
    }
  }

  const pmix_data_array_t& build_array() { return list_.build_array(); }

 private:
  void describe_node(NodeIndex node_index) {
    InfoList node;
    node.add_entries(keys_.list_entries({.node = node_index}, Level::kNode));
    list_.add_list(PMIX_NODE_INFO_ARRAY, node);
    for (const Rank rank : keys_.get_map().get_ranks(node_index).to_vector()) {
      describe_rank(rank, {PMIX_APPNUM, PMIX_NODEID, PMIX_HOSTNAME});
    }
  }

  // `further_keys` are those of its node or program that the library also needs for the rank.
  void describe_rank(Rank rank, std::initializer_list<const char*> further_keys) {
    const JobKeys::Subject subject = keys_.make_subject(rank);
    described_programs_.insert(subject.program_index);
    std::vector<Entry> entries = keys_.list_entries(subject, Level::kRank);
    for (const char* key : further_keys) entries.push_back(keys_.find_entry(subject, key).value());
    InfoList process;
    process.add_entries(entries);
    list_.add_list(PMIX_PROC_DATA, process);
  }

  const JobKeys& keys_;
  std::set<uint32_t> described_programs_;
  InfoList list_;
};

}  // namespace

void register_job(JobKeys& keys) {
  const wire::pmi::JobDescriptionT& job = keys.get_job();
  std::vector<std::string> localities;
  std::ranges::transform(job.cpu_lists, std::back_inserter(localities), format_locality);
  keys.set_localities(std::move(localities));
  JobDescription description(keys);
  const std::vector<Rank> local_ranks = keys.get_map().get_ranks(job.node).to_vector();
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
