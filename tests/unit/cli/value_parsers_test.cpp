#include "cli/text/value_parsers.hpp"

#include <gmock/gmock.h>

#include "cli/text/usage_error.hpp"

namespace banyan::cli {
namespace {

using namespace std::chrono_literals;

TEST(ParseInteger, IsDecimal) { EXPECT_EQ(parse_integer("010", 1, 10), 10); }

TEST(ParseInteger, RefusesOtherText) {
  for (const char* text : {"", "0", "11", "-1", "0x2", "2x", "2.0", "18446744073709551617"}) {
    EXPECT_THROW(parse_integer(text, 1, 10), UsageError) << text;
  }
}

TEST(ParseDuration, AcceptsUnitsAndClockForm) {
  EXPECT_EQ(parse_duration("200us"), 200us);
  EXPECT_EQ(parse_duration("50ms"), 50ms);
  EXPECT_EQ(parse_duration("1.5s"), 1500ms);
  EXPECT_EQ(parse_duration("30"), 30s);
  EXPECT_EQ(parse_duration("10m"), 10min);
  EXPECT_EQ(parse_duration("2d"), 48h);
  EXPECT_EQ(parse_duration("01:30:09"), 1h + 30min + 9s);
  EXPECT_EQ(parse_duration("0"), 0s);
}

TEST(ParseDuration, RefusesOtherText) {
  for (const char* text : {"", "s", "-1s", "5x", "nan", "inf", "1:30", "1:60:00", "99999999999h"}) {
    EXPECT_THROW(parse_duration(text), UsageError) << text;
  }
  EXPECT_THROW(parse_positive_duration("0s"), UsageError);
}

TEST(ParseSize, UsesBinaryUnits) {
  EXPECT_EQ(parse_size("4096"), 4096);
  EXPECT_EQ(parse_size("64k"), 64 << 10);
  EXPECT_EQ(parse_size("512MB"), 512 << 20);
  EXPECT_EQ(parse_size("1.5GiB"), 3 << 29);
  for (const char* text : {"", "0", "-1K", "1Q", "99999999T"}) {
    EXPECT_THROW(parse_size(text), UsageError) << text;
  }
}

TEST(ParsePortRange, AcceptsARangeOrOnePort) {
  EXPECT_THAT(parse_port_range("5000-5010"), testing::FieldsAre(5000, 5010));
  EXPECT_THAT(parse_port_range("5000"), testing::FieldsAre(5000, 5000));
  for (const char* text : {"", "0-5", "9-8", "1-65536", "1-", "-1", "1-2-3"}) {
    EXPECT_THROW(parse_port_range(text), UsageError) << text;
  }
}

TEST(ParseCommand, HonoursQuotesAndRefusesShellOperators) {
  EXPECT_THAT(parse_command(R"(ssh  -o ProxyCommand="nc %h 22" 'a b')"),
              testing::ElementsAre("ssh", "-o", "ProxyCommand=nc %h 22", "a b"));
  for (const char* text : {"", " ", "ssh 'a", "ssh; true", "ssh $(true)"}) {
    EXPECT_THROW(parse_command(text), UsageError) << text;
  }
}

}  // namespace
}  // namespace banyan::cli
