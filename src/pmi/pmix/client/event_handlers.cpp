#include "pmi/pmix/client/event_handlers.hpp"

#include "pmi/job_name.hpp"
#include "pmi/pmix/client/session.hpp"
#include "pmi/pmix/pmix_limits.hpp"

namespace banyan::pmi {
namespace {

// A name that is neither a job's nor a group's gives the job id 0.
GroupMembers list_remote_ranks(const Program& program, ProcessSpan processes) {
  GroupMembers members;
  for (const pmix_proc_t& name : processes) {
    const pmix_proc_t process = ServiceClient::translate_name(program, name);
    const auto group = program.cross_job_groups.find(process.nspace);
    if (process.rank == PMIX_RANK_WILDCARD && group != program.cross_job_groups.end()) {
      for (const auto& [job_name, ranks] : group->second) {
        members[parse_job_id(job_name).value_or(0)] |= ranks;
      }
      continue;
    }
    members[parse_job_id(process.nspace).value_or(0)] |=
        process.rank < PMIX_RANK_VALID ? IndexSet::from_indexes({process.rank})
                                       : IndexSet({0, PMIX_RANK_VALID});
  }
  return members;
}

}  // namespace

// The handlers of one event. It lives until the last one has called back, possibly much later.
struct EventHandlers::Chain {
  std::shared_ptr<Session> session;
  EventHandle event;
  std::deque<size_t> handler_ids;  // that have yet to run
  pmix_proc_t source{};
  std::optional<InfoArray> info;
  std::string handler_name;
  std::vector<pmix_info_t> handler_info;  // refers to `info`
  InfoArray results;
};

bool EventHandlers::Handler::accepts_event(const Event& event) const {
  const wire::pmi::RankEventT& header = event.header;
  const auto names_source = [&] {
    const auto ranks =
        affected_remote_ranks.find(parse_job_id(event.remote_source->nspace).value_or(0));
    return ranks != affected_remote_ranks.end() &&
           ranks->second.contains(event.remote_source->rank);
  };
  return (codes.empty() ? header.is_for_default_handlers
                        : std::ranges::count(codes, header.code) != 0) &&
         (!sources || sources->contains(header.source)) &&
         !(affected_ranks & IndexSet::from_wire(header.affected_ranks)).empty() &&
         (!event.remote_source || affected_remote_ranks.empty() || names_source());
}

EventHandlers::Handler* EventHandlers::find_handler(size_t handler_id) {
  const auto handler = std::ranges::find(handlers_, handler_id, &Handler::id);
  return handler == handlers_.end() ? nullptr : &*handler;
}

// As in libpmix, a handler precedes the earlier ones by default.
std::list<EventHandlers::Handler>::iterator EventHandlers::find_position(InfoSpan directives) {
  if (const char* name = find_string(directives, PMIX_EVENT_HDLR_BEFORE)) {
    return std::ranges::find(handlers_, name, &Handler::name);
  }
  if (const char* name = find_string(directives, PMIX_EVENT_HDLR_AFTER)) {
    const auto handler = std::ranges::find(handlers_, name, &Handler::name);
    return handler == handlers_.end() ? handler : std::next(handler);
  }
  const bool is_appended = has_flag(directives, PMIX_EVENT_HDLR_APPEND) ||
                           has_flag(directives, PMIX_EVENT_HDLR_LAST_IN_CATEGORY);
  return is_appended ? handlers_.end() : handlers_.begin();
}

void EventHandlers::add_handler(std::span<const pmix_status_t> codes, InfoSpan directives,
                                pmix_notification_fn_t function,
                                RegistrationCompletion completion) {
  ServiceClient& service = session_.get_service();
  const Program& program = *session_.get_program();
  Handler handler{.id = handler_count_++,
                  .codes = {codes.begin(), codes.end()},
                  .affected_ranks = service.find_affected_ranks(program, directives),
                  .function = function};
  if (handler.affected_ranks.contains(kForeignRank)) {
    handler.affected_remote_ranks = list_remote_ranks(program, find_affected_processes(directives));
  }
  if (codes.size() != 1) {
    handler.category = codes.empty() ? Category::kDefault : Category::kSeveralCodes;
  }
  if (has_flag(directives, PMIX_EVENT_HDLR_FIRST)) handler.category = Category::kFirst;
  if (has_flag(directives, PMIX_EVENT_HDLR_LAST)) handler.category = Category::kLast;
  if ((handler.category == Category::kFirst || handler.category == Category::kLast) &&
      std::ranges::count(handlers_, handler.category, &Handler::category) != 0) {
    completion(PMIX_ERR_EVENT_REGISTRATION, 0);
    return;
  }
  if (const char* name = find_string(directives, PMIX_EVENT_HDLR_NAME)) handler.name = name;
  if (const pmix_value_t* object = find_directive(directives, PMIX_EVENT_RETURN_OBJECT)) {
    handler.return_object = object->data.ptr;
  }
  const pmix_value_t* range = find_directive(directives, PMIX_RANGE);
  if (const ProcessSpan sources = find_processes(directives, PMIX_EVENT_CUSTOM_RANGE);
      !sources.empty()) {
    handler.sources = service.convert_to_ranks(program, sources).value_or(IndexSet());
  } else if (range != nullptr && range->data.range == PMIX_RANGE_PROC_LOCAL) {
    handler.sources = IndexSet::from_indexes({program.rank});
  }
  const Handler& added = *handlers_.insert(find_position(directives), std::move(handler));
  wire::pmi::AddEventHandlerT request;
  request.handler_id = added.id;
  request.codes = added.codes;
  request.affected_ranks = added.affected_ranks.to_wire();
  request.affected_remote_ranks = encode_members(added.affected_remote_ranks);
  if (added.sources) {
    request.excluded_sources = (IndexSet({0, kForeignRank + 1}) - *added.sources).to_wire();
  }
  service.add_event_handler(
      program, std::move(request),
      [this, id = added.id, completion = std::move(completion)](pmix_status_t status) {
        if (Handler* handler = find_handler(id)) handler->is_acknowledged = true;
        completion(status, id);
        for (const EventHandle& event : std::exchange(unhandled_events_, {})) {
          const Handler* handler = find_handler(id);
          if (handler == nullptr || handler->codes.empty() || !handler->accepts_event(*event) ||
              !dispatch_event(event, /*is_own_event=*/true)) {
            unhandled_events_.push_back(event);
          }
        }
      });
}

size_t EventHandlers::add_observer(std::span<const pmix_status_t> codes, Observer observer) {
  const size_t id = handler_count_;
  add_handler(codes, {}, nullptr, [](pmix_status_t, size_t) {});
  find_handler(id)->observer = std::move(observer);
  if (!std::exchange(is_watching_ranks_, true)) {
    session_.get_service().send_frame(make_frame(wire::pmi::WatchRanksT{}));
  }
  return id;
}

bool EventHandlers::remove_handler(size_t handler_id) {
  const Handler* handler = find_handler(handler_id);
  if (handler == nullptr) return false;
  session_.get_service().send_frame(make_frame(
      wire::pmi::RemoveEventHandlerT{.handler_id = handler_id, .codes = handler->codes}));
  handlers_.remove_if([handler_id](const Handler& other) { return other.id == handler_id; });
  return true;
}

pmix_status_t EventHandlers::notify_event(pmix_status_t code, pmix_data_range_t range,
                                          InfoSpan info, const Bytes& encoded_info) {
  if (range == PMIX_RANGE_RM) return PMIX_SUCCESS;
  ServiceClient& service = session_.get_service();
  auto header = service.make_event(*session_.get_program(), code, range, info);
  if (!header) return PMIX_ERR_BAD_PARAM;
  // The caller releases encoded_info without the lock. If the session's thread shared it, a
  // program's ThreadSanitizer would report a race, as it cannot see the reference count.
  const auto event = std::make_shared<const Event>(
      Event{*header, EntryList(Bytes::copy_from(encoded_info.get_span()))});
  if (range != PMIX_RANGE_PROC_LOCAL) service.send_event(std::move(*header), encoded_info);
  if (event->header.has_targets &&
      !IndexSet::from_wire(event->header.targets).contains(session_.get_rank())) {
    return PMIX_SUCCESS;
  }
  if (!dispatch_event(event, /*is_own_event=*/true) && range == PMIX_RANGE_PROC_LOCAL &&
      event->header.is_cached) {
    if (unhandled_events_.size() == kMaxCachedEventCount) unhandled_events_.pop_front();
    unhandled_events_.push_back(event);
  }
  return PMIX_SUCCESS;
}

void EventHandlers::handle_frame(const Frame& frame) {
  if (auto header = unpack_header<wire::pmi::RankEventT>(frame)) {
    const EntryList info(Bytes::copy_from(frame.payload.get_span()));
    dispatch_event(std::make_shared<const Event>(Event{std::move(*header), info}), false);
  } else if (const auto deaths = unpack_header<wire::pmi::RanksLostT>(frame)) {
    QueuedEvents entry{.job_name = deaths->job_name,
                       .dead_ranks = IndexSet::from_wire(deaths->ranks)};
    for (const Handler& handler : handlers_) {
      if (handler.is_acknowledged) entry.handler_ids.insert(handler.id);
    }
    queue_events(std::move(entry));
  } else if (const auto ended = unpack_header<wire::pmi::RanksEndedT>(frame)) {
    ended_ranks_ = IndexSet::from_wire(ended->ranks);
    std::vector<Observer> observers;
    for (const Handler& handler : handlers_) {
      if (handler.observer) observers.push_back(handler.observer);
    }
    for (const Observer& observer : observers) observer(nullptr);
  }
}

// The daemon sends an event that precedes a registration again, unless another handler has taken
// it. It never sends a program's own event to a handler that precedes it.
bool EventHandlers::dispatch_event(const EventHandle& event, bool is_own_event) {
  QueuedEvents entry{.event = event};
  std::vector<Observer> observers;
  bool has_named_code = false;
  for (const Handler& handler : handlers_) {
    if (!(handler.is_acknowledged || is_own_event) || !handler.accepts_event(*event)) {
      continue;
    }
    has_named_code |= !handler.codes.empty();
    if (handler.observer) observers.push_back(handler.observer);
    if (handler.function != nullptr) entry.handler_ids.insert(handler.id);
  }
  if (!entry.handler_ids.empty()) queue_events(std::move(entry));
  for (const Observer& observer : observers) observer(event.get());
  return has_named_code;
}

void EventHandlers::queue_events(QueuedEvents entry) {
  queued_events_.push_back(std::move(entry));
  session_.post_task([this] { start_next_chain(); });
}

void EventHandlers::start_next_chain() {
  auto chain = std::make_unique<Chain>();
  chain->session = session_.shared_from_this();
  Lock lock = session_.acquire_lock();
  QueuedEvents& entry = queued_events_.front();
  chain->event = entry.event;
  if (const auto rank = entry.dead_ranks.find_next(0)) {
    entry.dead_ranks.erase(*rank);
    chain->event = make_death_event(entry.job_name, *rank);
  }
  std::vector<const Handler*> handlers;
  for (const Handler& handler : handlers_) {
    if (entry.handler_ids.contains(handler.id) && handler.function != nullptr && chain->event &&
        handler.accepts_event(*chain->event)) {
      handlers.push_back(&handler);
    }
  }
  std::ranges::stable_sort(handlers, {}, &Handler::category);
  for (const Handler* handler : handlers) chain->handler_ids.push_back(handler->id);
  if (entry.dead_ranks.empty()) {
    queued_events_.pop_front();
  } else {
    session_.post_task([this] { start_next_chain(); });
  }
  lock.unlock();
  if (chain->handler_ids.empty()) return;
  const Event& event = *chain->event;
  chain->source = event.remote_source.value_or(session_.make_name(event.header.source));
  chain->info.emplace(event.info.get_entries());
  run_next_handler(std::move(chain));
}

EventHandlers::EventHandle EventHandlers::make_death_event(const std::string& job_name,
                                                           Rank rank) const {
  const bool is_remote = !job_name.empty();
  pmix_proc_t process = is_remote ? make_process_name(job_name, rank) : session_.make_name(rank);
  Event event{.info = EntryList(encode_info(make_death_info(process)).value_or(Bytes()))};
  event.header.code = kDeathEventCode;
  event.header.source = is_remote ? kForeignRank : rank;
  event.header.affected_ranks = IndexSet::from_indexes({event.header.source}).to_wire();
  if (is_remote) event.remote_source = process;
  return std::make_shared<const Event>(std::move(event));
}

void EventHandlers::run_next_handler(std::unique_ptr<Chain> chain) {
  Lock lock = chain->session->acquire_lock();
  const Handler* handler = nullptr;
  for (; handler == nullptr && !chain->handler_ids.empty(); chain->handler_ids.pop_front()) {
    handler = chain->session->get_handlers().find_handler(chain->handler_ids.front());
  }
  if (handler == nullptr) return;
  std::vector<pmix_info_t>& info = chain->handler_info;
  info.assign(chain->info->get_info().begin(), chain->info->get_info().end());
  chain->handler_name = handler->name;
  if (!handler->name.empty()) {
    info.push_back(
        make_info(PMIX_EVENT_HDLR_NAME, {PMIX_STRING, {.string = chain->handler_name.data()}}));
  }
  if (handler->return_object != nullptr) {
    info.push_back(
        make_info(PMIX_EVENT_RETURN_OBJECT, {PMIX_POINTER, {.ptr = handler->return_object}}));
  }
  const size_t id = handler->id;
  const pmix_notification_fn_t function = handler->function;
  lock.unlock();
  Chain* running = chain.release();
  const std::span results = running->results.get_info();
  function(id, running->event->header.code, &running->source, info.data(), info.size(),
           results.data(), results.size(), &complete_handler, running);
}

// The rest runs in a later task, because the handler may still use its arguments.
void EventHandlers::complete_handler(pmix_status_t status, pmix_info_t* results,
                                     size_t result_count, pmix_op_cbfunc_t release,
                                     void* release_argument, void* chain_argument) {
  auto* chain = static_cast<Chain*>(chain_argument);
  std::vector<pmix_info_t> new_results{
      make_info(chain->handler_name.empty() ? "UNKNOWN" : chain->handler_name,
                {PMIX_STATUS, {.status = status}})};
  new_results.insert(new_results.end(), results, results + result_count);
  const EntryList entries(encode_info(new_results).value_or(Bytes()));
  if (release != nullptr) release(PMIX_SUCCESS, release_argument);
  const std::shared_ptr<Session> session = chain->session;
  const Lock lock = session->acquire_lock();
  session->post_task([chain, status, entries] {
    std::unique_ptr<Chain> owner(chain);
    if (status == PMIX_EVENT_ACTION_COMPLETE) return;
    for (const EntryView& entry : entries.get_entries()) chain->results.add_entry(entry);
    run_next_handler(std::move(owner));
  });
}

}  // namespace banyan::pmi
