#include "pmi/pmix/common/name_requests.hpp"

#include "pmi/pmix/common/value_codec.hpp"

namespace banyan::pmi {
namespace {

using wire::NameOperation;
using wire::NamePersistence;

wire::NameRange read_range(InfoSpan directives) {
  const pmix_value_t* range = find_directive(directives, PMIX_RANGE);
  switch (range == nullptr ? PMIX_RANGE_SESSION : range->data.range) {
    case PMIX_RANGE_PROC_LOCAL:
      return wire::NameRange::Rank;
    case PMIX_RANGE_NAMESPACE:
      return wire::NameRange::Job;
    case PMIX_RANGE_LOCAL:
      return wire::NameRange::Node;
    default:
      return wire::NameRange::Tree;
  }
}

NamePersistence read_persistence(InfoSpan directives) {
  const pmix_value_t* persistence = find_directive(directives, PMIX_PERSISTENCE);
  switch (persistence == nullptr ? PMIX_PERSIST_APP : persistence->data.persist) {
    case PMIX_PERSIST_FIRST_READ:
      return NamePersistence::FirstRead;
    case PMIX_PERSIST_PROC:
      return NamePersistence::Rank;
    case PMIX_PERSIST_SESSION:
    case PMIX_PERSIST_INDEF:
      return NamePersistence::Tree;
    default:
      return NamePersistence::Job;
  }
}

pmix_status_t convert_status(wire::NameStatus status) {
  switch (status) {
    case wire::NameStatus::Ok:
      return PMIX_SUCCESS;
    case wire::NameStatus::NotFound:
      return PMIX_ERR_NOT_FOUND;
    case wire::NameStatus::Duplicate:
      return PMIX_ERR_DUPLICATE_KEY;
    case wire::NameStatus::Timeout:
      return PMIX_ERR_TIMEOUT;
    case wire::NameStatus::PeerEnded:
      return PMIX_ERR_UNREACH;
    default:
      return PMIX_ERR_OUT_OF_RESOURCE;
  }
}

// The roots of Open MPI's connect and accept meet at PORT:connect and PORT:accept, and continue
// with other keys that begin with PORT. Returns PORT for those two, and otherwise nothing.
std::string_view find_opened_port(std::string_view key) {
  const bool is_opening = key.ends_with(":connect") || key.ends_with(":accept");
  return is_opening ? key.substr(0, key.rfind(':')) : std::string_view();
}

// Any other name than those of an exchange is a service's, whose value is its port.
void remember_peer(const wire::PublishedNameT& name, Program& caller) {
  const JobId job_id = name.publisher.job_id();
  if (const std::string_view port = find_opened_port(name.key); !port.empty()) {
    caller.port_peer = {std::string(port), job_id, name.publisher.rank()};
  } else if (name.persistence == NamePersistence::Job && name.type == PMIX_STRING) {
    caller.port_peer = {name.value.substr(0, name.value.find('\0')), job_id, kAnyOwner,
                        /*opens_port=*/true};
  }
}

// Open MPI would wait 600 s for a peer that has died.
void add_expected_peer(const Program& caller, wire::NameRequestT& request) {
  const auto& peer = caller.port_peer;
  if (!peer || request.operation != NameOperation::Lookup || request.keys.size() != 1) return;
  const std::string& key = request.keys.front();
  if (key.starts_with(peer->port + ':') && (peer->opens_port || find_opened_port(key).empty())) {
    request.peer_job_id = peer->job_id;
    request.peer_rank = peer->rank;
  }
}

}  // namespace

std::optional<wire::NameRequestT> make_publication(InfoSpan info) {
  wire::NameRequestT request;
  request.operation = NameOperation::Publish;
  request.range = read_range(info);
  request.timeout_s = find_number(info, PMIX_TIMEOUT).value_or(0);
  for (const pmix_info_t& item : info) {
    if (std::string_view(item.key).starts_with("pmix.")) continue;
    std::optional<Entry> entry = encode_value(item.key, item.value);
    if (!entry) return std::nullopt;
    request.names.push_back(std::make_unique<wire::PublishedNameT>(
        wire::PublishedNameT{.key = std::move(entry->key),
                             .type = entry->type,
                             .value = std::move(entry->bytes),
                             .persistence = read_persistence(info)}));
  }
  if (request.names.empty()) return std::nullopt;
  return request;
}

wire::NameRequestT make_key_request(NameOperation operation, const char* const* keys,
                                    InfoSpan directives) {
  wire::NameRequestT request;
  request.operation = operation;
  request.range = read_range(directives);
  request.timeout_s = find_number(directives, PMIX_TIMEOUT).value_or(0);
  for (; keys != nullptr && *keys != nullptr; ++keys) request.keys.emplace_back(*keys);
  if (has_flag(directives, PMIX_WAIT)) {
    const uint64_t count = find_number(directives, PMIX_WAIT).value_or(0);
    request.wait_count = count == 0 ? request.keys.size() : count;  // 0 stands for all
  }
  return request;
}

void send_name_request(ServiceClient& service, const ProgramHandle& caller,
                       wire::NameRequestT request, std::function<void(NameResult)> completion) {
  for (const auto& name : request.names) {
    if (!caller->is_open_mpi) break;
    // By default it publishes a port for the session, where it would block a restarted server.
    name->persistence = name->persistence == NamePersistence::FirstRead ? NamePersistence::Exchange
                                                                        : NamePersistence::Job;
  }
  add_expected_peer(*caller, request);
  wire::pmi::AccessNamesT message;
  message.rank = caller->rank;
  message.request = std::make_unique<wire::NameRequestT>(std::move(request));
  if (make_frame(message).header.size() > kMaxValueSize) {  // no frame can carry it
    completion({PMIX_ERR_OUT_OF_RESOURCE});
    return;
  }
  service.send_request(
      std::move(message), {},
      [caller, completion = std::move(completion)](const auto*, const Bytes& payload) {
        const auto response = unpack_payload<wire::NameResponseT>(payload);
        if (!response) {
          completion({PMIX_ERR_UNREACH});
          return;
        }
        NameResult result{convert_status(response->status)};
        for (const auto& name : response->names) {
          if (caller->is_open_mpi) remember_peer(*name, *caller);
          result.names.push_back(*name);
        }
        completion(std::move(result));
      });
}

bool decode_name(const wire::PublishedNameT& name, pmix_pdata_t& data) {
  data = {.proc = make_process_name(name.job_name, name.publisher.rank())};
  name.key.copy(data.key, PMIX_MAX_KEYLEN);
  return decode_value({.key = name.key, .type = name.type, .bytes = name.value}, data.value);
}

void report_lookup(const NameResult& result, pmix_lookup_cbfunc_t callback, void* argument) {
  pmix_status_t status = result.status;
  std::vector<pmix_pdata_t> data;
  for (const wire::PublishedNameT& name : result.names) {
    if (decode_name(name, data.emplace_back())) continue;
    data.pop_back();
    status = PMIX_ERR_UNPACK_FAILURE;
  }
  callback(status, data.empty() ? nullptr : data.data(), data.size(), argument);
  for (pmix_pdata_t& item : data) PMIx_Value_destruct(&item.value);
}

}  // namespace banyan::pmi
