#include "pmi/pmi1/text_packing.hpp"

#include <gtest/gtest.h>

namespace banyan::pmi {
namespace {

std::string make_text(size_t alphabet_size, size_t length) {
  std::string text;
  for (size_t index = 0; index < length; ++index) {
    text += static_cast<char>(255 - (index + length) % alphabet_size);
  }
  return text;
}

TEST(TextPackingTest, RestoresTextsOfEveryAlphabetSize) {
  for (size_t alphabet_size = 1; alphabet_size <= 256; ++alphabet_size) {
    std::vector<std::string> texts;
    for (const size_t length : {0, 1, 7, 8, 9, 1023, 0}) {
      texts.push_back(make_text(alphabet_size, length));
    }
    TextPacker packer(texts);
    ASSERT_EQ(packer.get_alphabet().size(), alphabet_size);
    std::vector<size_t> offsets(texts.size());
    for (size_t index = 0; index < texts.size(); ++index) {
      offsets[index] = packer.append_text(texts[index]);
    }
    const auto bytes = packer.take_bytes();
    std::string text;
    for (size_t index = 0; index < texts.size(); ++index) {
      ASSERT_TRUE(
          unpack_text(packer.get_alphabet(), bytes, offsets[index], texts[index].size(), text));
      ASSERT_EQ(text, texts[index]);
    }
  }
}

TEST(TextPackingTest, HalvesHexadecimalText) {
  const std::vector<std::string> texts = {make_text(16, 1000)};
  TextPacker packer(texts);
  packer.append_text(texts[0]);
  EXPECT_EQ(packer.append_text(texts[0]), 500);
}

TEST(TextPackingTest, RejectsARangeOutsideTheBytes) {
  const std::vector<uint8_t> bytes(10);
  std::string text;
  EXPECT_TRUE(unpack_text("01", bytes, 1, 8, text));
  EXPECT_FALSE(unpack_text("01", bytes, 1, 9, text));
  EXPECT_FALSE(unpack_text("01", bytes, UINT32_MAX, 1, text));
  EXPECT_FALSE(unpack_text("", bytes, 0, UINT32_MAX, text));
}

}  // namespace
}  // namespace banyan::pmi
