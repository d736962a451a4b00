// PMIx calls across jobs. The first argument selects a scenario, and the second is the side, "a" or
// "b". The two sides find each other by their names. A rank that has passed all checks prints
// "passed".
#include <err.h>
#include <pmix.h>
#include <signal.h>
#include <stdatomic.h>
#include <unistd.h>

#define CHECK(condition) ((condition) ? (void)0 : errx(99, "line %d: %s", __LINE__, #condition))
#define CALL(call) CHECK((call) == PMIX_SUCCESS)

extern char** environ;  // NOLINT(readability-redundant-declaration): unistd.h needs _GNU_SOURCE

static pmix_proc_t self;
static pmix_proc_t both_jobs[2];  // the own one first, with wildcards
static uint32_t other_size;
static atomic_uint dead_ranks;  // of the other job, as a bit mask

static void print_line(const char* line) {
  puts(line);
  fflush(stdout);
}

static pmix_proc_t name_other_rank(pmix_rank_t rank) {
  pmix_proc_t process = both_jobs[1];
  process.rank = rank;
  return process;
}

static uint32_t get_number(pmix_proc_t owner, const char* key, bool is_immediate) {
  const pmix_info_t directive = {.key = PMIX_IMMEDIATE, .value = {PMIX_BOOL, {.flag = true}}};
  pmix_value_t* value = NULL;
  const pmix_status_t status = PMIx_Get(&owner, key, &directive, is_immediate ? 1 : 0, &value);
  return status == PMIX_SUCCESS ? value->data.uint32 : UINT32_MAX;
}

static void commit_number(const char* key, uint32_t number) {
  pmix_value_t value = {PMIX_UINT32, {.uint32 = number}};
  CALL(PMIx_Put(PMIX_GLOBAL, key, &value));
  CALL(PMIx_Commit());
}

static pmix_status_t publish_number(const char* key, uint32_t number, pmix_persistence_t lifetime) {
  pmix_info_t info[] = {{.value = {PMIX_UINT32, {.uint32 = number}}},
                        {.key = PMIX_PERSISTENCE, .value = {PMIX_PERSIST, {.persist = lifetime}}}};
  strncpy(info[0].key, key, PMIX_MAX_KEYLEN);
  return PMIx_Publish(info, 2);
}

// A `timeout_s` of 0 does not wait.
static pmix_status_t look_up_name(const char* key, int timeout_s, pmix_pdata_t* data) {
  const pmix_info_t info[] = {{.key = PMIX_WAIT, .value = {PMIX_INT, {.integer = 0}}},
                              {.key = PMIX_TIMEOUT, .value = {PMIX_INT, {.integer = timeout_s}}}};
  *data = (pmix_pdata_t){0};
  strncpy(data->key, key, PMIX_MAX_KEYLEN);
  return PMIx_Lookup(data, 1, info, timeout_s == 0 ? 0 : 2);
}

static void set_jobs(pmix_proc_t other_process) {
  both_jobs[0] = self;
  both_jobs[1] = other_process;
  both_jobs[0].rank = both_jobs[1].rank = PMIX_RANK_WILDCARD;
  other_size = get_number(both_jobs[1], PMIX_JOB_SIZE, false);
}

static void find_other_job(const char* side) {
  if (self.rank == 0) CALL(publish_number(side, 7, PMIX_PERSIST_SESSION));
  pmix_pdata_t data;
  CALL(look_up_name(*side == 'a' ? "b" : "a", 600, &data));
  CHECK(data.value.data.uint32 == 7 && data.proc.rank == 0);
  set_jobs(data.proc);
}

static void check_names(void) {
  pmix_pdata_t data;
  CHECK(look_up_name("key", 0, &data) == PMIX_ERR_NOT_FOUND);
  CHECK(look_up_name("key", 1, &data) == PMIX_ERR_TIMEOUT);
  CALL(publish_number("key", 1, PMIX_PERSIST_FIRST_READ));
  CHECK(publish_number("key", 2, PMIX_PERSIST_APP) == PMIX_ERR_DUPLICATE_KEY);
  CALL(look_up_name("key", 0, &data));
  CHECK(data.value.data.uint32 == 1 && strcmp(data.proc.nspace, self.nspace) == 0);
  CALL(publish_number("key", 3, PMIX_PERSIST_APP));
  char* keys[] = {"key", NULL};
  CALL(PMIx_Unpublish(keys, NULL, 0));
  CHECK(look_up_name("key", 0, &data) == PMIX_ERR_NOT_FOUND);
}

static void construct_group(void) {
  const pmix_info_t directive = {.key = PMIX_GROUP_ASSIGN_CONTEXT_ID,
                                 .value = {PMIX_BOOL, {.flag = true}}};
  pmix_info_t* results = NULL;
  size_t result_count = 0;
  CALL(PMIx_Group_construct("group", both_jobs, 2, &directive, 1, &results, &result_count));
  uint32_t context_id = 0;
  for (size_t index = 0; index < result_count; ++index) {
    if (strcmp(results[index].key, PMIX_GROUP_CONTEXT_ID) != 0) continue;
    context_id = (uint32_t)results[index].value.data.size;
  }
  CHECK(context_id != 0);
  commit_number("context", context_id);
  CALL(PMIx_Group_destruct("group", NULL, 0));
  CHECK(get_number(name_other_rank(0), "context", true) == context_id);
}

// Side a reads the last values only after the test has created `path`, when side b has ended.
static void exchange_values(const char* side, const char* path) {
  commit_number("early", 10 + self.rank);
  CALL(PMIx_Connect(both_jobs, 2, NULL, 0));
  for (pmix_rank_t rank = 0; rank < other_size; ++rank) {
    CHECK(get_number(name_other_rank(rank), "early", true) == 10 + rank);
    CHECK(get_number(name_other_rank(rank), "absent", true) == UINT32_MAX);
  }
  commit_number("unfenced", 20 + self.rank);
  const pmix_info_t no_timeout = {.key = PMIX_TIMEOUT, .value = {PMIX_INT, {.integer = 0}}};
  const pmix_proc_t last_rank = name_other_rank(other_size - 1);
  pmix_value_t* value = NULL;
  CALL(PMIx_Get(&last_rank, "unfenced", &no_timeout, 1, &value));
  CHECK(value->data.uint32 == 20 + last_rank.rank);
  construct_group();
  const pmix_proc_t first_ranks[] = {self, name_other_rank(0)};
  if (self.rank == 0) CALL(PMIx_Fence(first_ranks, 2, NULL, 0));
  const pmix_proc_t invalid_ranks[] = {self, name_other_rank(other_size)};
  CHECK(PMIx_Fence(invalid_ranks, 2, NULL, 0) == PMIX_ERR_BAD_PARAM);
  CALL(PMIx_Disconnect(both_jobs, 2, NULL, 0));
  commit_number("late", 30 + self.rank);
  CALL(PMIx_Fence(both_jobs, 2, NULL, 0));
  while (*side == 'a' && access(path, F_OK) != 0) usleep(10000);
  for (pmix_rank_t rank = 0; rank < other_size; ++rank) {
    CHECK(get_number(name_other_rank(rank), "late", false) == 30 + rank);
  }
}

static void record_death(size_t handler_id, pmix_status_t code, const pmix_proc_t* source,
                         pmix_info_t info[], size_t info_count, pmix_info_t* results,
                         size_t result_count, pmix_event_notification_cbfunc_fn_t complete,
                         void* argument) {
  (void)handler_id, (void)code, (void)source, (void)results, (void)result_count;
  for (size_t index = 0; index < info_count; ++index) {
    if (strcmp(info[index].key, PMIX_EVENT_AFFECTED_PROC) != 0) continue;
    const pmix_proc_t* process = info[index].value.data.proc;
    if (strcmp(process->nspace, both_jobs[1].nspace) == 0) dead_ranks |= 1U << process->rank;
  }
  complete(PMIX_EVENT_ACTION_COMPLETE, NULL, 0, NULL, NULL, argument);
}

// The test kills rank 1 of side b, or its node, during the second connection.
static void survive_death(const char* side) {
  pmix_status_t code = PMIX_ERR_PROC_TERM_WO_SYNC;
  CHECK(PMIx_Register_event_handler(&code, 1, NULL, 0, record_death, NULL, NULL) >= 0);
  CALL(PMIx_Connect(both_jobs, 2, NULL, 0));
  print_line("connected");
  while (*side == 'b' && self.rank == 1) pause();
  CHECK(PMIx_Connect(both_jobs, 2, NULL, 0) == PMIX_ERR_PROC_TERM_WO_SYNC);
  while (*side == 'a' && dead_ranks != 1U << 1) usleep(10000);
  pmix_proc_t survivors[] = {both_jobs[0], both_jobs[1]};
  survivors[*side == 'a'].rank = 0;
  CALL(PMIx_Connect(survivors, 2, NULL, 0));
  CALL(PMIx_Disconnect(survivors, 2, NULL, 0));
}

static void spawn_child(char* program) {
  pmix_value_t* parent = NULL;
  both_jobs[0] = self;
  both_jobs[0].rank = PMIX_RANK_WILDCARD;
  const pmix_status_t status = PMIx_Get(both_jobs, PMIX_PARENT_ID, NULL, 0, &parent);
  if (getenv("IS_CHILD") != NULL) {
    CHECK(status == PMIX_SUCCESS && parent->data.proc->rank == 0);
    set_jobs(*parent->data.proc);
  } else {
    CHECK(status == PMIX_ERR_NOT_FOUND);
    char* arguments[] = {program, "spawn", NULL};
    CHECK(setenv("IS_CHILD", "1", 1) == 0);  // NOLINT(concurrency-mt-unsafe): no thread reads it
    pmix_app_t child = {.cmd = program, .argv = arguments, .env = environ, .maxprocs = 100};
    pmix_proc_t name = {0};
    CHECK(PMIx_Spawn(NULL, 0, &child, 1, name.nspace) == PMIX_ERR_JOB_FAILED_TO_LAUNCH);
    child.maxprocs = 2;
    CALL(PMIx_Spawn(NULL, 0, &child, 1, name.nspace));
    set_jobs(name);
    CHECK(other_size == 2);
  }
  CALL(PMIx_Connect(both_jobs, 2, NULL, 0));
  CALL(PMIx_Disconnect(both_jobs, 2, NULL, 0));
}

int main(int count, char** arguments) {
  CALL(PMIx_Init(&self, NULL, 0));
  const char* scenario = arguments[1];
  if (count > 2) find_other_job(arguments[2]);
  if (strcmp(scenario, "names") == 0) {
    check_names();
  } else if (strcmp(scenario, "values") == 0) {
    exchange_values(arguments[2], arguments[3]);
  } else if (strcmp(scenario, "death") == 0) {
    survive_death(arguments[2]);
  } else if (strcmp(scenario, "spawn") == 0) {
    spawn_child(arguments[0]);
  } else if (*arguments[2] == 'a') {  // side b ends without a fence
    CHECK(PMIx_Connect(both_jobs, 2, NULL, 0) != PMIX_SUCCESS);
  }
  print_line("passed");
  return PMIx_Finalize(NULL, 0) == PMIX_SUCCESS ? 0 : 1;
}
