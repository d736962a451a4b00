// The ticket on a daemon's stdin.
#include "fuzz/fuzz_input.hpp"
#include "spawn/bootstrap.hpp"

namespace banyan::test {

void run_fuzz_case(FuzzInput& input) {
  wire::TicketT ticket;
  ticket.version = BANYAN_VERSION;
  ticket.key = input.ConsumeBytes<uint8_t>(4);
  ticket.host = input.ConsumeRandomLengthString(16);
  ticket.options = std::make_unique<wire::TreeOptionsT>();
  ticket.parent_endpoint = std::make_unique<Endpoint>();
  ticket.parent_endpoint->addresses.emplace_back(1, 2);
  const Bytes bytes =
      input.corrupt_bytes(encode_frame(input.corrupt_frame(make_frame(ticket))).get_span());
  const size_t size = bytes.size() - input.ConsumeIntegralInRange<size_t>(0, bytes.size());
  const os::FileDescriptor file = create_memory_file(as_string_view(bytes.get_span().first(size)));
  try {
    ticket = read_ticket(file.get());
  } catch (const std::runtime_error&) {
    return;
  }
  check_invariant(ticket.options && ticket.parent_endpoint, "an incomplete ticket was accepted");
}

}  // namespace banyan::test
