// Fences, connections and groups.
#include "pmi/pmix/client/library.hpp"
#include "pmi/pmix/pmix_limits.hpp"

namespace banyan::pmi {
namespace {

using enum ServiceClient::Operation;

struct Outcome {
  pmix_status_t status = PMIX_SUCCESS;
  std::optional<uint64_t> context_id;  // of a constructed group
  NamedMembers members;                // of a new group
};
using Completion = std::function<void(Outcome)>;
using Operation = std::function<void(Lock&, const Completion&)>;

// Without `processes`, a fence has all ranks and a destruction the group's members.
Operation make_fence(Session& session, ServiceClient::Operation operation, const char* group_name,
                     ProcessSpan processes, InfoSpan directives) {
  return [&session, processes,
          request = ServiceClient::make_fence(operation, group_name == nullptr ? "" : group_name,
                                              directives)](Lock& lock, const Completion& complete) {
    session.poll_daemon(lock);  // for the changes of groups
    ServiceClient& service = session.get_service();
    const ProgramHandle& caller = session.get_program();
    const auto start_fence = [&service, caller, request,
                              complete](std::optional<NamedMembers> members) {
      ServiceClient::Fence fence = request;
      fence.members = std::move(members);
      NamedMembers group;
      if (fence.operation == kConstruct && fence.members) group = *fence.members;
      service.start_fence(caller, fence, [complete, group](pmix_status_t status, uint64_t id) {
        complete({status, id, status == PMIX_SUCCESS ? group : NamedMembers()});
      });
    };
    if (request.operation == kDestruct) {
      start_fence(service.find_named_members(*caller, request.group_name));
    } else if (processes.empty() && request.operation == kFence) {
      start_fence(
          NamedMembers{{service.get_job_name(), service.get_keys().get_map().get_all_ranks()}});
    } else {
      service.resolve_members(*caller, processes, start_fence);
    }
  };
}

std::vector<pmix_proc_t> list_processes(const NamedMembers& members) {
  std::vector<pmix_proc_t> processes;
  for (const auto& [job_name, ranks] : members) {
    for (const Rank rank : ranks.to_vector()) {
      processes.push_back(make_process_name(job_name, rank));
    }
  }
  return processes;
}

NamedMembers name_ranks(const Session& session, const IndexSet& ranks) {
  return {{session.make_name(0).nspace, ranks}};
}

// The events of an invitation and of a departure are those of libpmix.
pmix_status_t notify_group(Session& session, pmix_status_t code, std::string group_name,
                           const IndexSet& targets) {
  if (targets.empty()) return PMIX_SUCCESS;
  std::vector<pmix_proc_t> processes = list_processes(name_ranks(session, targets));
  pmix_data_array_t array{PMIX_PROC, processes.size(), processes.data()};
  const std::array info{make_info(PMIX_EVENT_CUSTOM_RANGE, {PMIX_DATA_ARRAY, {.darray = &array}}),
                        make_flag_info(PMIX_EVENT_NON_DEFAULT),
                        make_info(PMIX_GROUP_ID, {PMIX_STRING, {.string = group_name.data()}})};
  return session.get_handlers().notify_event(code, PMIX_RANGE_CUSTOM, info,
                                             encode_info(info).value_or(Bytes()));
}

// The group has the caller and the ranks that accept. It forms once all have answered or died.
Operation make_invitation(Session& session, const char* group_name, ProcessSpan processes) {
  struct Invitation {
    IndexSet pending_ranks;
    IndexSet members;
    size_t observer_id = 0;
  };
  return [&session, name = std::string(group_name), processes](Lock&, const Completion& complete) {
    const auto ranks = session.get_service().convert_to_ranks(*session.get_program(), processes);
    if (!ranks || ranks->empty()) {
      complete({PMIX_ERR_BAD_PARAM});
      return;
    }
    const IndexSet self = IndexSet::from_indexes({session.get_rank()});
    const auto invitation = std::make_shared<Invitation>(Invitation{*ranks - self, self});
    const auto complete_if_answered = [&session, name, invitation, complete] {
      if (!invitation->pending_ranks.empty()) return;
      session.get_handlers().remove_handler(invitation->observer_id);
      complete({notify_group(session, PMIX_GROUP_CONSTRUCT_COMPLETE, name, invitation->members),
                std::nullopt, name_ranks(session, invitation->members)});
    };
    const std::array codes{PMIX_GROUP_INVITE_ACCEPTED, PMIX_GROUP_INVITE_DECLINED, kDeathEventCode};
    invitation->observer_id = session.get_handlers().add_observer(
        codes, [name, invitation, complete_if_answered](const EventHandlers::Event& event) {
          // The answer of libpmix's client does not name the group.
          const EntryView* group = event.info.find_entry(PMIX_GROUP_ID);
          const Rank rank = event.header.source;
          if (!invitation->pending_ranks.contains(rank) ||
              (group != nullptr && group->bytes != name + '\0')) {
            return;
          }
          invitation->pending_ranks.erase(rank);
          if (event.header.code == PMIX_GROUP_INVITE_ACCEPTED) invitation->members.insert(rank);
          complete_if_answered();
        });
    notify_group(session, PMIX_GROUP_INVITED, name, invitation->pending_ranks);
    complete_if_answered();
  };
}

Operation make_answer(Session& session, const char* group_name, const pmix_proc_t* leader,
                      pmix_group_opt_t option) {
  return [=, &session](Lock&, const Completion& complete) {
    const auto ranks =
        session.get_service().convert_to_ranks(*session.get_program(), make_span(leader, 1));
    const pmix_status_t code =
        option == PMIX_GROUP_ACCEPT ? PMIX_GROUP_INVITE_ACCEPTED : PMIX_GROUP_INVITE_DECLINED;
    complete({ranks && !ranks->empty() ? notify_group(session, code, group_name, *ranks)
                                       : PMIX_ERR_BAD_PARAM});
  };
}

Operation make_departure(Session& session, const char* group_name) {
  return [=, &session](Lock& lock, const Completion& complete) {
    session.poll_daemon(lock);
    const auto members =
        session.get_service().find_group_members(*session.get_program(), group_name);
    if (!members || !members->contains(session.get_rank())) {
      complete({PMIX_ERR_NOT_FOUND});
      return;
    }
    session.get_program()->group_members.erase(group_name);
    complete({notify_group(session, PMIX_GROUP_LEFT, group_name, *members)});
  };
}

// The receiver frees the array as libpmix's own.
pmix_data_array_t make_results(const Session& session, const Outcome& outcome) {
  if (outcome.members.empty()) return {PMIX_INFO, 0, nullptr};
  const bool has_all_ranks =
      outcome.members == name_ranks(session, IndexSet({0, session.get_rank_count()}));
  std::vector<pmix_proc_t> members = has_all_ranks
                                         ? std::vector{session.make_name(PMIX_RANK_WILDCARD)}
                                         : list_processes(outcome.members);
  const pmix_data_array_t member_array{PMIX_PROC, members.size(), members.data()};
  const size_t count = outcome.context_id ? 2 : 1;
  auto* results = static_cast<pmix_info_t*>(std::calloc(count, sizeof(pmix_info_t)));
  PMIx_Info_load(results, PMIX_GROUP_MEMBERSHIP, &member_array, PMIX_DATA_ARRAY);
  if (outcome.context_id) {
    results[1] = make_info(PMIX_GROUP_CONTEXT_ID, {PMIX_SIZE, {.size = *outcome.context_id}});
  }
  results[count - 1].flags = PMIX_INFO_ARRAY_END;
  return {PMIX_INFO, count, results};
}

pmix_status_t run_call(Session& session, const Operation& operation,
                       pmix_info_t** results = nullptr, size_t* result_count = nullptr) {
  const auto outcome = session.run_operation<Outcome>(operation, {PMIX_ERR_UNREACH});
  if (results != nullptr && result_count != nullptr) {
    const pmix_data_array_t array = make_results(session, outcome);
    *results = static_cast<pmix_info_t*>(array.array);
    *result_count = array.size;
  }
  return outcome.status;
}

pmix_status_t start_call(Session& session, const Operation& operation, pmix_op_cbfunc_t callback,
                         void* argument) {
  return session.start_operation<Outcome>(operation, [callback, argument](const Outcome& outcome) {
    make_status_callback(callback, argument)(outcome.status);
  });
}

pmix_status_t start_call(Session& session, const Operation& operation, pmix_info_cbfunc_t callback,
                         void* argument) {
  return session.start_operation<Outcome>(operation, [=, &session](const Outcome& outcome) {
    if (callback == nullptr) return;
    auto* array = new pmix_data_array_t(make_results(session, outcome));
    const auto release_results = [](void* results) {
      const std::unique_ptr<pmix_data_array_t> owner(static_cast<pmix_data_array_t*>(results));
      if (owner->size != 0) PMIx_Data_array_destruct(owner.get());
    };
    callback(outcome.status, static_cast<pmix_info_t*>(array->array), array->size, argument,
             release_results, array);
  });
}

}  // namespace
}  // namespace banyan::pmi

using namespace banyan::pmi;

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): pmix.h abbreviates
#define BANYAN_DEFINE_FENCE(function, operation)                                                   \
  pmix_status_t function(const pmix_proc_t* processes, size_t count, const pmix_info_t* info,      \
                         size_t info_count) {                                                      \
    BANYAN_FIND_SESSION_OR_FORWARD(function, processes, count, info, info_count);                  \
    return run_call(*session,                                                                      \
                    make_fence(*session, operation, nullptr, make_span(processes, count),          \
                               make_span(info, info_count)));                                      \
  }                                                                                                \
  pmix_status_t function##_nb(const pmix_proc_t* processes, size_t count, const pmix_info_t* info, \
                              size_t info_count, pmix_op_cbfunc_t callback, void* argument) {      \
    BANYAN_FIND_SESSION_OR_FORWARD(function##_nb, processes, count, info, info_count, callback,    \
                                   argument);                                                      \
    return start_call(*session,                                                                    \
                      make_fence(*session, operation, nullptr, make_span(processes, count),        \
                                 make_span(info, info_count)),                                     \
                      callback, argument);                                                         \
  }

BANYAN_DEFINE_FENCE(PMIx_Fence, kFence)
BANYAN_DEFINE_FENCE(PMIx_Connect, kConnect)
BANYAN_DEFINE_FENCE(PMIx_Disconnect, kDisconnect)

pmix_status_t PMIx_Group_construct(const char* name, const pmix_proc_t* processes, size_t count,
                                   const pmix_info_t* info, size_t info_count,
                                   pmix_info_t** results, size_t* result_count) {
  BANYAN_FIND_SESSION_OR_FORWARD(PMIx_Group_construct, name, processes, count, info, info_count,
                                 results, result_count);
  if (name == nullptr) return PMIX_ERR_BAD_PARAM;
  return run_call(*session,
                  make_fence(*session, kConstruct, name, make_span(processes, count),
                             make_span(info, info_count)),
                  results, result_count);
}

pmix_status_t PMIx_Group_construct_nb(const char* name, const pmix_proc_t* processes, size_t count,
                                      const pmix_info_t* info, size_t info_count,
                                      pmix_info_cbfunc_t callback, void* argument) {
  BANYAN_FIND_SESSION_OR_FORWARD(PMIx_Group_construct_nb, name, processes, count, info, info_count,
                                 callback, argument);
  if (name == nullptr) return PMIX_ERR_BAD_PARAM;
  return start_call(*session,
                    make_fence(*session, kConstruct, name, make_span(processes, count),
                               make_span(info, info_count)),
                    callback, argument);
}

pmix_status_t PMIx_Group_destruct(const char* name, const pmix_info_t* info, size_t info_count) {
  BANYAN_FIND_SESSION_OR_FORWARD(PMIx_Group_destruct, name, info, info_count);
  return run_call(*session, make_fence(*session, kDestruct, name, {}, make_span(info, info_count)));
}

pmix_status_t PMIx_Group_destruct_nb(const char* name, const pmix_info_t* info, size_t info_count,
                                     pmix_op_cbfunc_t callback, void* argument) {
  BANYAN_FIND_SESSION_OR_FORWARD(PMIx_Group_destruct_nb, name, info, info_count, callback,
                                 argument);
  return start_call(*session,
                    make_fence(*session, kDestruct, name, {}, make_span(info, info_count)),
                    callback, argument);
}

pmix_status_t PMIx_Group_invite(const char* name, const pmix_proc_t* processes, size_t count,
                                const pmix_info_t* info, size_t info_count, pmix_info_t** results,
                                size_t* result_count) {
  BANYAN_FIND_SESSION_OR_FORWARD(PMIx_Group_invite, name, processes, count, info, info_count,
                                 results, result_count);
  if (name == nullptr) return PMIX_ERR_BAD_PARAM;
  return run_call(*session, make_invitation(*session, name, make_span(processes, count)), results,
                  result_count);
}

pmix_status_t PMIx_Group_invite_nb(const char* name, const pmix_proc_t* processes, size_t count,
                                   const pmix_info_t* info, size_t info_count,
                                   pmix_info_cbfunc_t callback, void* argument) {
  BANYAN_FIND_SESSION_OR_FORWARD(PMIx_Group_invite_nb, name, processes, count, info, info_count,
                                 callback, argument);
  if (name == nullptr) return PMIX_ERR_BAD_PARAM;
  return start_call(*session, make_invitation(*session, name, make_span(processes, count)),
                    callback, argument);
}

pmix_status_t PMIx_Group_join(const char* name, const pmix_proc_t* leader, pmix_group_opt_t option,
                              const pmix_info_t* info, size_t info_count, pmix_info_t** results,
                              size_t* result_count) {
  BANYAN_FIND_SESSION_OR_FORWARD(PMIx_Group_join, name, leader, option, info, info_count, results,
                                 result_count);
  if (name == nullptr) return PMIX_ERR_BAD_PARAM;
  return run_call(*session, make_answer(*session, name, leader, option), results, result_count);
}

pmix_status_t PMIx_Group_join_nb(const char* name, const pmix_proc_t* leader,
                                 pmix_group_opt_t option, const pmix_info_t* info,
                                 size_t info_count, pmix_info_cbfunc_t callback, void* argument) {
  BANYAN_FIND_SESSION_OR_FORWARD(PMIx_Group_join_nb, name, leader, option, info, info_count,
                                 callback, argument);
  if (name == nullptr) return PMIX_ERR_BAD_PARAM;
  return start_call(*session, make_answer(*session, name, leader, option), callback, argument);
}

pmix_status_t PMIx_Group_leave(const char* name, const pmix_info_t* info, size_t info_count) {
  BANYAN_FIND_SESSION_OR_FORWARD(PMIx_Group_leave, name, info, info_count);
  return name == nullptr ? PMIX_ERR_BAD_PARAM : run_call(*session, make_departure(*session, name));
}

pmix_status_t PMIx_Group_leave_nb(const char* name, const pmix_info_t* info, size_t info_count,
                                  pmix_op_cbfunc_t callback, void* argument) {
  BANYAN_FIND_SESSION_OR_FORWARD(PMIx_Group_leave_nb, name, info, info_count, callback, argument);
  if (name == nullptr) return PMIX_ERR_BAD_PARAM;
  return start_call(*session, make_departure(*session, name), callback, argument);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
