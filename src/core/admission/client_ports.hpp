// What the ClientService needs from the root.
#pragma once

#include "core/base/host_name_table.hpp"
#include "core/root.hpp"
#include "wire/tree_spec_generated.h"

namespace banyan {

struct ClientPorts {
  StatusSource collect_status;
  std::function<void(const wire::LogRequestT&, std::function<void(const std::string&)>)>
      read_event_log;
  std::function<void(const HostNameTable& hosts)> set_event_hosts;
  // These two are for JoinCoordinator, and for the daemons that join.
  std::function<void(const Joins&)> request_joins;
  wire::TreeOptionsT tree_options;
  std::string root_host;
  size_t max_link_count = SIZE_MAX;
  // The lines of the event log whose write has failed.
  std::function<std::string()> get_unwritten_events;
  // Of the events that the root keeps in memory. Above a limit, submissions are refused.
  std::function<size_t()> get_unwritten_event_bytes = [] { return 0; };
};

}  // namespace banyan
