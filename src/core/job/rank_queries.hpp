// A node's answers to the RankCollector.
#pragma once

#include "core/job/job_protocol.hpp"
#include "core/job/rank_host.hpp"

namespace banyan {

// Reports the state of the local ranks of job_id, if `query` selects that job.
void answer_rank_query(const wire::RankQueryT& query, JobId job_id, const JobTable& job_table,
                       RankHost& host, Reporter& reporter);

}  // namespace banyan
