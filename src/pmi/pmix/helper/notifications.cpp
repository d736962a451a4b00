#include "pmi/pmix/helper/notifications.hpp"

#include <fmt/format.h>

#include "pmi/pmix/helper/fence_requests.hpp"
#include "pmi/pmix/helper/groups.hpp"
#include "pmi/pmix/helper/server.hpp"

namespace banyan::pmi {
namespace {

constexpr size_t kMaxLogSize = size_t{1} << 20;

// Replaces each group in the custom range by its members, because receivers compare the targets
// with their names in the job.
std::string pack_event_info(const ClientConnection& sender, std::span<const pmix_info_t> info) {
  const std::string& job_name = get_server().job.job_name;
  std::vector<pmix_proc_t> targets;
  bool has_group = false;
  for (const pmix_proc_t& target : find_processes(info, PMIX_EVENT_CUSTOM_RANGE)) {
    const auto members =
        target.nspace == job_name ? std::nullopt : convert_to_ranks(&sender, {&target, 1});
    if (!members) {
      targets.push_back(target);
      continue;
    }
    has_group = true;
    for (const Rank rank : members->to_vector()) {
      targets.push_back(make_process_name(job_name, rank));
    }
  }
  if (!has_group) return pack_info(info);
  pmix_data_array_t array{PMIX_PROC, targets.size(), targets.data()};
  std::vector<pmix_info_t> expanded_info(info.begin(), info.end());
  for (pmix_info_t& entry : expanded_info) {
    if (std::string_view(entry.key) != PMIX_EVENT_CUSTOM_RANGE) continue;
    entry.value = {PMIX_DATA_ARRAY, {.darray = &array}};
  }
  return pack_info(expanded_info);
}

pmix_status_t forward_event(ClientConnection& sender, Unpacker& unpacker) {
  const Rank source = sender.get_handshake().rank;
  Server& server = get_server();
  wire::pmi::RankEventT event{.job_id = server.job.job_id, .source = source};
  if (!unpacker.unpack_value(event.code, PMIX_STATUS) ||
      !unpacker.unpack_value(event.range, PMIX_DATA_RANGE)) {
    return PMIX_ERR_BAD_PARAM;
  }
  const auto info = unpacker.unpack_directives();
  if (!info) return PMIX_ERR_BAD_PARAM;
  if (event.range == PMIX_RANGE_RM || event.range == PMIX_RANGE_PROC_LOCAL) return PMIX_SUCCESS;
  if (event.range != PMIX_RANGE_CUSTOM &&
      find_directive(*info, PMIX_EVENT_CUSTOM_RANGE) != nullptr) {
    return PMIX_ERR_BAD_PARAM;
  }
  event.info_count = info->size();
  std::string packed_info = pack_event_info(sender, *info);
  deliver_event(event, packed_info, &sender);
  if (event.range == PMIX_RANGE_LOCAL) return PMIX_SUCCESS;
  if (packed_info.size() > kMaxValueSize) {  // a caller without a callback gets no status
    server.channel.send_frame(make_frame(wire::pmi::EndJobT{
        .reason = fmt::format("rank {} sent a PMIx event of {} bytes, but the limit is {} MiB",
                              source, packed_info.size(), kMaxValueSize >> 20)}));
  } else {
    server.channel.send_frame(make_frame(event, Bytes::move_from(std::move(packed_info))));
  }
  return PMIX_SUCCESS;
}

}  // namespace

void handle_notify_request(ClientConnection& connection, uint32_t tag, Unpacker& unpacker) {
  const pmix_proc_t client =
      make_process_name(get_server().job.job_name, connection.get_handshake().rank);
  const pmix_status_t status = forward_event(connection, unpacker);
  connection.send_response(tag, pack_values(&status, 1, PMIX_STATUS, &client));
}

void deliver_event(const wire::pmi::RankEventT& event, std::string_view packed_info,
                   ClientConnection* sender) {
  Unpacker unpacker(packed_info);
  record_invited_group(event.code, unpacker.unpack_info(event.info_count).value());
  get_server().events.deliver_event(event, std::string(packed_info), sender);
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
