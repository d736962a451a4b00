#include <gmock/gmock.h>

#include "cli/parsing/run_options.hpp"
#include "cli/text/usage_error.hpp"
#include "core/topology/job_map.hpp"

namespace banyan::cli {
namespace {

auto throws_usage_error(const std::string& text) {
  return testing::ThrowsMessage<UsageError>(testing::HasSubstr(text));
}

// Returns the host of each rank, with "INDEX=" before each member of an ensemble.
std::string list_hosts(std::string_view job_hosts, const std::string& command_line) {
  RunRequest request = parse_run_arguments("run", split_words(command_line)).value();
  if (!job_hosts.empty()) request.tree.hosts = parse_host_list(job_hosts);
  const Placement placement =
      place_ranks(add_program_hosts(request.tree, request.placement), request.placement);
  std::string text;
  for (size_t index = 0; index < placement.member_maps.size(); ++index) {
    if (index > 0) text += ' ';
    if (request.job.is_ensemble) text += fmt::format("{}=", placement.member_indexes[index]);
    const JobMap map = JobMap::from_blocks(placement.member_maps[index]).value();
    for (Rank rank = 0; rank < map.get_rank_count(); ++rank) {
      text += placement.node_hosts.at(map.get_node(rank));
    }
  }
  return text;
}

TEST(ProgramPlacement, AppliesTheFirstProgramsOptionsToTheJobIfNoOtherHasAny) {
  EXPECT_EQ(list_hosts("", "-host a:2,b:2 -n 3 air : -n 1 sea"), "aabb");
  EXPECT_EQ(list_hosts("a:4,b:4,c:4", "--nodes 2 -n 3 air : -n 1 sea"), "aabb");
  EXPECT_EQ(list_hosts("a:4,b:4", "-m cyclic -n 1 air : -m cyclic -n 2 sea"), "aba");
}

TEST(ProgramPlacement, UsesTheOnlyHostListForAllPrograms) {
  EXPECT_EQ(list_hosts("", "--hosts a,b,c -n 4 air : --nodes 1 io"), "aabbc");
  EXPECT_EQ(list_hosts("", "--hosts a,b,c,d --members 2 -ppn 2 -n 2 air : -ppn 1 io"),
            "0=aab 1=ccd");
  EXPECT_EQ(list_hosts("a,b,c", "-w c -n 2 air : --nodes 1 io"), "cca");
}

TEST(ProgramPlacement, RunsEachProgramOnItsHosts) {
  EXPECT_EQ(list_hosts("", "-host a:2 -n 2 air : -host b:1 -n 1 sea"), "aab");
  EXPECT_EQ(list_hosts("", "-host a,b -n 4 air : -host b,a -n 2 sea : -host a ice"), "aabbbaa");
  EXPECT_EQ(list_hosts("", "-host a air : -host b,c -ppn 2 sea"), "abbcc");
  EXPECT_EQ(list_hosts("", "-n 1 air : -host b sea"), "localhostb");
  EXPECT_EQ(list_hosts("", "--exclude b -host a air : -host b,c -n 2 sea"), "acc");
}

TEST(ProgramPlacement, GivesTheOtherProgramsTheFreeSlots) {
  EXPECT_EQ(list_hosts("a:2,b:2,c:2", "-n 2 air : -host a io : -n 2 sea"), "ababc");
  EXPECT_EQ(list_hosts("a,b,c", "-n 4 air : -host a io"), "bbcca");
  EXPECT_EQ(list_hosts("a", "-n 2 air : -host a io"), "aaa");
  EXPECT_EQ(list_hosts("a,b,c", "-n 4 air : --nodes 1 -n 2 io"), "aabbcc");
}

TEST(ProgramPlacement, GivesComponentsNodesOfTheirOwn) {
  EXPECT_EQ(list_hosts("a:4,b:4,c:4", "--nodes 2 -n 4 -ppn 2 air : --nodes 1 -n 1 -ppn 1 io"),
            "aabbc");
  EXPECT_EQ(list_hosts("a:4,b:4,c:4,d:4", "-n 3 -ppn 2 air : -n 3 -ppn 4 sea : -n 2 io"),
            "aabcccdd");
  EXPECT_EQ(list_hosts("a:4,b:4,c:4", "--nodes 1 -n 2 air : --nodes 2 -ppn 2 -m cyclic sea"),
            "aabcbc");
  EXPECT_EQ(list_hosts("a,b,c", "--map-by ppr:1:node -n 2 air : --map-by ppr:3:node -n 3 io"),
            "abccc");
  EXPECT_EQ(list_hosts("a:4,b:4", "--nodes 1 -n 2 air : -w a io"), "bba");
}

TEST(ProgramPlacement, RepeatsTheLayoutForEachMember) {
  EXPECT_EQ(list_hosts("a,b,c,d,e", "--members 2 --spare-nodes 1 -n 2 -ppn 2 air : -ppn 1 io"),
            "0=aab 1=ccd");
}

TEST(ProgramPlacement, NamesTheProgramThatDoesNotFit) {
  EXPECT_THAT([] { list_hosts("a,b", "--nodes 2 air : --nodes 1 io"); },
              throws_usage_error("program 1: --nodes 2 exceeds the 1 available"));
  EXPECT_THAT([] { list_hosts("", "-host a air : -host b:1 -n 2 io"); },
              throws_usage_error("program 2: -n 2 exceeds the 1 slot"));
  EXPECT_THAT([] { list_hosts("a:2", "-n 2 air : -host a io"); }, throws_usage_error("program 1"));
  EXPECT_THAT([] { list_hosts("", "-host a -n 1024 air : -host a io"); },
              throws_usage_error("1025 ranks on a"));
  EXPECT_THAT([] { list_hosts("", "--members 2 -host a air : -host b io"); },
              throws_usage_error("--members"));
}

TEST(MemberIndexes, KeepTheIndexAndSizeOfEachMember) {
  EXPECT_EQ(list_hosts("a:2,b:2,c:2", "--members 50 -n 150 --member-indexes 23,7 air"),
            "7=aab 23=bcc");
  EXPECT_EQ(list_hosts("a:2,b:2,c:2", "--members 3 --member-indexes 2 air"), "2=aa");
  EXPECT_EQ(list_hosts("a,b,c", "--members 9 --nodes 18 -n 36 --member-indexes 8 air"), "8=aabb");
  EXPECT_EQ(list_hosts("a,b", "--members 9 --member-indexes 4 -ppn 2 -n 2 air : -ppn 1 io"),
            "4=aab");
  EXPECT_THAT([] { list_hosts("a", "--members 3 -n 3 --member-indexes 1-3 air"); },
              throws_usage_error("indexes 0 to 2"));
  EXPECT_THAT([] { list_hosts("a", "--member-indexes 0 air"); }, throws_usage_error("--members"));
}

}  // namespace
}  // namespace banyan::cli
