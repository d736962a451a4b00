#include "core/job/line_assembler.hpp"

#include <gtest/gtest.h>

namespace banyan {
namespace {

constexpr OutputSource kRank0{.rank = 0};
constexpr OutputSource kRank1{.rank = 1};
constexpr OutputSource kRank0Stderr{.rank = 0, .stream = kStderr};

class LineAssemblerTest : public testing::Test {
 protected:
  LineAssembler make_assembler(LineOptions options) {
    return {options,
            [this](OutputStream stream, std::string_view text) { output[stream] += text; }};
  }

  std::array<std::string, kOutputStreamCount> output;
};

TEST_F(LineAssemblerTest, KeepsSourcesApart) {
  auto assembler = make_assembler({.has_labels = true});
  assembler.add_output(kRank0, "a\nb");
  assembler.add_output(kRank1, "x\n\n");
  assembler.add_output(kRank0Stderr, "e\n");
  assembler.add_output(kRank0, "c\nd");
  assembler.end_source(kRank0);
  EXPECT_EQ(output[kStdout], "0: a\n1: x\n1: \n0: bc\n0: d\n");
  EXPECT_EQ(output[kStderr], "0: e\n");
}

TEST_F(LineAssemblerTest, AddsNoByteWithoutLabels) {
  auto assembler = make_assembler({});
  assembler.add_output(kRank0, "a\nb");
  assembler.end_all_sources();
  EXPECT_EQ(output[kStdout], "a\nb");
}

TEST_F(LineAssemblerTest, SplitsAnOversizedLineOnlyForAnotherSource) {
  auto assembler = make_assembler({.has_labels = true, .max_line_bytes = 2});
  assembler.add_output(kRank0, "aaa");
  assembler.add_output(kRank0, "bbb");
  EXPECT_EQ(output[kStdout], "0: aaabbb");
  assembler.add_output(kRank1, "x\n");
  assembler.add_output(kRank0, "ccc");
  assembler.end_all_sources();
  EXPECT_EQ(output[kStdout], "0: aaabbb\n1: x\n0: ccc\n");
}

TEST_F(LineAssemblerTest, BoundsTheTotalOfIncompleteLines) {
  auto assembler = make_assembler({.max_total_bytes = 10});
  for (Rank rank = 0; rank < 100; ++rank) assembler.add_output({.rank = rank}, "ab");
  EXPECT_EQ(output[kStdout].size(), 190);
}

TEST_F(LineAssemblerTest, WritesAMessageOnOneLineOfItsOwn) {
  auto assembler = make_assembler({});
  assembler.add_output(kRank0Stderr, "partial");
  assembler.end_all_sources();
  assembler.add_message("first\nsecond");
  EXPECT_EQ(output[kStderr], "partial\nbanyan: first second\n");
}

}  // namespace
}  // namespace banyan
