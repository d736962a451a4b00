#pragma once

#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <unordered_map>

#include "net/tcp/connection.hpp"
#include "net/tcp/dialer.hpp"
#include "net/tcp/network.hpp"

namespace banyan::net {

// The links of one service. Needs a shared_ptr.
class TcpTransport : public Transport,
                     public std::enable_shared_from_this<TcpTransport>,
                     private Connection::Observer {
 public:
  TcpTransport(asio::io_context& context, TlsContext& tls, AddressCache& address_cache,
               Service service, uint64_t incarnation);
  ~TcpTransport() override;

  void delay_acknowledgements() { context_.delays_acknowledgements = true; }
  void set_handler(LinkHandler* handler) override;
  LinkId open_link(const Endpoint& endpoint, uint64_t incarnation) override;
  void send_frame(LinkId link, Frame frame) override;
  void flush_link(LinkId link) override;
  void close_link(LinkId link) override;
  void abort_link(LinkId link) override;
  bool is_link_stalled(LinkId link) const override;
  void enable_keepalive(LinkId link) override;
  void report_silence() override { context_.write_stall_time = context_.scheduler.get_time(); }

  // The two ends of a handover (network.hpp). `source` belongs to the same thread and outlives
  // this.
  void offer_link(TcpTransport& source, LinkId source_link, uint64_t incarnation);
  void adopt_incoming_link(TcpTransport& source, LinkId source_link);

  // These two are callable from any thread.
  void post_accepted_socket(os::FileDescriptor socket);
  wire::Statistics get_statistics() const {
    return {context_.sent_bytes, context_.received_bytes, context_.opened_count, 0, 0};
  }

 private:
  struct DialingLink {
    std::unique_ptr<Dialer> dialer;
    std::vector<Frame> frames;
  };

  struct OfferedLink {
    TcpTransport* source;
    LinkId source_link;
  };

  // Returns 0 if `source_link` has closed.
  LinkId adopt_link(TcpTransport& source, LinkId source_link, bool awaits_handover);
  LinkId adopt_offered_link(uint64_t incarnation);
  void adopt_accepted_sockets();
  void report_closed(LinkId link, CloseReason reason, const std::string& detail);
  void on_established(Connection& connection) override;
  void on_frame(Connection& connection, const Frame& frame) override;
  void on_failed(Connection& connection, CloseReason reason, const std::string& detail) override;

  ConnectionContext context_;
  AddressCache& address_cache_;
  Preamble own_preamble_;
  LinkHandler* handler_ = nullptr;
  LinkId last_link_ = 0;
  // A link is in one of these four maps.
  std::unordered_map<LinkId, DialingLink> dialing_links_;
  std::map<LinkId, std::shared_ptr<Connection>> unauthenticated_links_;  // oldest first
  std::unordered_map<LinkId, std::shared_ptr<Connection>> established_links_;
  std::unordered_map<LinkId, std::shared_ptr<Connection>> closing_links_;
  std::unordered_map<uint64_t, OfferedLink> offered_links_;  // by the incarnation of the peer

  std::mutex accepted_sockets_mutex_;
  std::deque<os::FileDescriptor> accepted_sockets_;
};

}  // namespace banyan::net
