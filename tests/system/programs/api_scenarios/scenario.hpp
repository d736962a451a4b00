// A scenario is a function that every rank runs after banyan_init. test_api.py launches
// `api_scenarios NAME` on 2 nodes of 2 ranks; a rank that completes it prints "passed RANK".
#pragma once

#include <banyan.h>

#include <string>
#include <vector>

#define SCENARIO(name)                                               \
  void run_##name();                                                 \
  const bool name##_is_registered = add_scenario(#name, run_##name); \
  void run_##name()

#define CHECK(condition) ((condition) ? void() : fail_check(__FILE__, __LINE__, #condition))
#define CHECK_STATUS(call, expected) check_status(__FILE__, __LINE__, #call, call, expected)
#define CHECK_OK(call) CHECK_STATUS(call, BANYAN_OK)

using Ranks = std::vector<banyan_rank_t>;

// The deadline of the promises about deaths.
inline constexpr int kTimeoutMs = 10000;

inline banyan_job_info_t job;

bool add_scenario(const char* name, void (*run)());
[[noreturn]] void fail_check(const char* file, int line, const std::string& description);
void check_status(const char* file, int line, const char* call, banyan_status_t actual,
                  banyan_status_t expected);
// Ends a scenario without banyan_finalize.
[[noreturn]] void exit_passed();

// The address at which this process has mapped the file `name`.
void* find_mapping(const char* name);

// Frees `set`.
Ranks take_ranks(banyan_rank_set_t& set);
Ranks get_dead_ranks();
banyan_status_t fence_all();
banyan_status_t fence_ranks(const Ranks& ranks);

// The content of these messages is a function of the source and the tag.
banyan_status_t send_generated(banyan_rank_t destination, uint32_t tag, size_t size,
                               banyan_request_t* request = nullptr);
// Checks the content and frees it.
banyan_message_t receive_generated(banyan_rank_t source, size_t expected_size,
                                   int timeout_ms = BANYAN_NO_TIMEOUT);
