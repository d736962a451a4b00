#include "pmi/pmix/helper/notifications.hpp"

#include "pmi/pmix/common/value_codec.hpp"
#include "pmi/pmix/helper/server.hpp"

namespace banyan::pmi {
namespace {

constexpr uint32_t kNotificationTag = 0;

pmix_status_t forward_event(ClientConnection& sender, Unpacker& unpacker) {
  ServiceClient& service = get_server().service;
  pmix_status_t code = 0;
  pmix_data_range_t range = 0;
  if (!unpacker.unpack_value(code, PMIX_STATUS) || !unpacker.unpack_value(range, PMIX_DATA_RANGE)) {
    return PMIX_ERR_BAD_PARAM;
  }
  const auto info = unpacker.unpack_directives();
  if (!info) return PMIX_ERR_BAD_PARAM;
  if (range == PMIX_RANGE_RM || range == PMIX_RANGE_PROC_LOCAL) return PMIX_SUCCESS;
  auto event = service.make_event(*sender.program, code, range, *info);
  auto payload = encode_info(*info);
  if (!event || !payload) return PMIX_ERR_BAD_PARAM;
  event->is_cached_by_sender = sender.get_handshake().release < std::array{4, 2, 3};
  service.send_event(std::move(*event), std::move(*payload));
  return PMIX_SUCCESS;
}

void send_notification(uint64_t program_id, pmix_status_t code, const pmix_proc_t& source,
                       InfoSpan info) {
  const Server& server = get_server();
  const auto entry = server.event_receivers.find(program_id);
  if (entry == server.event_receivers.end()) return;
  const pmix_proc_t receiver = server.make_name(entry->second->program->rank);
  // The receiver's encoding may lack a type.
  std::vector<pmix_info_t> packable_info;
  std::ranges::copy_if(info, std::back_inserter(packable_info), [&](const pmix_info_t& item) {
    return try_pack_values(&item, 1, PMIX_INFO, &receiver).has_value();
  });
  const size_t info_count = packable_info.size();
  std::string packed_info;
  if (info_count != 0) {
    packed_info = pack_values(packable_info.data(), info_count, PMIX_INFO, &receiver);
  }
  entry->second->send_response(kNotificationTag,
                               pack_values(&kNotifyCommand, 1, PMIX_COMMAND, &receiver) +
                                   pack_status(code, receiver) +
                                   pack_values(&source, 1, PMIX_PROC, &receiver) +
                                   pack_values(&info_count, 1, PMIX_SIZE, &receiver) + packed_info);
}

}  // namespace

void handle_notify_request(ClientConnection& connection, uint32_t tag, Unpacker& unpacker) {
  const pmix_status_t status = forward_event(connection, unpacker);
  connection.send_response(tag,
                           pack_status(status, get_server().make_name(connection.program->rank)));
}

// A handler must not run before its registration has completed.
void relay_registration(ClientConnection& connection, uint32_t tag, Unpacker& unpacker) {
  const auto codes = unpacker.unpack_array<pmix_status_t>(PMIX_STATUS);
  const auto directives = unpacker.unpack_directives();
  if (!codes || !directives) return;
  const IndexSet ranks = get_server().service.find_affected_ranks(*connection.program, *directives);
  connection.run_after_library_response(tag, [&connection, codes = *codes, ranks] {
    if (!connection.is_active) return;
    Server& server = get_server();
    server.event_receivers[connection.program->id] = connection.shared_from_this();
    wire::pmi::AddEventHandlerT request;
    request.codes = codes;
    request.affected_ranks = ranks.to_wire();
    server.service.add_event_handler(*connection.program, std::move(request), [](pmix_status_t) {});
  });
}

// The request lists the codes whose last handler is gone.
void relay_deregistration(ClientConnection& connection, Unpacker& unpacker) {
  wire::pmi::RemoveEventHandlerT request{.program_id = connection.program->id};
  for (pmix_status_t code = 0; unpacker.unpack_value(code, PMIX_STATUS);) {
    request.codes.push_back(code);
  }
  get_server().channel.send_frame(make_frame(request));
}

void deliver_event(const wire::pmi::RankEventT& event, const Bytes& info) {
  const Server& server = get_server();
  InfoArray array(EntryList(info).get_entries());
  std::vector<pmix_info_t> entries(array.get_info().begin(), array.get_info().end());
  // The receiver compares the targets with its name in the job, which knows no group.
  const bool names_group = std::ranges::any_of(
      find_processes(entries, PMIX_EVENT_CUSTOM_RANGE),
      [&](const auto& target) { return target.nspace != server.service.get_job_name(); });
  std::vector<pmix_proc_t> targets;
  pmix_data_array_t target_array{};
  if (names_group) {
    for (const Rank rank : IndexSet::from_wire(event.targets).to_vector()) {
      targets.push_back(server.make_name(rank));
    }
    target_array = {PMIX_PROC, targets.size(), targets.data()};
    for (pmix_info_t& entry : entries) {
      if (std::string_view(entry.key) != PMIX_EVENT_CUSTOM_RANGE) continue;
      entry.value = {PMIX_DATA_ARRAY, {.darray = &target_array}};
    }
  }
  send_notification(event.program_id, event.code, server.make_name(event.source), entries);
}

void deliver_deaths(const wire::pmi::RanksLostT& deaths) {
  for (const Rank rank : IndexSet::from_wire(deaths.ranks).to_vector()) {
    pmix_proc_t process = deaths.job_name.empty() ? get_server().make_name(rank)
                                                  : make_process_name(deaths.job_name, rank);
    send_notification(deaths.program_id, PMIX_ERR_PROC_TERM_WO_SYNC, process,
                      make_death_info(process));
  }
}

// The library holds a lock that `callback` takes, so even an error is returned through the daemon.
// It has aggregated the entries itself.
void forward_log(const pmix_proc_t* source, const pmix_info_t* entries, size_t entry_count,
                 const pmix_info_t* /*directives*/, size_t /*directive_count*/,
                 pmix_op_cbfunc_t callback, void* argument) {
  wire::pmi::WriteLogT log{.rank = source->rank};
  const bool is_supported = ServiceClient::make_log({entries, entry_count}, {}, log);
  get_server().service.write_log(
      std::move(log), [callback, argument, is_supported](pmix_status_t status) {
        callback(is_supported ? status : PMIX_ERR_NOT_SUPPORTED, argument);
      });
}

}  // namespace banyan::pmi
