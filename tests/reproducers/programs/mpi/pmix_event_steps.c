// A PMIx client that runs its arguments as steps, between PMIx_Init and PMIx_Finalize:
//   register:CODE,...[:RANK]  a handler; without codes a default one; RANK is the affected process
//   try_register:CODE,...     a handler that counts nothing; an error is ignored
//   deregister                the latest handler
//   notify:CODE[:DIRECTIVE]   DIRECTIVE is "local", "uncached", "group" or the only target rank
//   await:COUNT               waits up to 20 s until the handlers have run that often
//   await_code:CODE           waits until a handler has counted an event with that code
//   construct_group           of all ranks, with the name "group"
//   count                     prints how often they have run, and for how many sources
//   create_file:PATH, await_file:PATH, fence
// A CODE is a small number, "death" or "node_down".
#include <fcntl.h>
#include <pmix.h>
#include <stdatomic.h>

#include "mpi_step_parser.h"

// Release 3.2 lacks it.
#pragma weak PMIx_Group_construct

static pmix_proc_t self;
static atomic_int event_count, source_count, received_codes[1024];

static void count_event(size_t handler_id, pmix_status_t code, const pmix_proc_t* source,
                        pmix_info_t* info, size_t info_count, pmix_info_t* results,
                        size_t result_count, pmix_event_notification_cbfunc_fn_t callback,
                        void* argument) {
  static int counts_by_source[1024];
  if (counts_by_source[source->rank % 1024]++ == 0) ++source_count;
  received_codes[event_count++ % 1024] = code;
  callback(PMIX_EVENT_ACTION_COMPLETE, NULL, 0, NULL, NULL, argument);
}

static void ignore_event(size_t handler_id, pmix_status_t code, const pmix_proc_t* source,
                         pmix_info_t* info, size_t info_count, pmix_info_t* results,
                         size_t result_count, pmix_event_notification_cbfunc_fn_t callback,
                         void* argument) {
  callback(PMIX_SUCCESS, NULL, 0, NULL, NULL, argument);
}

static bool has_received(pmix_status_t code) {
  for (int index = 0; index < 1024; ++index) {
    if (received_codes[index] == code) return true;
  }
  return false;
}

static pmix_status_t parse_code(const char* text) {
  if (strcmp(text, "node_down") == 0) return PMIX_EVENT_NODE_DOWN;
  return strcmp(text, "death") == 0 ? PMIX_ERR_PROC_TERM_WO_SYNC
                                    : PMIX_EXTERNAL_ERR_BASE - atoi(text);
}

static pmix_value_t parse_process(const char* text) {
  pmix_proc_t* process = malloc(sizeof self);
  *process = self;
  process->rank = atoi(text);
  if (strcmp(text, "group") == 0) *process = (pmix_proc_t){"group", PMIX_RANK_WILDCARD};
  return (pmix_value_t){PMIX_PROC, {.proc = process}};
}

static int register_handler(char* code_list, const char* rank, pmix_notification_fn_t handler) {
  static pmix_status_t codes[16];
  size_t code_count = 0;
  while (code_list) codes[code_count++] = parse_code(strsep(&code_list, ","));
  pmix_info_t affected = {.key = PMIX_EVENT_AFFECTED_PROC, .value = parse_process(rank ?: "0")};
  return PMIx_Register_event_handler(code_count ? codes : NULL, code_count, rank ? &affected : NULL,
                                     rank != NULL, handler, NULL, NULL);
}

static void notify_event(const char* code, const char* directive) {
  pmix_data_range_t range = PMIX_RANGE_NAMESPACE;
  pmix_info_t* info = NULL;
  if (strcmp(directive, "local") == 0) {
    range = PMIX_RANGE_LOCAL;
  } else if (strcmp(directive, "uncached") == 0) {
    info = malloc(sizeof *info);
    *info = (pmix_info_t){.key = PMIX_EVENT_DO_NOT_CACHE, .value = {PMIX_BOOL, {.flag = true}}};
  } else if (*directive) {
    range = PMIX_RANGE_CUSTOM;
    info = malloc(sizeof *info);
    *info = (pmix_info_t){.key = PMIX_EVENT_CUSTOM_RANGE, .value = parse_process(directive)};
  }
  if (PMIx_Notify_event(parse_code(code), &self, range, info, info != NULL, NULL, NULL)) exit(99);
}

static void construct_group(void) {
  pmix_proc_t members = self;
  members.rank = PMIX_RANK_WILDCARD;
  pmix_info_t directive = {.key = PMIX_GROUP_ASSIGN_CONTEXT_ID,
                           .value = {PMIX_BOOL, {.flag = true}}};
  pmix_info_t* results = NULL;
  size_t result_count = 0;
  if (PMIx_Group_construct("group", &members, 1, &directive, 1, &results, &result_count)) exit(99);
}

int main(int argument_count, char** arguments) {
  setvbuf(stdout, NULL, _IOLBF, 0);
  if (PMIx_Init(&self, NULL, 0) != PMIX_SUCCESS) return 99;
  int handler_id = 0;
  for (int index = 1; index < argument_count && handler_id >= 0; ++index) {
    struct step step = parse_step(arguments[index], self.rank);
    if (has_name(step, "register"))
      handler_id = register_handler(step.first, step.second, count_event);
    if (has_name(step, "try_register")) register_handler(step.first, NULL, ignore_event);
    if (has_name(step, "construct_group")) construct_group();
    while (has_name(step, "await_code") && !has_received(parse_code(step.first))) usleep(1000);
    if (has_name(step, "deregister")) PMIx_Deregister_event_handler(handler_id, NULL, NULL);
    if (has_name(step, "notify")) notify_event(step.first, step.second ?: "");
    if (has_name(step, "fence")) PMIx_Fence(NULL, 0, NULL, 0);
    if (has_name(step, "create_file")) close(creat(step.first, 0600));
    while (has_name(step, "await_file") && access(step.first, F_OK) != 0) usleep(1000);
    if (has_name(step, "await")) {
      for (int count = 0; count < 2000 && event_count < atoi(step.first); ++count) usleep(10000);
    }
    if (has_name(step, "count")) {
      printf("rank %u events=%d sources=%d\n", self.rank, event_count, source_count);
    }
  }
  return handler_id >= 0 && PMIx_Finalize(NULL, 0) == PMIX_SUCCESS ? 0 : 99;
}
