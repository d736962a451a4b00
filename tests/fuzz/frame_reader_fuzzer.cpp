// However a stream is split into reads, FrameReader yields the same frames as decode_frame.
#include "fuzz/fuzz_input.hpp"
#include "wire/frame_reader.hpp"

namespace banyan::test {

void run_fuzz_case(FuzzInput& input) {
  constexpr size_t kFrameSizeLimit = 8192;
  const auto read_size = input.ConsumeIntegralInRange<size_t>(1, 5000);
  const Bytes stream = Bytes::copy_from(input.ConsumeRemainingBytes<uint8_t>());
  FrameReader reader(kFrameSizeLimit);
  ReceiveBuffer shared_buffer;
  std::vector<Frame> frames;
  for (ByteSpan rest = stream.get_span(); !rest.empty() && !reader.has_oversized_frame();) {
    reader.borrow_buffer(shared_buffer);
    const auto space = reader.prepare_space();
    const size_t size = std::min({read_size, rest.size(), space.size()});
    std::ranges::copy(rest.first(size), space.begin());
    rest = rest.subspan(size);
    reader.commit_bytes(size);
    while (const auto frame = reader.take_frame()) frames.push_back(*frame);
    shared_buffer = reader.release_buffer();
  }
  Bytes rest = stream;
  for (const Frame& frame : frames) {
    const Bytes expected = encode_frame(decode_frame(rest).value_or(Frame{}));
    check_invariant(std::ranges::equal(encode_frame(frame).get_span(), expected.get_span()),
                    "the decoders disagree");
    rest = rest.get_slice(expected.size(), rest.size() - expected.size());
  }
  check_invariant(reader.has_oversized_frame() || !decode_frame(rest), "a frame was not returned");
}

}  // namespace banyan::test
