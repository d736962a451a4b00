// Puts, commits and gets.
#include <fcntl.h>
#include <sys/stat.h>

#include "pmi/pmix/client/library.hpp"
#include "pmi/topology_files.hpp"

namespace banyan::pmi {
namespace {

using GetResult = ServiceClient::GetResult;

std::optional<Entry> encode_string(std::string_view key, const std::string& text) {
  return encode_value(key, {PMIX_STRING, {.string = const_cast<char*>(text.c_str())}});
}

std::optional<Entry> read_xml_topology(std::string_view key, const std::string& path) {
  const os::FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat status {};
  if (::fstat(file.get(), &status) != 0) return std::nullopt;
  std::string text(status.st_size, '\0');
  if (::read(file.get(), text.data(), text.size()) != status.st_size) return std::nullopt;
  return encode_string(key, text);
}

bool names_no_rank(Rank rank) { return rank == PMIX_RANK_UNDEF || rank == PMIX_RANK_INVALID; }

bool is_topology_key(std::string_view key) {
  return key == PMIX_HWLOC_XML_V2 || key == PMIX_LOCAL_TOPO || key == PMIX_HWLOC_SHMEM_FILE ||
         key == PMIX_HWLOC_SHMEM_ADDR || key == PMIX_HWLOC_SHMEM_SIZE;
}

// For libpmix's clients, its server adds these keys itself.
std::optional<Entry> find_topology_entry(Session& session, std::string_view key) {
  const std::string& directory = session.get_service().get_keys().get_job().session_directory;
  if (key == PMIX_HWLOC_XML_V2 || key == PMIX_LOCAL_TOPO) {
    return read_xml_topology(key, directory + kXmlTopologySuffix);
  }
  const wire::pmi::NodeTopologyT& topology = *session.get_topology();
  if (topology.shared_size == 0) return std::nullopt;
  if (key == PMIX_HWLOC_SHMEM_FILE) return encode_string(key, directory + kSharedTopologySuffix);
  const size_t number =
      key == PMIX_HWLOC_SHMEM_ADDR ? topology.shared_address : topology.shared_size;
  return encode_value(key, {PMIX_SIZE, {.size = number}});
}

GetResult make_result(const Entry& entry) {
  return {.data = EntryList(encode_entries({&entry, 1}))};
}

// Returns nullopt unless `key` may describe the job or the node.
std::optional<JobKeys::Subject> select_subject(Session& session, Rank owner, std::string_view key,
                                               InfoSpan directives) {
  if (!JobKeys::has_key(key) && !is_topology_key(key)) return std::nullopt;
  const Rank self = session.get_rank();
  return session.get_service().get_keys().select_subject(self, names_no_rank(owner) ? self : owner,
                                                         JobKeys::read_qualifiers(directives));
}

// `get` is of no key that the program has stored itself.
void start_shared_get(Session& session, ServiceClient::Get get,
                      const std::optional<JobKeys::Subject>& subject, bool is_optional,
                      const ServiceClient::GetCompletion& complete) {
  ServiceClient& service = session.get_service();
  const JobKeys& keys = service.get_keys();
  if (subject) {
    const bool needs_topology = is_topology_key(get.key) || keys.needs_localities(get.key);
    if (needs_topology && session.get_topology() == nullptr) {
      session.request_topology(
          [=, &session] { start_shared_get(session, get, subject, is_optional, complete); });
      return;
    }
    if (const auto entry = is_topology_key(get.key) ? find_topology_entry(session, get.key)
                                                    : keys.find_entry(*subject, get.key)) {
      complete(make_result(*entry));
      return;
    }
  }
  const bool has_owner = get.owner < session.get_rank_count();
  // Open MPI asks every rank for optional reserved keys, which must not fetch all their data.
  const bool is_probe =
      is_reserved_key(get.key) && !get.context_id &&
      (!has_owner || (is_optional && get.key != PMIX_NODE_RANK && service.needs_fetch(get.owner)));
  if (is_probe || (!has_owner && (get.owner != kAnyOwner || get.key.empty()))) {
    complete({});
    return;
  }
  get.is_immediate |= get.owner == session.get_rank();
  if (get.key.empty()) get.extent = wire::pmi::GetExtent::OwnerData;
  if (session.get_local_contacts().is_contact_get(*session.get_program(), get)) {
    session.get_local_contacts().start_get(session.get_program(), get, complete);
  } else {
    service.start_get(session.get_program(), get, complete);
  }
}

// An empty `key` asks for all keys of the owner.
void start_get(Session& session, Lock& lock, const pmix_proc_t* process, std::string_view key,
               InfoSpan directives, const ServiceClient::GetCompletion& complete) {
  ServiceClient& service = session.get_service();
  pmix_proc_t translated_name{};
  if (process != nullptr && !session.get_program()->cross_job_groups.empty()) {
    translated_name = ServiceClient::translate_name(*session.get_program(), *process);
    process = &translated_name;
  }
  pmix_proc_t owner = session.make_name(process == nullptr ? PMIX_RANK_UNDEF : process->rank);
  const bool has_other_namespace =
      process != nullptr && process->nspace[0] != '\0' && process->nspace != service.get_job_name();
  if (has_other_namespace) {
    session.poll_daemon(lock);  // for the changes of groups
    const auto ranks = service.convert_to_ranks(*session.get_program(), {process, 1});
    if (!ranks) {
      const Entry* entry = session.get_values().find_entry(*process, key);
      if (entry == nullptr && service.is_other_job(process->nspace)) {
        service.start_remote_get(process->nspace,
                                 ServiceClient::make_get(process->rank, key, directives),
                                 directives, complete);
      } else {
        complete(entry == nullptr ? GetResult() : make_result(*entry));
      }
      return;
    }
    if (owner.rank != PMIX_RANK_WILDCARD) owner.rank = ranks->find_next(0).value_or(0);
  }
  ServiceClient::Get get = ServiceClient::make_get(owner.rank, key, directives);
  if (!get.context_id) {
    if (const Entry* entry = session.get_values().find_entry(owner, key)) {
      complete(make_result(*entry));
      return;
    }
  }
  if (names_no_rank(owner.rank)) {
    pmix_proc_t self = session.make_name(session.get_rank());
    if (const Entry* entry = session.get_values().find_entry(self, key)) {
      complete(make_result(*entry));
      return;
    }
    if (key == PMIX_PROCID) {
      complete(make_result(encode_value(key, {PMIX_PROC, {.proc = &self}}).value_or(Entry())));
      return;
    }
  }
  start_shared_get(session, std::move(get), select_subject(session, owner.rank, key, directives),
                   has_flag(directives, PMIX_OPTIONAL), complete);
}

// Without a key, the value is an array of pmix_info_t.
pmix_status_t decode_result(const GetResult& result, std::string_view key, pmix_value_t& value) {
  if (result.status != PMIX_SUCCESS) return result.status;
  const EntryView* entry = result.data.find_entry(key);
  if (entry == nullptr) return PMIX_ERR_NOT_FOUND;
  if (!key.empty()) return decode_value(*entry, value) ? PMIX_SUCCESS : PMIX_ERR_UNPACK_FAILURE;
  std::vector<EntryView> elements{{.type = PMIX_INFO}};
  for (const EntryView& element : result.data.get_entries()) {
    if (result.data.find_entry(element.key) == &element) elements.push_back(element);
  }
  const Bytes array = encode_entries(elements);
  return decode_value({.type = PMIX_DATA_ARRAY, .bytes = as_string_view(array.get_span())}, value)
             ? PMIX_SUCCESS
             : PMIX_ERR_UNPACK_FAILURE;
}

pmix_status_t retain_value(Session& session, const EntryView& entry, pmix_value_t** value) {
  auto decoded = std::make_unique<InfoArray>(std::span(&entry, 1));
  if (decoded->get_info().empty()) return PMIX_ERR_UNPACK_FAILURE;
  const Lock lock = session.acquire_lock();
  auto& retained = session.get_values().get_retained_value(entry);
  if (!retained) retained = std::move(decoded);
  *value = &retained->get_info().front().value;
  return PMIX_SUCCESS;
}

// Runs `task` with the keys of a job. Without a name that is the caller's.
pmix_status_t read_job_keys(Session& session, const char* job_name,
                            const std::function<void(const JobKeys&)>& task) {
  return session.run_operation<pmix_status_t>(
      [&](Lock&, const auto& complete) {
        ServiceClient& service = session.get_service();
        const bool has_name = job_name != nullptr && *job_name != '\0';
        service.describe_job(
            has_name ? job_name : service.get_job_name(), [&task, complete](const JobKeys* keys) {
              if (keys != nullptr) task(*keys);
              complete(keys == nullptr ? PMIX_ERR_INVALID_NAMESPACE : PMIX_SUCCESS);
            });
      },
      PMIX_ERR_UNREACH);
}

bool is_valid_key(const char* key) {
  return key != nullptr && *key != '\0' && ::strnlen(key, PMIX_MAX_KEYLEN + 1) <= PMIX_MAX_KEYLEN;
}

// A get without a key must name one rank.
bool is_valid_get(const pmix_proc_t* process, const char* key) {
  return key == nullptr ? process != nullptr && process->rank <= PMIX_RANK_VALID
                        : is_valid_key(key);
}

pmix_status_t store_value(Session& session, const pmix_proc_t* owner, pmix_scope_t scope,
                          const char* key, const pmix_value_t* value) {
  using enum wire::pmi::EntryScope;
  static_assert(PMIX_LOCAL == static_cast<int>(Local) && PMIX_REMOTE == static_cast<int>(Remote) &&
                PMIX_GLOBAL == static_cast<int>(Global));
  if (!is_valid_key(key) || value == nullptr || scope < PMIX_LOCAL || scope > PMIX_INTERNAL) {
    return PMIX_ERR_BAD_PARAM;
  }
  std::optional<Entry> entry = encode_value(key, *value);
  if (!entry) return PMIX_ERR_UNKNOWN_DATA_TYPE;
  const Lock lock = session.acquire_lock();
  session.get_values().store_entry(
      owner == nullptr ? session.make_name(session.get_rank()) : *owner, *entry);
  if (scope == PMIX_INTERNAL) return PMIX_SUCCESS;
  entry->flags = scope;
  session.get_values().add_uncommitted_entry(std::move(*entry));
  return PMIX_SUCCESS;
}

}  // namespace
}  // namespace banyan::pmi

using namespace banyan::pmi;

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): pmix.h abbreviates
pmix_status_t PMIx_Put(pmix_scope_t scope, const char* key, pmix_value_t* value) {
  BANYAN_FIND_SESSION_OR_FORWARD(PMIx_Put, scope, key, value);
  return store_value(*session, nullptr, scope, key, value);
}

pmix_status_t PMIx_Store_internal(const pmix_proc_t* process, const char* key,
                                  pmix_value_t* value) {
  BANYAN_FIND_SESSION_OR_FORWARD(PMIx_Store_internal, process, key, value);
  return store_value(*session, process, PMIX_INTERNAL, key, value);
}

pmix_status_t PMIx_Commit() {
  BANYAN_FIND_SESSION_OR_FORWARD(PMIx_Commit);
  return session->run_operation<pmix_status_t>(
      [&](Lock&, const auto& complete) {
        session->get_service().commit_entries(
            *session->get_program(), session->get_values().take_uncommitted_entries(), complete);
      },
      PMIX_ERR_UNREACH);
}

pmix_status_t PMIx_Get(const pmix_proc_t* process, const char* key, const pmix_info_t* info,
                       size_t info_count, pmix_value_t** value) {
  BANYAN_FIND_SESSION_OR_FORWARD(PMIx_Get, process, key, info, info_count, value);
  const InfoSpan directives = make_span(info, info_count);
  const bool has_storage = has_flag(directives, PMIX_GET_STATIC_VALUES);
  if (!is_valid_get(process, key) || value == nullptr || (has_storage && *value == nullptr)) {
    return PMIX_ERR_BAD_PARAM;
  }
  const std::string_view name = key == nullptr ? "" : key;
  const auto result = session->run_operation<GetResult>(
      [&](Lock& lock, const auto& complete) {
        start_get(*session, lock, process, name, directives, complete);
      },
      {.status = PMIX_ERR_UNREACH});
  if (has_storage) return decode_result(result, name, **value);
  *value = nullptr;
  if (const EntryView* entry = key == nullptr ? nullptr : result.data.find_entry(name);
      entry != nullptr && has_flag(directives, PMIX_GET_POINTER_VALUES)) {
    return retain_value(*session, *entry, value);
  }
  pmix_value_t decoded{};
  const pmix_status_t status = decode_result(result, name, decoded);
  if (status != PMIX_SUCCESS) return status;
  *value = static_cast<pmix_value_t*>(std::malloc(sizeof(pmix_value_t)));
  **value = decoded;
  return PMIX_SUCCESS;
}

pmix_status_t PMIx_Get_nb(const pmix_proc_t* process, const char* key, const pmix_info_t* info,
                          size_t info_count, pmix_value_cbfunc_t callback, void* argument) {
  BANYAN_FIND_SESSION_OR_FORWARD(PMIx_Get_nb, process, key, info, info_count, callback, argument);
  if (!is_valid_get(process, key) || callback == nullptr) return PMIX_ERR_BAD_PARAM;
  const std::string name = key == nullptr ? "" : key;
  return session->start_operation<GetResult>(
      [&](Lock& lock, const auto& complete) {
        start_get(*session, lock, process, name, make_span(info, info_count), complete);
      },
      [name, callback, argument](const GetResult& result) {
        pmix_value_t value{};
        const pmix_status_t status = decode_result(result, name, value);
        callback(status, status == PMIX_SUCCESS ? &value : nullptr, argument);
        if (status == PMIX_SUCCESS) PMIx_Value_destruct(&value);
      });
}

pmix_status_t PMIx_Resolve_peers(const char* node_name, const char* job_name, pmix_proc_t** peers,
                                 size_t* peer_count) {
  BANYAN_FIND_SESSION_OR_FORWARD(PMIx_Resolve_peers, node_name, job_name, peers, peer_count);
  *peers = nullptr;
  *peer_count = 0;
  return read_job_keys(*session, job_name, [&](const JobKeys& keys) {
    const auto node = node_name == nullptr ? keys.get_job().node : keys.find_node(node_name);
    if (!node || !keys.get_map().get_all_nodes().contains(*node)) return;
    const std::vector<pmix_proc_t> processes = keys.list_processes(*node);
    *peers = static_cast<pmix_proc_t*>(std::calloc(processes.size(), sizeof(pmix_proc_t)));
    *peer_count = processes.size();
    std::ranges::copy(processes, *peers);
  });
}

pmix_status_t PMIx_Resolve_nodes(const char* job_name, char** node_list) {
  BANYAN_FIND_SESSION_OR_FORWARD(PMIx_Resolve_nodes, job_name, node_list);
  *node_list = nullptr;
  return read_job_keys(*session, job_name, [&](const JobKeys& keys) {
    *node_list = ::strdup(keys.find_entry({}, PMIX_NODE_LIST).value_or(Entry()).bytes.c_str());
  });
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
