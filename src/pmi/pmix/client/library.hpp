// banyan's own PMIx client. It defines the functions of libpmix that talk to a server, and the
// program's libpmix, in which it is installed, defines all other symbols. Without a session every
// function passes its call on to that library, whose client then connects to banyan-pmix.
#pragma once

#include "pmi/pmix/client/installation.hpp"
#include "pmi/pmix/client/session.hpp"

// Calls the definition of `function` in the program's libpmix.
#define BANYAN_CALL_ORIGINAL(function, ...)                                                    \
  [] {                                                                                         \
    static auto* const original =                                                              \
        reinterpret_cast<decltype(&function)>(banyan::pmi::find_original_function(#function)); \
    return original;                                                                           \
  }()(__VA_ARGS__)

// Declares `session`, or returns the result of libpmix's `function` if there is none.
#define BANYAN_FIND_SESSION_OR_FORWARD(function, ...)                                \
  const std::shared_ptr<banyan::pmi::Session> session = banyan::pmi::find_session(); \
  if (!session) return BANYAN_CALL_ORIGINAL(function, __VA_ARGS__)

namespace banyan::pmi {

std::shared_ptr<Session> find_session();

// libpmix packs data and reads the topology only after an initialization. If there is a session,
// this gives it one without a server. Call it without the session's lock.
void initialize_utilities();

// For a non-blocking call whose `callback` may be null.
inline auto make_status_callback(pmix_op_cbfunc_t callback, void* argument) {
  return [callback, argument](pmix_status_t status) {
    if (callback != nullptr) callback(status, argument);
  };
}

// The callback of a non-blocking call gets `status` and no results.
inline pmix_status_t complete_without_results(Session& session, pmix_status_t status,
                                              pmix_info_cbfunc_t callback, void* argument) {
  if (callback == nullptr) return status;
  return session.start_operation<pmix_status_t>(
      [status](Lock&, const auto& complete) { complete(status); },
      [callback, argument](pmix_status_t result) {
        callback(result, nullptr, 0, argument, nullptr, nullptr);
      });
}

inline void clear_results(pmix_info_t** results, size_t* result_count) {
  if (results != nullptr) *results = nullptr;
  if (result_count != nullptr) *result_count = 0;
}

template <typename Element>
std::span<const Element> make_span(const Element* elements, size_t count) {
  return {elements, elements == nullptr ? 0 : count};
}

}  // namespace banyan::pmi
