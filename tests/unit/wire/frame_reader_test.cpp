#include "wire/frame_reader.hpp"

#include <gtest/gtest.h>

#include <cstring>
#include <random>

namespace banyan {
namespace {

size_t feed_bytes(FrameReader& reader, ByteSpan bytes) {
  const auto space = reader.prepare_space();
  const size_t size = std::min(space.size(), bytes.size());
  std::memcpy(space.data(), bytes.data(), size);
  reader.commit_bytes(size);
  return size;
}

std::string encode_frames(const std::vector<Frame>& frames) {
  std::string stream;
  for (const Frame& frame : frames) stream += as_string_view(encode_frame(frame).get_span());
  return stream;
}

TEST(FrameReaderTest, RetainedFramesSurviveAnySplitAndBufferReuse) {
  std::mt19937 random(1);
  const auto draw_size = [&] { return random() % (size_t{1} << (random() % 19)); };
  constexpr uint32_t kFrameCount = 3000;
  std::vector<Frame> frames;
  frames.reserve(kFrameCount);
  for (uint32_t type = 0; type < kFrameCount; ++type) {
    frames.push_back({type, Bytes::move_from(std::vector<uint8_t>(type % 19, ~type)),
                      Bytes::move_from(std::vector<uint8_t>(draw_size(), type))});
  }
  const std::string stream = encode_frames(frames);
  const auto is_discarded = [](const Frame& frame) { return frame.type % 7 != 0; };

  FrameReader reader;
  ReceiveBuffer spare_buffer;
  std::vector<Frame> retained_frames;
  for (ByteSpan input = as_byte_span(stream); !input.empty();) {
    reader.borrow_buffer(spare_buffer);
    input = input.subspan(feed_bytes(reader, input.first(std::min(input.size(), draw_size()))));
    if (!input.empty() && random() % 4 == 0) continue;
    while (const auto frame = reader.take_frame()) {
      ASSERT_EQ(reinterpret_cast<uintptr_t>(frame->payload.data()) % 8, 0);
      if (!is_discarded(*frame)) retained_frames.push_back(*frame);
    }
    spare_buffer = reader.release_buffer();
  }
  std::erase_if(frames, is_discarded);
  EXPECT_TRUE(encode_frames(retained_frames) == encode_frames(frames));
}

TEST(FrameReaderTest, ReusesOnlyABufferThatNoFrameRefersTo) {
  const Bytes encoded = encode_frame(Frame{.type = 1});
  FrameReader reader;
  const uint8_t* first_address = reader.prepare_space().data();
  feed_bytes(reader, encoded.get_span());
  ASSERT_TRUE(reader.take_frame());
  EXPECT_EQ(reader.prepare_space().data(), first_address);

  feed_bytes(reader, encoded.get_span());
  const auto frame = reader.take_frame();
  ReceiveBuffer buffer = reader.release_buffer();
  reader.borrow_buffer(buffer);
  EXPECT_NE(reader.prepare_space().data(), first_address);
}

TEST(FrameReaderTest, RejectsAnOversizedFrameWithoutAllocating) {
  FrameReader reader;
  const FramePrefix prefix{1, UINT32_MAX, UINT32_MAX, 0};
  feed_bytes(reader, {reinterpret_cast<const uint8_t*>(&prefix), sizeof prefix});
  EXPECT_FALSE(reader.take_frame());
  EXPECT_TRUE(reader.has_oversized_frame());
  EXPECT_LT(reader.prepare_space().size(), 4096);
}

}  // namespace
}  // namespace banyan
