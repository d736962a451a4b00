#include <gtest/gtest.h>

#include "rank_abi/rank_generated.h"
#include "wire/frame.hpp"

namespace banyan {
namespace {

using wire::rank::Replies;
using wire::rank::SendProgress;

// Replies with one SendProgress, which ends padding_word_count 4-byte words before the header does.
Frame make_replies(size_t padding_word_count) {
  constexpr size_t kElementWordCount = sizeof(SendProgress) / sizeof(uint32_t);
  flatbuffers::FlatBufferBuilder builder;
  builder.Pad(padding_word_count * sizeof(uint32_t));
  builder.StartVector(kElementWordCount, sizeof(uint32_t));
  builder.Pad(sizeof(SendProgress));
  const flatbuffers::Offset<flatbuffers::Vector<const SendProgress*>> progress(
      builder.EndVector(1));
  const auto completions =
      builder.CreateVector(std::vector<flatbuffers::Offset<wire::rank::Completion>>());
  const auto ended_sources = builder.CreateVector(std::vector<uint32_t>());
  wire::rank::RepliesBuilder replies(builder);
  replies.add_preceding_event_frame_count(1);  // pads the header's size to a multiple of 8
  replies.add_completions(completions);
  replies.add_send_progress(progress);
  replies.add_ended_sources(ended_sources);
  return make_frame(builder, replies.Finish());
}

TEST(FrameTest, RejectsMisalignedVectorElements) {
  EXPECT_NE(get_header<Replies>(make_replies(0)), nullptr);
  EXPECT_EQ(get_header<Replies>(make_replies(1)), nullptr);
  EXPECT_NE(get_header<Replies>(make_replies(2)), nullptr);
}

}  // namespace
}  // namespace banyan
