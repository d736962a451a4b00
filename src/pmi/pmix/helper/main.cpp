// banyan-pmix: the OpenPMIx server of one job on one node. Its daemon executes and kills it.
#include <csignal>

#include "os/io/system_error.hpp"
#include "os/process/resources.hpp"
#include "os/process/scheduler_signals.hpp"
#include "pmi/pmix/helper/client_connection.hpp"
#include "pmi/pmix/helper/host_module.hpp"
#include "pmi/pmix/helper/job_registration.hpp"
#include "pmi/pmix/helper/listener_adoption.hpp"
#include "pmi/pmix/helper/notifications.hpp"
#include "pmi/pmix/helper/server.hpp"
#include "pmi/pmix/pmix_listener.hpp"
#include "wire/dispatcher.hpp"

namespace banyan::pmi {
namespace {

void set_parameter(const char* name, const std::string& value) {
  // NOLINTNEXTLINE(concurrency-mt-unsafe): the library has no thread yet
  os::check_result(::setenv(name, value.c_str(), 1), "setenv");
}

void set_library_parameters(const Server& server) {
  set_parameter("PMIX_MCA_gds", "hash");
  set_parameter("PMIX_MCA_psec", "native");
  set_parameter("PMIX_MCA_plog", "^stdfd");  // it would write to this process's stdout and stderr
  // These plugins load ICU and X11, and add nothing to the topology that a rank uses.
  set_parameter("HWLOC_PLUGINS_BLACKLIST", "hwloc_xml_libxml,hwloc_gl");
  // The library packs data in the newest encoding that it has loaded.
  const std::string encodings = "v21,v3,v4,v41,";
  if (const size_t offset = encodings.find(server.encoding + ',');
      offset != std::string::npos && !server.encoding.empty()) {
    set_parameter("PMIX_MCA_bfrops", encodings.substr(0, offset) + server.encoding);
  }
}

void start_library(const Server& server) {
  set_library_parameters(server);
  static pmix_server_module_t module = make_host_module();
  InfoList options;
  options.add_string(PMIX_SERVER_NSPACE, kServerNamespace);
  options.add_rank(PMIX_SERVER_RANK, 0);
  options.add_string(PMIX_HOSTNAME, server.host_name);
  options.add_string(PMIX_SERVER_TMPDIR, server.job.session_directory);
  options.add_string(PMIX_SYSTEM_TMPDIR, server.job.session_directory);
  options.add_flag(PMIX_TCP_DISABLE_IPV6, true);
  // Otherwise every rank discovers the hardware itself.
  options.add_flag(PMIX_SERVER_SHARE_TOPOLOGY, true);
  const pmix_data_array_t& array = options.build_array();
  check_status(PMIx_server_init(&module, static_cast<pmix_info_t*>(array.array), array.size),
               "PMIx_server_init");
}

// The library's thread runs events in order. The first empty call follows the event that reads a
// request, the second the event that handles it, and the third what handle_finalization defers.
void flush_requests() {
  wait_until_clients_are_read();
  for (int count = 0; count < 3; ++count) wait_for_pending_calls();
}

void add_message_handlers(Dispatcher<>& dispatcher, Server& server) {
  using namespace wire::pmi;
  dispatcher.add_handler<RequestCompletedT>([&server](const auto& message, const Frame& frame) {
    server.channel.complete_request(message, frame.payload);
  });
  dispatcher.add_handler<FlushRequestsT>([&server](const auto& message) {
    flush_requests();
    server.channel.send_frame(make_frame(RequestsFlushedT{.rank = message.rank}));
  });
  dispatcher.add_handler<StoreRankDataT>([&server](const auto& message) {
    run_after_pending_calls([&server, rank = message.rank] {
      server.exchange.store_rank_data(rank, [&server, rank] {
        server.channel.send_frame(make_frame(RankDataStoredT{.rank = rank}));
      });
    });
  });
  dispatcher.add_handler<RankEventT>([](const auto& event, const Frame& frame) {
    run_after_pending_calls(
        [event, packed_info = std::string(as_string_view(frame.payload.get_span()))] {
          deliver_event(event, packed_info);
        });
  });
  dispatcher.add_handler<RanksLostT>([&server](const auto& message) {
    run_after_pending_calls([&server, ranks = IndexSet::from_wire(message.ranks)] {
      server.events.deliver_deaths(ranks);
    });
  });
}

[[noreturn]] void run_server() {
  // The daemon ends this process with SIGKILL.
  os::ignore_scheduler_signals();
  Server& server = get_server();
  os::raise_descriptor_limit();
  start_library(server);
  register_job(server.job, server.map, server.host_name);
  server.channel.send_frame(make_frame(wire::pmi::ServerStartedT{.version = BANYAN_VERSION}));
  start_accepting_clients(server.job.job_name,
                          static_cast<int>(server.job.pending_connection_count));
  Dispatcher<> dispatcher;
  add_message_handlers(dispatcher, server);
  while (true) dispatcher.dispatch_frame(server.channel.receive_frame());
}

}  // namespace
}  // namespace banyan::pmi

int main() {
  try {
    banyan::pmi::run_server();
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s\n", error.what());
  }
  ::_exit(EXIT_FAILURE);  // the library's threads still use the server
}
