#include "pmi/pmix/helper/job_registration.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include "pmi/job_layout.hpp"
#include "pmi/pmix/helper/library.hpp"

namespace banyan::pmi {
namespace {

using wire::pmi::StartServerT;

// The library copies the whole description into every client. In a larger job it therefore covers
// only this node and its ranks.
constexpr uint32_t kMaxFullyDescribedRankCount = 256;

void describe_job(InfoList& list, const StartServerT& job, const JobMap& map) {
  list.add_string(PMIX_JOBID, job.job_name);
  for (const char* key : {PMIX_JOB_SIZE, PMIX_UNIV_SIZE, PMIX_MAX_PROCS}) {
    list.add_uint32(key, map.get_rank_count());
  }
  list.add_uint32(PMIX_NUM_NODES, map.get_all_nodes().size());
  list.add_uint32(PMIX_JOB_NUM_APPS, job.programs.size());
  list.add_string(PMIX_TMPDIR, job.session_directory);
  list.add_string(PMIX_NSDIR, job.session_directory);
  list.add_flag(PMIX_TDIR_RMCLEAN, true);
}

void describe_program(InfoList& list, const StartServerT& job, uint32_t program_index) {
  const IndexSet ranks = IndexSet::from_wire(job.programs.at(program_index)->ranks);
  InfoList program;
  program.add_uint32(PMIX_APPNUM, program_index);
  program.add_uint32(PMIX_APP_SIZE, ranks.size());
  program.add_rank(PMIX_APPLDR, *ranks.find_next(0));
  list.add_list(PMIX_APP_INFO_ARRAY, program);
}

// Adds the indexes of the programs that the node runs to `program_indexes`.
void describe_node(InfoList& list, const StartServerT& job, const JobMap& map, NodeIndex node_index,
                   const std::string& host_name, IndexSet& program_indexes) {
  const uint32_t node_id = get_node_id(map, node_index);
  const std::vector<Rank> ranks = map.get_ranks(node_index).to_vector();
  InfoList node;
  node.add_uint32(PMIX_NODEID, node_id);
  node.add_string(PMIX_HOSTNAME, host_name);
  node.add_string(PMIX_LOCAL_PEERS, fmt::to_string(fmt::join(ranks, ",")));
  node.add_uint32(PMIX_LOCAL_SIZE, ranks.size());
  node.add_uint32(PMIX_NODE_SIZE, ranks.size());
  node.add_rank(PMIX_LOCALLDR, ranks.front());
  list.add_list(PMIX_NODE_INFO_ARRAY, node);

  for (size_t local_rank = 0; local_rank < ranks.size(); ++local_rank) {
    const Rank rank = ranks[local_rank];
    const uint32_t program_index = get_program_index(job.programs, rank);
    const IndexSet program_ranks = IndexSet::from_wire(job.programs.at(program_index)->ranks);
    program_indexes.insert(program_index);
    InfoList process;
    process.add_rank(PMIX_RANK, rank);  // must be first
    process.add_rank(PMIX_GLOBAL_RANK, rank);
    process.add_rank(PMIX_APP_RANK, (program_ranks & IndexSet({0, rank})).size());
    process.add_uint32(PMIX_APPNUM, program_index);
    process.add_uint16(PMIX_LOCAL_RANK, local_rank);
    process.add_uint16(PMIX_NODE_RANK, local_rank);
    process.add_uint32(PMIX_NODEID, node_id);
    process.add_string(PMIX_HOSTNAME, host_name);
    list.add_list(PMIX_PROC_DATA, process);
  }
}

}  // namespace

void register_job(const StartServerT& job, const JobMap& map, const std::string& host_name) {
  InfoList list;
  describe_job(list, job, map);
  IndexSet program_indexes;
  describe_node(list, job, map, job.node, host_name, program_indexes);
  if (map.get_rank_count() <= kMaxFullyDescribedRankCount) {
    // Nodes may share a host, so the others get names that cannot equal this one's.
    for (const NodeIndex node : map.get_all_nodes().to_vector()) {
      if (node == job.node) continue;
      describe_node(list, job, map, node, fmt::format("banyan_node_{}", node), program_indexes);
    }
  } else if (const Rank last_rank = map.get_rank_count() - 1; map.get_node(last_rank) != job.node) {
    // The library gives a client no description at all unless it has one of the last rank.
    InfoList process;
    process.add_rank(PMIX_RANK, last_rank);
    process.add_uint32(PMIX_APPNUM, get_program_index(job.programs, last_rank));
    list.add_list(PMIX_PROC_DATA, process);
  }
  for (const uint32_t index : program_indexes.to_vector()) describe_program(list, job, index);

  const std::vector<Rank> local_ranks = map.get_ranks(job.node).to_vector();
  const pmix_data_array_t& array = list.build_array();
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
