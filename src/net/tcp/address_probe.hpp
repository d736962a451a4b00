#pragma once

#include <functional>
#include <map>

#include "core/base/scheduler.hpp"
#include "core/base/transport.hpp"

namespace banyan::net {

// Opens a link to a process only so that the AddressCache learns an address of its host that works.
class AddressProbe : private LinkHandler {
 public:
  // No other handler may use `transport`.
  AddressProbe(Scheduler& scheduler, Transport& transport)
      : scheduler_(scheduler), transport_(transport) {
    transport_.set_handler(this);
  }

  // on_finished runs from the event loop, also if no address has answered.
  void probe_endpoint(const Endpoint& endpoint, uint64_t incarnation,
                      std::function<void()> on_finished) {
    constexpr std::chrono::seconds kTimeout{5};
    const LinkId link = transport_.open_link(endpoint, incarnation);
    callbacks_.emplace(link, std::move(on_finished));
    scheduler_.schedule_task(kTimeout, [this, link] { finish_probe(link); });
  }

 private:
  void on_link_connected(LinkId link) override { finish_probe(link); }
  void on_link_closed(LinkId link, CloseReason /*reason*/, const std::string& /*detail*/) override {
    finish_probe(link);
  }
  void on_frame(LinkId /*link*/, const Frame& /*frame*/) override {}

  void finish_probe(LinkId link) {
    const auto entry = callbacks_.extract(link);
    if (!entry) return;
    transport_.close_link(link);
    entry.mapped()();
  }

  Scheduler& scheduler_;
  Transport& transport_;
  std::map<LinkId, std::function<void()>> callbacks_;
};

}  // namespace banyan::net
