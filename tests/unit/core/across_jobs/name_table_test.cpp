#include <gtest/gtest.h>

#include "core/base/job_name_format.hpp"
#include "core/base/open_mpi_port.hpp"
#include "tree_cluster.hpp"

namespace banyan {
namespace {

using namespace std::chrono_literals;
using Persistence = wire::NamePersistence;
using wire::NameOperation;
using wire::NameStatus;

// Job N has two ranks on node N.
class NameTableTest : public testing::TestWithParam<uint64_t> {
 protected:
  // The value that a lookup has found, or the name of the status; empty while the request waits.
  using Result = std::shared_ptr<std::string>;

  NameTableTest() {
    for (const NodeIndex node : {1, 2, 3}) cluster.start_job(node, {node, 1, 2});
  }

  Result send_request(JobId job_id, wire::NameRequestT request) {
    auto result = std::make_shared<std::string>();
    cluster.get_node(job_id).names.send_request(
        job_id, /*rank=*/0, std::move(request), [result](const wire::NameResponseT& response) {
          *result += response.names.empty() ? wire::EnumNameNameStatus(response.status)
                                            : response.names.front()->value;
        });
    // With most seeds the root is replaced, at another step of the request.
    cluster.run_for(GetParam() * 1ms);
    if (GetParam() != 0) cluster.fail_over_root();
    cluster.run_for(1s);
    return result;
  }

  Result publish_name(JobId job_id, const std::string& key, const std::string& value,
                      Persistence persistence = Persistence::Job,
                      wire::NameRange range = wire::NameRange::Tree) {
    wire::NameRequestT request;
    request.range = range;
    request.names.push_back(std::make_unique<wire::PublishedNameT>(
        wire::PublishedNameT{.key = key, .value = value, .persistence = persistence}));
    return send_request(job_id, std::move(request));
  }

  static wire::NameRequestT make_request(NameOperation operation, const std::string& key,
                                         uint32_t wait_count = 0) {
    wire::NameRequestT request;
    request.operation = operation;
    request.keys = {key};
    request.wait_count = wait_count;
    return request;
  }

  Result look_up_name(JobId job_id, const std::string& key, uint32_t wait_count = 0) {
    return send_request(job_id, make_request(NameOperation::Lookup, key, wait_count));
  }

  void end_job(JobId job_id) {
    for (const Rank rank : {0, 1}) cluster.end_rank(job_id, rank);
    cluster.run_for(1s);
  }

  test::TreeCluster cluster{7, GetParam()};
};

TEST_P(NameTableTest, EachRequestTakesEffectOnce) {
  const Result first = look_up_name(2, "key", /*wait_count=*/1);
  const Result second = look_up_name(3, "key", /*wait_count=*/1);
  EXPECT_EQ(*publish_name(1, "key", "a", Persistence::FirstRead), "Ok");
  EXPECT_EQ(*first, "a");
  EXPECT_EQ(*second, "");
  EXPECT_EQ(*publish_name(1, "key", "b"), "Ok");
  EXPECT_EQ(*second, "b");
  EXPECT_EQ(*publish_name(2, "key", "c"), "Duplicate");
  EXPECT_EQ(*send_request(2, make_request(NameOperation::Unpublish, "key")), "NotFound");
  EXPECT_EQ(*send_request(1, make_request(NameOperation::Unpublish, "key")), "Ok");
  EXPECT_EQ(cluster.get_root().names.get_entry_count(), 0);
}

TEST_P(NameTableTest, NamesHaveRangesAndLifetimes) {
  publish_name(1, "key", "shared");
  publish_name(2, "key", "private", Persistence::Job, wire::NameRange::Job);
  publish_name(1, "lasting", "value", Persistence::Tree);
  EXPECT_EQ(*look_up_name(2, "key"), "private");
  EXPECT_EQ(*look_up_name(3, "key"), "shared");
  end_job(1);
  EXPECT_EQ(*look_up_name(3, "key"), "NotFound");
  EXPECT_EQ(*look_up_name(3, "lasting"), "value");
  EXPECT_EQ(*send_request(3, make_request(NameOperation::Unpublish, "lasting")), "Ok");
}

TEST_P(NameTableTest, LookupEndsWithItsTimeoutItsPeerOrItsCaller) {
  wire::NameRequestT request = make_request(NameOperation::Lookup, "key", /*wait_count=*/1);
  send_request(3, request);
  request.peer_job_id = 3;
  const Result peer_result = send_request(2, request);
  request.peer_job_id = 0;
  request.timeout_s = 5;
  const Result timed_result = send_request(1, request);
  end_job(3);
  EXPECT_EQ(*peer_result, "PeerEnded");
  EXPECT_EQ(*timed_result, "");
  cluster.run_for(5s);
  EXPECT_EQ(*timed_result, "Timeout");
  EXPECT_EQ(cluster.get_root().names.get_entry_count(), 0);
}

TEST_P(NameTableTest, LookupEndsWithAnyOfItsPeerRanks) {
  wire::NameRequestT request = make_request(NameOperation::Lookup, "key", /*wait_count=*/1);
  request.peer_ranks = encode_members({{2, IndexSet({0, 1})}, {3, IndexSet({1, 2})}});
  const Result result = send_request(1, request);
  cluster.end_rank(2, 1);
  cluster.run_for(1s);
  EXPECT_EQ(*result, "");
  cluster.end_rank(3, 1);
  cluster.run_for(1s);
  EXPECT_EQ(*result, "PeerEnded");
  EXPECT_EQ(*send_request(1, request), "PeerEnded");
}

TEST_P(NameTableTest, LookupEndsWithTheJobOfItsPort) {
  wire::NameRequestT request = make_request(NameOperation::Lookup, "key", /*wait_count=*/1);
  request.port_job_id = hash_namespace(format_job_name(3, {}));
  const Result result = send_request(1, request);
  cluster.end_rank(3, 0);
  cluster.run_for(1s);
  EXPECT_EQ(*result, "");
  end_job(3);
  EXPECT_EQ(*result, "PeerEnded");
  EXPECT_EQ(*send_request(1, request), "PeerEnded");
}

TEST_P(NameTableTest, UnpublicationWithARangeKeepsOtherRanges) {
  publish_name(1, "key", "shared");
  publish_name(1, "key", "private", Persistence::Job, wire::NameRange::Job);
  wire::NameRequestT request = make_request(NameOperation::Unpublish, "key");
  request.range = wire::NameRange::Job;
  request.has_range = true;
  EXPECT_EQ(*send_request(1, request), "Ok");
  EXPECT_EQ(*send_request(1, request), "NotFound");
  request.keys.clear();
  EXPECT_EQ(*send_request(1, request), "Ok");
  EXPECT_EQ(*look_up_name(1, "key"), "shared");
}

TEST_P(NameTableTest, SecondClientCannotReadTheAnswerToTheFirst) {
  publish_name(2, "connect", "first client", Persistence::Exchange);
  const Result second_publication = publish_name(3, "connect", "second", Persistence::Exchange);
  publish_name(1, "accept", "for the first client", Persistence::Exchange);
  EXPECT_EQ(*look_up_name(1, "connect", /*wait_count=*/1), "first client");
  EXPECT_EQ(*second_publication, "");
  EXPECT_EQ(*look_up_name(2, "accept", /*wait_count=*/1), "for the first client");
  EXPECT_EQ(*second_publication, "Ok");
}

INSTANTIATE_TEST_SUITE_P(Seeds, NameTableTest, testing::Range<uint64_t>(0, 16));

using NameLimitTest = NameTableTest;

TEST_P(NameLimitTest, FullTableRefusesNamesUntilItCanEvictUnreadOnes) {
  const std::string value(kMaxNameRequestBytes - 1024, 'x');
  EXPECT_EQ(*publish_name(1, "large", value + value), "LimitExceeded");
  for (size_t index = 0; index < kMaxNameTableBytes / kMaxNameRequestBytes; ++index) {
    EXPECT_EQ(*publish_name(1, std::to_string(index), value, Persistence::FirstRead), "Ok");
  }
  EXPECT_EQ(*publish_name(2, "further", value), "LimitExceeded");
  end_job(1);
  EXPECT_EQ(*publish_name(2, "further", value), "Ok");
}

INSTANTIATE_TEST_SUITE_P(OneRoot, NameLimitTest, testing::Values(0));

}  // namespace
}  // namespace banyan
