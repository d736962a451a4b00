#include "net/tcp/tcp_transport.hpp"

#include <asio/post.hpp>

#include "net/tcp/listener.hpp"

namespace banyan::net {

TcpTransport::TcpTransport(asio::io_context& context, TlsContext& tls, AddressCache& address_cache,
                           Service service, uint64_t incarnation)
    : context_{.io_context = context,
               .tls = tls,
               .detects_connect_stalls = service != Service::kLaunch,
               // The membership protocol replaces an unanswered link by itself.
               .detects_write_stalls = service == Service::kMesh || service == Service::kClient,
               // The loss of a client's link ends its jobs, which a short outage must not do.
               .min_write_stall_duration =
                   std::chrono::seconds(service == Service::kClient ? 7 : 0),
               .limits_egress = service == Service::kMesh,
               .treats_close_as_stall = service == Service::kClient,
               .reports_early_stalls = service == Service::kMesh},
      address_cache_(address_cache),
      own_preamble_{.service = static_cast<uint8_t>(service), .incarnation = incarnation} {}

TcpTransport::~TcpTransport() {
  for (const auto* links : {&established_links_, &closing_links_}) {
    for (const auto& [link, connection] : *links) connection->write_available();
  }
}

void TcpTransport::set_handler(LinkHandler* handler) {
  handler_ = handler;
  context_.is_reading = handler != nullptr;
  if (handler == nullptr) return;
  for (const auto& [link, connection] : established_links_) connection->resume_reading();
}

LinkId TcpTransport::open_link(const Endpoint& endpoint, uint64_t incarnation) {
  if (const LinkId link = adopt_offered_link(incarnation)) return link;
  const LinkId link = ++last_link_;
  DialingLink& entry = dialing_links_[link];
  if (endpoint.addresses.empty()) {
    context_.scheduler.schedule_task({}, [this, link] {
      if (dialing_links_.erase(link) == 0) return;
      report_closed(link, CloseReason::kUnreachable, "the endpoint has no address");
    });
    return link;
  }
  Connection::Observer& observer = *this;
  entry.dialer = std::make_unique<Dialer>(
      context_, observer, address_cache_, link, endpoint,
      Preamble{.service = own_preamble_.service, .incarnation = incarnation});
  return link;
}

void TcpTransport::send_frame(LinkId link, Frame frame) {
  if (const auto entry = established_links_.find(link); entry != established_links_.end()) {
    entry->second->send_frame(std::move(frame));
  } else if (const auto dialing = dialing_links_.find(link); dialing != dialing_links_.end()) {
    dialing->second.frames.push_back(std::move(frame));
  }
}

void TcpTransport::flush_link(LinkId link) {
  const auto entry = established_links_.find(link);
  if (entry != established_links_.end()) entry->second->write_available();
}

void TcpTransport::close_link(LinkId link) {
  dialing_links_.erase(link);
  if (auto entry = established_links_.extract(link)) {
    entry.mapped()->shut_down();
    closing_links_.insert(std::move(entry));
  }
}

void TcpTransport::abort_link(LinkId link) {
  const auto entry = established_links_.find(link);
  if (entry != established_links_.end() && entry->second->try_abort()) {
    established_links_.erase(entry);
  } else {
    close_link(link);
  }
}

bool TcpTransport::is_link_stalled(LinkId link) const {
  if (const auto entry = established_links_.find(link); entry != established_links_.end()) {
    return entry->second->is_stalled();
  }
  const auto entry = dialing_links_.find(link);
  return entry != dialing_links_.end() && entry->second.dialer &&
         entry->second.dialer->is_stalled();
}

void TcpTransport::enable_keepalive(LinkId link) {
  const auto entry = established_links_.find(link);
  if (entry != established_links_.end()) entry->second->set_keepalive(true);
}

void TcpTransport::offer_link(TcpTransport& source, LinkId source_link, uint64_t incarnation) {
  offered_links_[incarnation] = {&source, source_link};
}

void TcpTransport::adopt_incoming_link(TcpTransport& source, LinkId source_link) {
  adopt_link(source, source_link, /*awaits_handover=*/false);
}

LinkId TcpTransport::adopt_offered_link(uint64_t incarnation) {
  const auto offer = offered_links_.extract(incarnation);
  if (!offer) return 0;
  const LinkId link =
      adopt_link(*offer.mapped().source, offer.mapped().source_link, /*awaits_handover=*/true);
  context_.scheduler.schedule_task({}, [this, link] {
    if (handler_ != nullptr && established_links_.contains(link)) handler_->on_link_connected(link);
  });
  return link;
}

LinkId TcpTransport::adopt_link(TcpTransport& source, LinkId source_link, bool awaits_handover) {
  auto entry = source.established_links_.extract(source_link);
  if (!entry) return 0;
  entry.key() = ++last_link_;
  entry.mapped()->change_service(context_, *this, last_link_, awaits_handover);
  established_links_.insert(std::move(entry));
  return last_link_;
}

void TcpTransport::post_accepted_socket(os::FileDescriptor socket) {
  const std::scoped_lock lock(accepted_sockets_mutex_);
  if (accepted_sockets_.empty()) {
    asio::post(context_.io_context, [weak_self = weak_from_this()] {
      if (const auto self = weak_self.lock()) self->adopt_accepted_sockets();
    });
  } else if (accepted_sockets_.size() >= get_unauthenticated_limit()) {
    accepted_sockets_.pop_front();
  }
  accepted_sockets_.push_back(std::move(socket));
}

void TcpTransport::adopt_accepted_sockets() {
  std::unique_lock lock(accepted_sockets_mutex_);
  auto sockets = std::exchange(accepted_sockets_, {});
  lock.unlock();
  Connection::Observer& observer = *this;
  for (os::FileDescriptor& socket : sockets) {
    if (unauthenticated_links_.size() >= get_unauthenticated_limit()) {
      unauthenticated_links_.erase(unauthenticated_links_.begin());
    }
    auto connection = std::make_shared<Connection>(context_, observer, ++last_link_, own_preamble_);
    connection->start_server(std::move(socket));
    unauthenticated_links_.emplace(last_link_, std::move(connection));
  }
}

void TcpTransport::on_established(Connection& connection) {
  const LinkId link = connection.get_link();
  established_links_.emplace(link, connection.shared_from_this());
  unauthenticated_links_.erase(link);
  const auto entry = dialing_links_.extract(link);
  if (!entry) return;
  entry.mapped().dialer->record_success(connection);
  for (Frame& frame : entry.mapped().frames) connection.send_frame(std::move(frame));
  if (handler_ != nullptr) handler_->on_link_connected(link);
}

void TcpTransport::on_frame(Connection& connection, const Frame& frame) {
  if (!closing_links_.contains(connection.get_link())) {
    handler_->on_frame(connection.get_link(), frame);
  }
}

void TcpTransport::on_failed(Connection& connection, CloseReason reason,
                             const std::string& detail) {
  const LinkId link = connection.get_link();
  if (established_links_.erase(link) > 0) {
    report_closed(link, reason, detail);
    return;
  }
  unauthenticated_links_.erase(link);
  closing_links_.erase(link);
  const auto entry = dialing_links_.find(link);
  if (entry == dialing_links_.end()) return;
  if (const auto failure = entry->second.dialer->handle_failure(connection, reason, detail)) {
    dialing_links_.erase(entry);
    report_closed(link, failure->reason, failure->detail);
  }
}

void TcpTransport::report_closed(LinkId link, CloseReason reason, const std::string& detail) {
  if (handler_ != nullptr) handler_->on_link_closed(link, reason, detail);
}

}  // namespace banyan::net
