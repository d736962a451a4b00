#include "pmi/pmi1/pmi1_session.hpp"

#include <gmock/gmock.h>

#include "support/recording_pmi1_host.hpp"

namespace banyan::pmi {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

class Pmi1SessionTest : public testing::Test {
 protected:
  Pmi1SessionTest() { send_request("cmd=init pmi_version=1 pmi_subversion=1"); }

  // Returns the response, or an empty string if there is none.
  std::string send_request(const std::string& line) {
    host.responses.clear();
    session.handle_input(line + '\n');
    EXPECT_LE(host.responses.size(), 1);
    return host.responses.empty() ? "" : host.responses.front();
  }

  test::RecordingPmi1Host host;
  Pmi1Session session{host, "kvs", 4};
};

TEST_F(Pmi1SessionTest, DescribesTheJob) {
  EXPECT_TRUE(host.is_initialized);
  EXPECT_EQ(send_request("cmd=get_appnum"), "cmd=appnum rc=0 appnum=2\n");
  EXPECT_EQ(send_request("cmd=get_universe_size"), "cmd=universe_size rc=0 size=4\n");
  EXPECT_EQ(send_request("cmd=get_my_kvsname"), "cmd=my_kvsname rc=0 kvsname=kvs\n");
  EXPECT_EQ(send_request("cmd=finalize"), "cmd=finalize_ack rc=0\n");
  EXPECT_FALSE(host.is_initialized);
}

TEST_F(Pmi1SessionTest, AcceptsFieldsInAnyOrderAndValuesWithBlanks) {
  send_request(" value=a\\ b \t extra=1 key=first  cmd=put kvsname=kvs");
  send_request("cmd=put kvsname=kvs key=second value=a key=b");
  send_request("cmd=put kvsname=kvs key=third value=");
  EXPECT_EQ(send_request("cmd=get kvsname=kvs key=first"), "cmd=get_result rc=0 value=a\\ b\n");
  EXPECT_EQ(send_request("cmd=get kvsname=kvs key=second"), "cmd=get_result rc=0 value=a key=b\n");
  EXPECT_EQ(send_request("cmd=get kvsname=kvs key=third"), "cmd=get_result rc=0 value=\n");
}

TEST_F(Pmi1SessionTest, RefusesPutsPastTheLimits) {
  const auto put_value = [this](size_t key_size, size_t value_size) {
    return send_request("cmd=put kvsname=kvs key=" + std::string(key_size, 'k') +
                        " value=" + std::string(value_size, 'v'));
  };
  EXPECT_EQ(put_value(63, 4095), "cmd=put_result rc=0\n");
  EXPECT_THAT(put_value(64, 1), HasSubstr("keylen_max"));
  EXPECT_THAT(put_value(1, 4096), HasSubstr("vallen_max"));
  EXPECT_THAT(send_request("cmd=put kvsname=other key=k value=v"), HasSubstr("unknown_kvsname"));
  EXPECT_EQ(host.values.size(), 1);
}

TEST_F(Pmi1SessionTest, AnswersUnsupportedCommandsWithAnError) {
  EXPECT_THAT(send_request("cmd=getbyidx"), HasSubstr("rc=-1"));
  EXPECT_THAT(host.failures, ElementsAre());
}

TEST_F(Pmi1SessionTest, PassesNameRequestsToItsHost) {
  EXPECT_THAT(send_request("cmd=publish_name service=s"), StartsWith("cmd=publish_result rc=-1"));
  session.handle_input("cmd=lookup_name service=s\n");
  ASSERT_EQ(host.name_requests.size(), 1);
  EXPECT_THAT(host.name_requests.front().keys, ElementsAre("s"));
  wire::NameResponseT response;
  response.names.push_back(std::make_unique<wire::PublishedNameT>(
      wire::PublishedNameT{.type = 3, .value = std::string("port\0", 5)}));
  session.complete_name_request(wire::NameOperation::Lookup, &response);
  EXPECT_EQ(host.responses.back(), "cmd=lookup_result rc=0 port=port\n");
  response.names.front()->value = "two\nlines";
  EXPECT_THAT(format_name_response(wire::NameOperation::Lookup, &response), HasSubstr("rc=-1"));
}

TEST_F(Pmi1SessionTest, AnswersADeferredGetWhenItCompletes) {
  host.defers_gets = true;
  EXPECT_EQ(send_request("cmd=get kvsname=kvs key=k"), "");
  host.values["k"] = "fetched";
  session.complete_get("k");
  EXPECT_THAT(host.responses, ElementsAre("cmd=get_result rc=0 value=fetched\n"));
}

TEST_F(Pmi1SessionTest, AnswersASpawnOnceAfterItsLastBlock) {
  EXPECT_EQ(send_request("mcmd=spawn\nnprocs=2\nexecname=/a b\ntotspawns=2\nspawnssofar=1\n"
                         "arg1= cmd=abort\narg2=\nargcnt=2\npreput_num=1\npreput_key_0=port\n"
                         "preput_val_0=x=1 y\ninfo_num=0\nendcmd"),
            "");
  EXPECT_THAT(host.spawns, testing::IsEmpty());
  EXPECT_EQ(send_request("mcmd=spawn\nnprocs=1\nexecname=c\ntotspawns=2\nspawnssofar=2\n"
                         "info_num=1\ninfo_key_0=wdir\ninfo_val_0=/d\nendcmd"),
            "");
  ASSERT_EQ(host.spawns.size(), 1);
  EXPECT_EQ(host.spawns[0].get_infos().at(1).at("wdir"), "/d");
  const wire::SpawnRequestT request = host.spawns[0].take_request();
  ASSERT_EQ(request.programs.size(), 2);
  EXPECT_EQ(request.programs[0]->rank_count, 2);
  EXPECT_THAT(request.programs[0]->arguments, ElementsAre("/a b", " cmd=abort", ""));
  EXPECT_THAT(request.programs[1]->arguments, ElementsAre("c"));
  EXPECT_EQ(request.initial_values.at(0)->value, "x=1 y");
  session.complete_spawn(/*has_succeeded=*/true);
  EXPECT_THAT(host.responses, ElementsAre("cmd=spawn_result rc=0\n"));
}

TEST_F(Pmi1SessionTest, FailsOnASpawnThatLacksAnArgument) {
  EXPECT_EQ(send_request("mcmd=spawn\nnprocs=1\nexecname=a\nargcnt=4000000000\nendcmd"), "");
  EXPECT_THAT(host.failures, ElementsAre("a spawn request lacks arg1"));
}

TEST_F(Pmi1SessionTest, RefusesASpawnWithANewlineInAnArgument) {
  for (const std::string rest : {"execname=b", "name=value", "arg2=c", "text", ""}) {
    send_request("mcmd=spawn\nnprocs=1\nexecname=a\nargcnt=1\narg1=x\n" + rest + "\nendcmd");
    EXPECT_THAT(host.spawns.back().take_request().error, HasSubstr("newline")) << rest;
    session.complete_spawn(/*has_succeeded=*/false);
  }
  EXPECT_THAT(host.failures, testing::IsEmpty());
}

TEST_F(Pmi1SessionTest, StartsNoSpawnThatAnArgumentHasEnded) {
  session.handle_input("mcmd=spawn\nnprocs=1\nexecname=a\nargcnt=1\narg1=x\nendcmd\nendcmd\n");
  EXPECT_THAT(host.spawns, testing::IsEmpty());
  EXPECT_THAT(host.failures, ElementsAre(HasSubstr("newline")));
}

TEST(Pmi1RequestTest, ServiceNameKeepsItsSpaces) {
  const Pmi1Request publication("cmd=publish_name service=a port=b c port=d");
  EXPECT_EQ(publication.find_field("service"), "a port=b c");
  EXPECT_EQ(publication.find_field("port"), "d");
  EXPECT_EQ(Pmi1Request("cmd=lookup_name service=a port=b c").find_field("service"), "a port=b c");
}

TEST_F(Pmi1SessionTest, ReportsAFailedBarrier) {
  EXPECT_EQ(send_request("cmd=barrier_in"), "");
  session.complete_barrier(/*has_succeeded=*/false);
  EXPECT_THAT(host.responses, ElementsAre(StartsWith("cmd=barrier_out rc=-1")));
}

TEST_F(Pmi1SessionTest, AcceptsAnAbortDuringABarrier) {
  EXPECT_EQ(send_request("cmd=barrier_in"), "");
  EXPECT_EQ(send_request("cmd=abort exitcode=-3 message=first line\nsecond line"), "");
  session.complete_barrier(/*has_succeeded=*/true);
  EXPECT_THAT(host.responses, ElementsAre());
  EXPECT_THAT(host.failures, ElementsAre("-3: first line"));
}

TEST_F(Pmi1SessionTest, RefusesPmi2) {
  EXPECT_THAT(send_request("cmd=init pmi_version=2 pmi_subversion=0"), HasSubstr("rc=-1"));
  EXPECT_THAT(host.failures, ElementsAre(HasSubstr("pmi_version=1")));
}

TEST_F(Pmi1SessionTest, FailsOnAnUnterminatedLinePastTheLimit) {
  session.handle_input(std::string(kMaxPmi1LineSize + 1, 'x'));
  EXPECT_THAT(host.failures, ElementsAre(HasSubstr("longer than")));
}

}  // namespace
}  // namespace banyan::pmi
