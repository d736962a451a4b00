// banyan-pmix: the OpenPMIx server of one job on one node. Its daemon executes and kills it.
#include <csignal>

#include "os/io/system_error.hpp"
#include "os/process/resources.hpp"
#include "os/process/scheduler_signals.hpp"
#include "pmi/pmix/common/release.hpp"
#include "pmi/pmix/helper/client_connection.hpp"
#include "pmi/pmix/helper/host_module.hpp"
#include "pmi/pmix/helper/job_registration.hpp"
#include "pmi/pmix/helper/listener_adoption.hpp"
#include "pmi/pmix/helper/notifications.hpp"
#include "pmi/pmix/helper/server.hpp"
#include "pmi/pmix/pmix_limits.hpp"
#include "pmi/pmix/pmix_listener.hpp"
#include "wire/dispatcher.hpp"

namespace banyan::pmi {
namespace {

void set_parameter(const char* name, const std::string& value) {
  // NOLINTNEXTLINE(concurrency-mt-unsafe): the library has no thread yet
  os::check_result(::setenv(name, value.c_str(), 1), "setenv");
}

// From 6.1 on, the library's PMIx_Data_unpack waits for the thread on which we call it.
void check_library_release() {
  const Release release = get_library_release();
  if (release < Release{6, 1, 0}) return;
  throw std::runtime_error("its libpmix is of release " + format_release(release) +
                           ", but it needs one before 6.1 on the library path");
}

void set_library_parameters() {
  set_parameter("PMIX_MCA_gds", "hash");
  set_parameter("PMIX_MCA_psec", "native");
  set_parameter("PMIX_MCA_plog", "^stdfd");  // it would write to this process's stdout and stderr
  // These plugins load ICU and X11, and add nothing to the topology that a rank uses.
  set_parameter("HWLOC_PLUGINS_BLACKLIST", "hwloc_xml_libxml,hwloc_gl");
  // The library packs data in the newest encoding that it has loaded, and this is the newest one
  // that the ranks' PMIX_SERVER_URI variables offer.
  set_parameter("PMIX_MCA_bfrops", "v21,v3,v4,v41");
}

void start_library(const wire::pmi::JobDescriptionT& job) {
  check_library_release();
  set_library_parameters();
  static pmix_server_module_t module = make_host_module();
  InfoList options;
  options.add_string(PMIX_SERVER_NSPACE, kServerNamespace);
  options.add_rank(PMIX_SERVER_RANK, 0);
  options.add_string(PMIX_HOSTNAME, job.own_host_name);
  options.add_string(PMIX_SERVER_TMPDIR, job.session_directory);
  options.add_string(PMIX_SYSTEM_TMPDIR, job.session_directory);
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

// They run on the library's thread.
void add_message_handlers(Dispatcher<>& dispatcher, Server& server) {
  using namespace wire::pmi;
  dispatcher.add_handler<FlushCommitsT>([&server](const auto& message) {
    server.channel.send_frame(make_frame(CommitsFlushedT{.rank = message.rank}));
  });
  dispatcher.add_handler<RankEventT>(
      [](const auto& event, const Frame& frame) { deliver_event(event, frame.payload); });
  dispatcher.add_handler<RanksLostT>(&deliver_deaths);
}

[[noreturn]] void run_server() {
  // The daemon ends this process with SIGKILL.
  os::ignore_scheduler_signals();
  Server& server = get_server();
  os::raise_descriptor_limit();
  start_library(*server.start.job);
  register_job(server.service.get_keys());
  server.channel.send_frame(make_frame(wire::pmi::ServerStartedT{.version = BANYAN_VERSION}));
  start_accepting_clients(server.service.get_job_name(),
                          static_cast<int>(server.start.pending_connection_count));
  static Dispatcher<> dispatcher;  // the library's thread uses it until the exit
  add_message_handlers(dispatcher, server);
  while (true) {
    // The receive buffer is not shared between threads.
    const Frame frame = copy_frame(server.channel.receive_frame());
    if (const auto request = unpack_header<wire::pmi::FlushRequestsT>(frame)) {
      flush_requests();
      server.channel.send_frame(make_frame(wire::pmi::RequestsFlushedT{.rank = request->rank}));
      continue;
    }
    // A get of one owner is repeated instead, because such gets are frequent.
    if (const auto request = unpack_header<wire::pmi::FlushCommitsT>(frame);
        request && request->rank == kAnyOwner) {
      flush_requests();
    }
    run_after_pending_calls([&server, frame] {
      if (!server.service.handle_frame(frame)) dispatcher.dispatch_frame(frame);
    });
  }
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
