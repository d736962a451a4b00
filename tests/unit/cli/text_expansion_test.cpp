#include <gmock/gmock.h>

#include "cli/request/program_request.hpp"
#include "cli/text/member_placeholder.hpp"
#include "cli/text/usage_error.hpp"
#include "core/base/host_ranges.hpp"
#include "core/base/placeholders.hpp"

namespace banyan::cli {
namespace {

using testing::ElementsAre;

TEST(HostRanges, FoldsConsecutiveNumbersAndKeepsTheirPadding) {
  EXPECT_EQ(format_host_ranges({"n08.x", "n09.x", "n09.x", "n10.x", "a", "g1", "g2"}, 9),
            "n[08-10].x, a, g1, g2");
  EXPECT_EQ(format_host_ranges({"9", "10", "11", "012", "013", "014"}, 1), "[9-11] and 3 more");
  EXPECT_EQ(format_host_ranges({"n99999999999999999999"}, 1), "n99999999999999999999");
}

TEST(Placeholders, ReplacesOnlyKnownLetters) {
  const auto get_value = [](char letter) {
    return letter == 't' ? std::optional<std::string>("12") : std::nullopt;
  };
  EXPECT_EQ(expand_placeholders("%t %04t %1t %3x %%t %5", get_value), "12 0012 12 %3x %%t %5");
}

TEST(MemberIndex, LeavesOtherBracesUnchanged) {
  EXPECT_EQ(expand_member_index("{member}/{member:03} ${member} {members} {} {member", 7),
            "7/007 ${member} {members} {} {member");
}

TEST(MemberIndex, AcceptsOnlyAWidthAsItsFormat) {
  EXPECT_EQ(expand_member_index("{member:03d} {member:2} {member: 1}", 7), "007 07 {member: 1}");
  for (const char* text : {"{member:03x}", "{member:>3}", "{member:999}", "{member:}"}) {
    EXPECT_THROW(expand_member_index(text, 7), UsageError) << text;
  }
}

TEST(Words, FollowShellQuotingWithoutExpansion) {
  EXPECT_THAT(split_words(R"( a\ b '' "c\"\d'" $x*#e # comment)"),
              ElementsAre("a b", "", R"(c"\d')", "$x*#e"));
  EXPECT_THROW(split_words("a\\"), UsageError);
}

}  // namespace
}  // namespace banyan::cli
