// The entry point and the helpers of every fuzzer, which defines banyan::test::run_fuzz_case.
#pragma once

#include <fuzzer/FuzzedDataProvider.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>

#include "os/io/file_descriptor.hpp"
#include "wire/common_generated.h"
#include "wire/frame.hpp"

namespace banyan::test {

inline void check_invariant(bool condition, const char* violation) {
  if (condition) return;
  std::fprintf(stderr, "invariant violated: %s\n", violation);
  std::abort();
}

inline os::FileDescriptor create_memory_file(std::string_view content) {
  os::FileDescriptor file(memfd_create("fuzz_input", MFD_CLOEXEC));
  check_invariant(pwrite(file.get(), content.data(), content.size(), 0) == std::ssize(content),
                  "pwrite failed");
  return file;
}

class FuzzInput : public FuzzedDataProvider {
 public:
  using FuzzedDataProvider::FuzzedDataProvider;

  // Usually small enough to be a valid rank, size or identifier.
  uint32_t draw_number() {
    const auto selector = ConsumeIntegral<uint8_t>();
    return selector < 224 ? selector % 8 : ConsumeIntegral<uint32_t>();
  }

  template <typename Draw>
  auto draw_vector(Draw draw_element) {
    std::vector<decltype(draw_element())> elements(ConsumeIntegralInRange(0, 3));
    std::ranges::generate(elements, draw_element);
    return elements;
  }

  std::vector<wire::IndexRange> draw_ranges() {
    return draw_vector([this] { return wire::IndexRange{draw_number(), draw_number()}; });
  }

  Bytes draw_payload() { return Bytes::move_from(ConsumeRandomLengthString(64)); }

  // Returns a copy with up to 3 bytes replaced. Its allocation has no padding, so ASan reports any
  // access past its end.
  Bytes corrupt_bytes(ByteSpan bytes) {
    if (bytes.empty()) return {};
    std::vector copy(bytes.begin(), bytes.end());
    for (int count = ConsumeIntegralInRange(0, 3); count > 0; --count) {
      const size_t offset = ConsumeIntegral<uint16_t>() % copy.size();
      copy[offset] = ConsumeIntegral<uint8_t>();
    }
    return Bytes::move_from(std::move(copy));
  }

  Frame corrupt_frame(const Frame& frame) {
    return {frame.type, corrupt_bytes(frame.header.get_span()),
            corrupt_bytes(frame.payload.get_span())};
  }
};

void run_fuzz_case(FuzzInput& input);

}  // namespace banyan::test

// NOLINTNEXTLINE(misc-definitions-in-headers,readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  banyan::test::FuzzInput input(data, size);
  run_fuzz_case(input);
  return 0;
}
