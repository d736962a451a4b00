#include "rank_abi/text_packing.hpp"

#include <gtest/gtest.h>

#include <string>
#include <vector>

namespace banyan::text_packing {
namespace {

std::string make_text(size_t alphabet_size, size_t length) {
  std::string text;
  for (size_t index = 0; index < length; ++index) {
    text += static_cast<char>(255 - (index + length) % alphabet_size);
  }
  return text;
}

std::vector<uint8_t> make_packed_text(std::string_view text) {
  std::vector<uint8_t> bytes(get_packed_size(text.size()));
  bytes.resize(pack_text(text, bytes.data()));
  bytes.shrink_to_fit();
  return bytes;
}

TEST(TextPackingTest, RestoresTextsOfEveryAlphabetSize) {
  for (size_t alphabet_size = 1; alphabet_size <= 256; ++alphabet_size) {
    for (const size_t length : {0, 1, 7, 8, 9, 31, 32, 33, 4095}) {
      const std::string expected_text = make_text(alphabet_size, length);
      std::vector<char> text(length);
      ASSERT_EQ(unpack_text(make_packed_text(expected_text), text), length);
      ASSERT_EQ(std::string(text.begin(), text.end()), expected_text);
    }
  }
}

TEST(TextPackingTest, HalvesHexadecimalText) {
  EXPECT_EQ(make_packed_text(make_text(16, 1000)).size(), make_packed_text("").size() + 500);
}

TEST(TextPackingTest, RejectsTruncatedInputAndShortOutput) {
  const std::vector<uint8_t> bytes = make_packed_text("010101010");
  std::vector<char> text(9);
  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_FALSE(unpack_text(std::span(bytes).first(size), text));
  }
  EXPECT_FALSE(unpack_text(bytes, std::span(text).first(8)));
}

}  // namespace
}  // namespace banyan::text_packing
