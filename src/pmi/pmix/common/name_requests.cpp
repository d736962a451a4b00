#include "pmi/pmix/common/name_requests.hpp"

#include "core/base/open_mpi_port.hpp"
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

bool is_open_mpi_port(const wire::PublishedNameT& name) {
  const auto port = parse_open_mpi_port(name.value);
  return name.type == PMIX_STRING && port && port->text.size() + 1 == name.value.size();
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
  request.has_range = find_directive(directives, PMIX_RANGE) != nullptr;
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
    // Open MPI 5 publishes a port for the session, where it would block a restarted server.
    if (caller->is_open_mpi && name->persistence == NamePersistence::Tree &&
        is_open_mpi_port(*name)) {
      name->persistence = NamePersistence::Job;
    }
  }
  wire::pmi::AccessNamesT message;
  message.rank = caller->rank;
  message.request = std::make_unique<wire::NameRequestT>(std::move(request));
  if (make_frame(message).header.size() > kMaxValueSize) {  // no frame can carry it
    completion({PMIX_ERR_OUT_OF_RESOURCE});
    return;
  }
  service.send_request(std::move(message), {},
                       [completion = std::move(completion)](const auto*, const Bytes& payload) {
                         const auto response = unpack_payload<wire::NameResponseT>(payload);
                         if (!response) {
                           completion({PMIX_ERR_UNREACH});
                           return;
                         }
                         NameResult result{convert_status(response->status)};
                         for (const auto& name : response->names) result.names.push_back(*name);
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
