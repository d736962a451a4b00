#include "pmi/job_context.hpp"

#include <gtest/gtest.h>

#include "../core/across_jobs/tree_cluster.hpp"

namespace banyan::pmi {
namespace {

// The daemon destroys the context when the job's ranks have exited, before the job is removed.
TEST(JobContextTest, NoCompletionRunsAfterTheDestruction) {
  test::TreeCluster cluster(2, /*seed=*/0);
  cluster.start_job(1, {0, 1, 1});
  cluster.start_job(2, {1, 1, 1});
  Node& node = cluster.get_node(0);
  asio::io_context io_context;
  for (const bool is_destroyed : {true, false}) {
    int completion_count = 0;
    auto context = std::make_unique<JobContext>(io_context, node, *node.job_table.find_job(1));
    wire::NameRequestT request;
    request.operation = wire::NameOperation::Lookup;
    request.keys = {"key"};
    context->access_names(0, request, [&](const wire::NameResponseT&) { ++completion_count; });
    context->watch_job(2, [&](const RemoteJob&) { ++completion_count; });
    if (is_destroyed) context.reset();
    cluster.run_for(std::chrono::seconds(1));
    EXPECT_EQ(completion_count, is_destroyed ? 0 : 2);
  }
}

}  // namespace
}  // namespace banyan::pmi
