// PMI-1 values are binary data encoded as text, so they use few distinct characters. Packing
// replaces each character with its index in their alphabet, in as few bits as that needs.
#pragma once

#include <array>
#include <span>
#include <string>
#include <vector>

#include "wire/bytes.hpp"

namespace banyan::pmi {

class TextPacker {
 public:
  // The alphabet consists of the characters of `texts`.
  explicit TextPacker(std::span<const std::string> texts);

  const std::string& get_alphabet() const { return alphabet_; }
  // `text` must be one of `texts`. Returns its byte offset in the result of take_bytes.
  size_t append_text(std::string_view text);
  std::vector<uint8_t> take_bytes() { return std::move(bytes_); }

 private:
  std::string alphabet_;
  std::array<uint8_t, 256> codes_{};
  std::vector<uint8_t> bytes_;
};

// Sets `text` to the `length` characters at `offset`. Returns false if they exceed `bytes`.
bool unpack_text(std::string_view alphabet, ByteSpan bytes, uint32_t offset, uint32_t length,
                 std::string& text);

}  // namespace banyan::pmi
