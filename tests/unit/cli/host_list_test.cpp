#include "cli/hosts/host_list.hpp"

#include <gmock/gmock.h>

#include "cli/text/usage_error.hpp"
#include "core/base/types.hpp"

namespace banyan::cli {
namespace {

using namespace std::string_view_literals;

auto throws_usage_error(const std::string& text) {
  return testing::ThrowsMessage<UsageError>(testing::HasSubstr(text));
}

TEST(HostList, RejectsANullCharacterInAnIpv6Address) {
  EXPECT_THROW(parse_host_file(std::string_view("::1\0;x", 6), "hosts"), UsageError);
}

TEST(HostList, KeepsOrderAndPadding) {
  EXPECT_EQ(parse_host_list("nid[0009-0010,0002],gpu7:4,n[9-10]"),
            (HostList{{"nid0009"}, {"nid0010"}, {"nid0002"}, {"gpu7", 4}, {"n9"}, {"n10"}}));
}

TEST(HostList, ExpandsSeveralGroups) {
  EXPECT_EQ(parse_host_list("u@r[1-2]n[1,3].x:2"),
            (HostList{{"u@r1n1.x", 2}, {"u@r1n3.x", 2}, {"u@r2n1.x", 2}, {"u@r2n3.x", 2}}));
}

TEST(HostList, AcceptsAddresses) {
  EXPECT_EQ(parse_host_list("::1,fd00::1:4,[fd00::2]:4,u@[fe80::1%eth0],127.0.0.[1-2]"),
            (HostList{{"::1"},
                      {"fd00::1:4"},
                      {"fd00::2", 4},
                      {"u@fe80::1%eth0"},
                      {"127.0.0.1"},
                      {"127.0.0.2"}}));
}

TEST(HostList, AcceptsWhitespaceBetweenEntries) {
  EXPECT_EQ(parse_host_list("a, b\nc,"), (HostList{{"a"}, {"b"}, {"c"}}));
}

TEST(HostList, DoesNotShortenNames) {
  const std::string longest_name(253, 'x');
  EXPECT_EQ(parse_host_list("w.1.x,w.2.x," + longest_name),
            (HostList{{"w.1.x"}, {"w.2.x"}, {longest_name}}));
  EXPECT_THAT([&] { parse_host_list(longest_name + "x"); }, throws_usage_error("253"));
}

TEST(HostList, RefusesMalformedEntries) {
  for (const char* text : {"",       ",",      "-oProxyCommand=x",
                           "-u@a",   "u@-a",   "@a",
                           "u@",     "a;b",    "$(a)",
                           "a[",     "a]",     "a[]",
                           "a[2-1]", "a[x]",   "a[1-]",
                           "a[[1]]", "a:",     ":4",
                           "a:0",    "a:1025", "a:2:3",
                           "[::1",   "::1%a;b"}) {
    EXPECT_THROW(parse_host_list(text), UsageError) << text;
  }
}

TEST(HostList, RefusesExpansionPastTheLimit) {
  EXPECT_EQ(parse_host_list("n[1-16384]").size(), kMaxNodeCount);
  for (const char* text : {"n[0-16384]", "n[0-999999999999999]", "a[1-9999]b[1-9999]c[1-9999]",
                           "a[1-9999],b[1-9999]"}) {
    EXPECT_THAT([&] { parse_host_list(text); }, throws_usage_error("16384")) << text;
  }
}

TEST(HostFile, AddsUpRepeatedEntries) {
  EXPECT_EQ(parse_host_file("b\na\nb\nc:2\nb\nc", "hosts"), (HostList{{"b", 3}, {"a"}, {"c", 3}}));
  EXPECT_THAT([] { parse_host_file("a:1024\na", "hosts"); }, throws_usage_error("1024 slots"));
}

TEST(HostFile, ReadsAttributes) {
  EXPECT_EQ(parse_host_file("u@a slots=4 max_slots=8\nb max-slots=2\nc[1-2],d slots=3", "hosts"),
            (HostList{{"u@a", 4, 8}, {"b", 2, 2}, {"c1", 3}, {"c2", 3}, {"d", 3}}));
}

TEST(HostFile, ReadsTheFormsOfSrun) {
  EXPECT_EQ(parse_host_file("a*2\nb, c[1-2]*3,\na", "hosts"),
            (HostList{{"a", 3}, {"b"}, {"c1", 3}, {"c2", 3}}));
}

TEST(HostFile, RefusesANumberAsAHost) {
  for (const std::string line : {"a,4", "a, 4", "a,4.0", "4", "a,4:2", "10.1"}) {
    EXPECT_THAT([&] { parse_host_file(line, "hosts"); }, throws_usage_error("is a number")) << line;
  }
  EXPECT_THAT([] { parse_host_list("a 4"); }, throws_usage_error("HOST:4"));
}

TEST(HostFile, AppliesMaxSlotsToAllEntriesOfAHost) {
  EXPECT_EQ(parse_host_file("a slots=1 max_slots=3\na", "hosts"), (HostList{{"a", 2, 3}}));
  for (const char* text : {"a slots=2\na slots=2 max_slots=3", "a max_slots=1\na",
                           "a max_slots=2\na max_slots=2", "a max_slots=2 max_slots=9"}) {
    EXPECT_THAT([&] { parse_host_file(text, "hosts"); }, throws_usage_error("max_slots")) << text;
  }
}

TEST(HostFile, IgnoresCommentsAndLayout) {
  EXPECT_EQ(parse_host_file("\uFEFFa:2\r\n\r\n# rack 2\r\n\t b\tslots=3 # spare\rc \n \n", "hosts"),
            (HostList{{"a", 2}, {"b", 3}, {"c"}}));
}

TEST(HostFile, NamesTheLineOfAnError) {
  for (const std::string line :
       {"b 4", "b slots=x", "b:2 slots=2", "b slots=4 max_slots=2", "-b"}) {
    EXPECT_THAT([&] { parse_host_file("a\r\n\r\n" + line, "hosts"); },
                throws_usage_error("hosts:3: "))
        << line;
  }
}

TEST(HostFile, NamesTheCauseOfAnUnusableFile) {
  EXPECT_THAT([] { parse_host_file("# none\n", "hosts"); }, throws_usage_error("contains no host"));
  EXPECT_THAT([] { parse_host_file("\xFF\xFEn\0"sv, "hosts"); }, throws_usage_error("UTF-8"));
  EXPECT_THAT([] { read_host_file("/nonexistent"); }, throws_usage_error("No such file"));
  EXPECT_THAT([] { read_host_file("/"); }, throws_usage_error("Is a directory"));
}

}  // namespace
}  // namespace banyan::cli
