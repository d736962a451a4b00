// The preamble and the TLS handshake, from a loopback client that does not have the key.
#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include "fuzz/fuzz_input.hpp"
#include "net/tcp/network.hpp"
#include "net/tcp/preamble.hpp"

namespace banyan::test {
namespace {

constexpr uint64_t kIncarnation = 7;

struct Server : LinkHandler {
  Server() {
    for (size_t service = 0; service < net::kServiceCount; ++service) {
      network.get_transport(static_cast<net::Service>(service)).set_handler(this);
    }
  }

  void on_link_connected(LinkId /*link*/) override { report_event(); }
  void on_frame(LinkId /*link*/, const Frame& /*frame*/) override { report_event(); }
  void on_link_closed(LinkId /*link*/, CloseReason /*reason*/,
                      const std::string& /*detail*/) override {
    report_event();
  }
  static void report_event() { check_invariant(false, "an unauthenticated link raised an event"); }

  static net::NetworkOptions make_options() {
    net::NetworkOptions options;
    options.key.assign(32, 1);
    options.incarnation = kIncarnation;
    options.interface = "lo";
    return options;
  }

  asio::io_context context;
  net::Network network{context, context, make_options()};
};

}  // namespace

void run_fuzz_case(FuzzInput& input) {
  static Server server;
  asio::ip::tcp::socket client(server.context);
  client.connect({asio::ip::address_v4::loopback(), server.network.get_endpoint().port});
  client.set_option(asio::ip::tcp::no_delay(true));
  client.set_option(asio::socket_base::linger(true, 0));  // leaves no port in TIME_WAIT
  const net::Preamble preamble{
      .service = input.ConsumeIntegralInRange<uint8_t>(0, net::kServiceCount),
      .incarnation = kIncarnation};
  const auto write_size = input.ConsumeIntegralInRange<size_t>(1, 256);
  std::string stream(as_string_view(input.corrupt_bytes(preamble.get_bytes()).get_span()));
  stream += input.ConsumeRemainingBytesAsString();
  asio::error_code error;
  for (size_t offset = 0; offset < stream.size() && !error; offset += write_size) {
    client.send(asio::buffer(asio::buffer(stream) + offset, write_size), 0, error);
    server.context.poll();
  }
  client.close();
  server.context.poll();
}

}  // namespace banyan::test
