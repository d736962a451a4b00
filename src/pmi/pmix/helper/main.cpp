// banyan-pmix: the OpenPMIx server of one job on one node. Its daemon executes and kills it. The
// library answers PMIX_ERR_NOT_SUPPORTED to every request for which the module has no function.
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/utsname.h>

#include <csignal>

#include "os/io/io.hpp"
#include "os/io/system_error.hpp"
#include "os/process/resources.hpp"
#include "pmi/pmix/helper/data_exchange.hpp"
#include "pmi/pmix/helper/groups.hpp"
#include "pmi/pmix/helper/job_registration.hpp"
#include "pmi/pmix/helper/listener_adoption.hpp"
#include "pmi/pmix/pmix_library.hpp"
#include "pmi/pmix/pmix_listener.hpp"

namespace banyan::pmi {
namespace {

const void* map_store() {
  struct stat status {};
  os::check_result(::fstat(kHelperStoreDescriptor, &status), "fstat");
  void* segment = ::mmap(nullptr, status.st_size, PROT_READ, MAP_SHARED, kHelperStoreDescriptor, 0);
  if (segment == MAP_FAILED) throw std::system_error(errno, std::generic_category(), "mmap");
  ::madvise(segment, status.st_size, MADV_DONTDUMP);
  return segment;
}

struct Server {
  DaemonChannel channel{kHelperSocketDescriptor};
  wire::pmi::StartServerT job =
      unpack_header<wire::pmi::StartServerT>(channel.receive_frame()).value();
  JobMap map = JobMap::from_blocks(job.map).value();
  DataExchange exchange{channel, map_store(), job.job_name, map, job.node};
};

// The module's functions have no context parameter.
Server& get_server() {
  static Server server;
  return server;
}

// Returns nullopt if a process is not in the job.
std::optional<IndexSet> convert_to_ranks(std::span<const pmix_proc_t> processes) {
  const uint32_t rank_count = get_server().map.get_rank_count();
  std::vector<IndexRange> ranges;
  for (const pmix_proc_t& process : processes) {
    const bool is_wildcard = process.rank == PMIX_RANK_WILDCARD;
    if (process.nspace != get_server().job.job_name) return std::nullopt;
    if (!is_wildcard && process.rank >= rank_count) return std::nullopt;
    ranges.push_back(is_wildcard ? IndexRange{0, rank_count}
                                 : IndexRange{process.rank, process.rank + 1});
  }
  return IndexSet::from_ranges(std::move(ranges));
}

template <typename Message>
pmix_status_t report_rank_event(const pmix_proc_t* process, void* /*server_object*/,
                                pmix_op_cbfunc_t /*callback*/, void* /*argument*/) {
  get_server().channel.send_frame(make_frame(Message{.rank = process->rank}));
  return PMIX_OPERATION_SUCCEEDED;
}

// Never completes: the rank is terminated with its job, so that no peer fails before the abort is
// known.
pmix_status_t handle_abort(const pmix_proc_t* process, void* /*server_object*/, int exit_code,
                           const char* message, pmix_proc_t* /*targets*/, size_t /*target_count*/,
                           pmix_op_cbfunc_t /*callback*/, void* /*argument*/) {
  const bool has_message = message != nullptr && std::string_view(message) != "N/A";
  get_server().channel.send_frame(make_frame(wire::pmi::RankAbortedT{
      .rank = process->rank, .exit_code = exit_code, .message = has_message ? message : ""}));
  return PMIX_SUCCESS;
}

// The library also starts a collective from which a local participant has disconnected.
bool has_lost_participant(std::span<const pmix_info_t> directives) {
  const pmix_value_t* status = find_directive(directives, PMIX_LOCAL_COLLECTIVE_STATUS);
  return status != nullptr && status->data.status != PMIX_SUCCESS;
}

pmix_status_t handle_fence(const pmix_proc_t* processes, size_t process_count,
                           const pmix_info_t* info, size_t info_count, char* data, size_t data_size,
                           pmix_modex_cbfunc_t callback, void* argument) {
  Bytes collected_data(std::shared_ptr<char>(data, &std::free), as_byte_span({data, data_size}));
  if (has_lost_participant({info, info_count})) {
    callback(PMIX_ERR_PROC_TERM_WO_SYNC, nullptr, 0, argument, nullptr, nullptr);
    return PMIX_SUCCESS;
  }
  const auto participants = convert_to_ranks({processes, process_count});
  if (!participants) return PMIX_ERR_BAD_PARAM;
  get_server().exchange.start_fence(*participants, std::move(collected_data), {callback, argument});
  return PMIX_SUCCESS;
}

// NOLINTNEXTLINE(readability-non-const-parameter): the module's signature
pmix_status_t handle_group(pmix_group_operation_t operation, char* group_name,
                           const pmix_proc_t* members, size_t member_count, const pmix_info_t* info,
                           size_t info_count, pmix_info_cbfunc_t callback, void* argument) {
  // OpenPMIx 5.0.8 requests this twice, and then uses freed memory, unless it completes at once.
  if (operation == PMIX_GROUP_DESTRUCT &&
      find_directive({info, info_count}, PMIX_GROUP_LOCAL_ONLY) != nullptr) {
    return PMIX_OPERATION_SUCCEEDED;
  }
  const auto participants = convert_to_ranks({members, member_count});
  if (!participants || has_lost_participant({info, info_count})) {
    const pmix_status_t status = participants ? PMIX_ERR_PROC_TERM_WO_SYNC : PMIX_ERR_BAD_PARAM;
    callback(status, nullptr, 0, argument, nullptr, nullptr);
  } else {
    start_group_operation(get_server().exchange, *participants, {info, info_count},
                          {group_name, {members, members + member_count}, callback, argument});
  }
  return PMIX_SUCCESS;
}

pmix_status_t handle_get(const pmix_proc_t* owner, const pmix_info_t* /*info*/,
                         size_t /*info_count*/, pmix_modex_cbfunc_t callback, void* argument) {
  if (owner->rank == PMIX_RANK_WILDCARD || !convert_to_ranks({owner, 1})) return PMIX_ERR_NOT_FOUND;
  get_server().exchange.start_get(owner->rank, {callback, argument});
  return PMIX_SUCCESS;
}

void start_library(const Server& server, const std::string& host_name) {
  static pmix_server_module_t module{
      .client_connected = &report_rank_event<wire::pmi::RankInitializedT>,
      .client_finalized = &report_rank_event<wire::pmi::RankFinalizedT>,
      .abort = &handle_abort,
      .fence_nb = &handle_fence,
      .direct_modex = &handle_get};
  const std::string library = find_pmix_library(os::read_proc_file("/proc/self/maps"));
  if (!library.empty() && library == server.job.client_library) module.group = &handle_group;
  InfoList options;
  options.add_string(PMIX_SERVER_NSPACE, kServerNamespace);
  options.add_rank(PMIX_SERVER_RANK, 0);
  options.add_string(PMIX_HOSTNAME, host_name);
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
// request, and the second the event that handles it.
void flush_requests() {
  wait_until_clients_are_read();
  for (int count = 0; count < 2; ++count) {
    check_status(PMIx_server_deregister_resources(nullptr, 0, nullptr, nullptr),
                 "PMIx_server_deregister_resources");
  }
}

[[noreturn]] void run_server() {
  // See os/process/scheduler_signals.hpp. The daemon ends this process with SIGKILL.
  for (const int signal_number : {SIGTERM, SIGUSR1, SIGUSR2}) std::signal(signal_number, SIG_IGN);
  Server& server = get_server();
  os::raise_descriptor_limit();
  utsname system{};
  os::check_result(::uname(&system), "uname");
  start_library(server, system.nodename);
  register_job(server.job, server.map, system.nodename);
  server.channel.send_frame(make_frame(wire::pmi::ServerStartedT{}));
  start_accepting_clients(server.job.job_name);
  while (true) {
    const Frame frame = server.channel.receive_frame();
    if (const auto flush = unpack_header<wire::pmi::FlushRequestsT>(frame)) {
      flush_requests();
      server.channel.send_frame(make_frame(wire::pmi::RequestsFlushedT{.rank = flush->rank}));
    } else {
      const auto message = unpack_header<wire::pmi::RequestCompletedT>(frame);
      server.channel.complete_request(message.value().request_id);
    }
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
