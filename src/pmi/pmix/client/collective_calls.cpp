// Fences, connections and groups.
#include "pmi/pmix/client/library.hpp"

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

// The group has the caller and the ranks that accept. It forms once all have answered or ended.
class Invitation : public std::enable_shared_from_this<Invitation> {
 public:
  Invitation(Session& session, std::string name, const IndexSet& ranks, Completion completion)
      : session_(session),
        name_(std::move(name)),
        members_(IndexSet::from_indexes({session.get_rank()})),
        pending_ranks_(ranks - members_),
        completion_(std::move(completion)) {}

  // A timeout_s of 0 is no limit.
  void send_invitations(uint32_t timeout_s) {
    const std::array codes{PMIX_GROUP_INVITE_ACCEPTED, PMIX_GROUP_INVITE_DECLINED};
    observer_id_ = session_.get_handlers().add_observer(
        codes, [self = shared_from_this()](const EventHandlers::Event* answer) {
          if (answer != nullptr) self->add_answer(*answer);
          self->form_group_if_answered();
        });
    notify_group(session_, PMIX_GROUP_INVITED, name_, pending_ranks_);
    if (timeout_s != 0) {
      session_.get_service().send_request(
          wire::pmi::StartTimerT{.timeout_s = timeout_s}, {},
          [handle = weak_from_this()](const ServiceClient::Response* response, const Bytes&) {
            const auto self = handle.lock();
            if (!self) return;
            self->complete_call({response == nullptr ? PMIX_ERR_UNREACH : PMIX_ERR_TIMEOUT});
          });
    }
    form_group_if_answered();
  }

 private:
  void add_answer(const EventHandlers::Event& answer) {
    // The answer of libpmix's client does not name the group.
    const EntryView* group = answer.info.find_entry(PMIX_GROUP_ID);
    const Rank rank = answer.header.source;
    if (!pending_ranks_.contains(rank) || (group != nullptr && group->bytes != name_ + '\0')) {
      return;
    }
    pending_ranks_.erase(rank);
    if (answer.header.code == PMIX_GROUP_INVITE_ACCEPTED) members_.insert(rank);
  }

  void form_group_if_answered() {
    if (!completion_ || !session_.get_handlers().get_ended_ranks().contains(pending_ranks_)) return;
    complete_call({notify_group(session_, PMIX_GROUP_CONSTRUCT_COMPLETE, name_, members_),
                   std::nullopt, name_ranks(session_, members_)});
  }

  void complete_call(Outcome outcome) {
    if (!completion_) return;
    session_.get_handlers().remove_handler(observer_id_);
    std::exchange(completion_, nullptr)(std::move(outcome));
  }

  Session& session_;
  std::string name_;
  IndexSet members_;
  IndexSet pending_ranks_;
  Completion completion_;  // null after its call
  size_t observer_id_ = 0;
};

Operation make_invitation(Session& session, const char* group_name, ProcessSpan processes,
                          InfoSpan directives) {
  return [=, &session](Lock&, const Completion& complete) {
    const auto ranks = session.get_service().convert_to_ranks(*session.get_program(), processes);
    if (!ranks || ranks->empty()) {
      complete({PMIX_ERR_BAD_PARAM});
      return;
    }
    std::make_shared<Invitation>(session, group_name, *ranks, complete)
        ->send_invitations(find_number(directives, PMIX_TIMEOUT).value_or(0));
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
  return run_call(
      *session,
      make_invitation(*session, name, make_span(processes, count), make_span(info, info_count)),
      results, result_count);
}

pmix_status_t PMIx_Group_invite_nb(const char* name, const pmix_proc_t* processes, size_t count,
                                   const pmix_info_t* info, size_t info_count,
                                   pmix_info_cbfunc_t callback, void* argument) {
  BANYAN_FIND_SESSION_OR_FORWARD(PMIx_Group_invite_nb, name, processes, count, info, info_count,
                                 callback, argument);
  if (name == nullptr) return PMIX_ERR_BAD_PARAM;
  return start_call(
      *session,
      make_invitation(*session, name, make_span(processes, count), make_span(info, info_count)),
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
