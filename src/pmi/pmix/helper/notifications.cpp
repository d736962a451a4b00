#include "pmi/pmix/helper/notifications.hpp"

#include <fmt/format.h>

#include "pmi/pmix/helper/groups.hpp"
#include "pmi/pmix/helper/server.hpp"

namespace banyan::pmi {
namespace {

constexpr size_t kMaxLogSize = size_t{1} << 20;

void notify_clients(pmix_status_t code, Rank source, pmix_data_range_t range,
                    std::span<const pmix_info_t> info) {
  const pmix_proc_t process = make_process_name(get_server().job.job_name, source);
  check_status(
      PMIx_Notify_event(
          code, &process, range, info.data(), info.size(), [](pmix_status_t, void*) {}, nullptr),
      "PMIx_Notify_event");
}

}  // namespace

pmix_status_t forward_event(pmix_status_t code, const pmix_proc_t* source, pmix_data_range_t range,
                            pmix_info_t* info, size_t info_count, pmix_op_cbfunc_t /*callback*/,
                            void* /*argument*/) {
  Server& server = get_server();
  record_invited_group(code, {info, info_count});
  const bool is_local =
      range == PMIX_RANGE_RM || range == PMIX_RANGE_LOCAL || range == PMIX_RANGE_PROC_LOCAL;
  if (is_local || source->nspace != server.job.job_name) return PMIX_OPERATION_SUCCEEDED;
  std::string packed_info = pack_values(info, info_count, PMIX_INFO);
  if (packed_info.size() > kMaxValueSize) {  // the library ignores an error status
    server.channel.send_frame(make_frame(wire::pmi::EndJobT{
        .reason = fmt::format("rank {} sent a PMIx event of {} bytes, but the limit is {} MiB",
                              source->rank, packed_info.size(), kMaxValueSize >> 20)}));
    return PMIX_OPERATION_SUCCEEDED;
  }
  server.channel.send_frame(
      make_frame(wire::pmi::RankEventT{.job_id = server.job.job_id,
                                       .code = code,
                                       .source = source->rank,
                                       .range = range,
                                       .info_count = static_cast<uint32_t>(info_count)},
                 Bytes::move_from(std::move(packed_info))));
  return PMIX_OPERATION_SUCCEEDED;
}

void deliver_event(const wire::pmi::RankEventT& event, const Bytes& packed_info) {
  Unpacker unpacker(as_string_view(packed_info.get_span()));
  const auto info = unpacker.unpack_info(event.info_count).value();
  record_invited_group(event.code, info);
  notify_clients(event.code, event.source, event.range, info);
}

void report_lost_ranks(const IndexSet& ranks) {
  Server& server = get_server();
  for (const Rank rank : ranks.to_vector()) {
    const pmix_proc_t process = make_process_name(server.job.job_name, rank);
    InfoList info;
    info.add_process(PMIX_EVENT_AFFECTED_PROC, process);
    info.add_flag(PMIX_EVENT_NON_DEFAULT, true);
    const pmix_data_array_t& array = info.build_array();
    notify_clients(PMIX_ERR_PROC_TERM_WO_SYNC, rank, PMIX_RANGE_LOCAL,
                   {static_cast<const pmix_info_t*>(array.array), array.size});
  }
}

// The library holds a lock that `callback` takes, so even an error is returned through the daemon.
void forward_log(const pmix_proc_t* source, const pmix_info_t* entries, size_t entry_count,
                 const pmix_info_t* /*directives*/, size_t /*directive_count*/,
                 pmix_op_cbfunc_t callback, void* argument) {
  wire::pmi::WriteLogT request{.rank = source->rank};
  bool is_supported = true;
  for (const pmix_info_t& entry : std::span(entries, entry_count)) {
    // The library sets a reserved flag on an entry that it has handled, as for syslog.
    if ((entry.flags & PMIX_INFO_DIR_RESERVED) != 0) continue;
    const std::string_view channel = entry.key;
    const bool is_text = entry.value.type == PMIX_STRING && entry.value.data.string != nullptr;
    if (is_text && channel == PMIX_LOG_STDOUT) {
      request.stdout_text += entry.value.data.string;
    } else if (is_text && channel == PMIX_LOG_STDERR) {
      request.stderr_text += entry.value.data.string;
    } else {
      is_supported = false;
    }
  }
  if (request.stdout_text.size() + request.stderr_text.size() > kMaxLogSize) {
    request = {.rank = source->rank};
    is_supported = false;
  }
  DaemonChannel& channel = get_server().channel;
  request.request_id =
      channel.add_request([callback, argument, is_supported](const auto& response, const Bytes&) {
        callback(is_supported && response.has_succeeded ? PMIX_SUCCESS : PMIX_ERR_NOT_SUPPORTED,
                 argument);
      });
  channel.send_frame(make_frame(request));
}

}  // namespace banyan::pmi
