// A PMIx client of 4 ranks whose argument selects a scenario with fences. A rank that has passed
// all checks prints "passed". The ranks order their steps with files in the working directory.
#include <err.h>
#include <fcntl.h>
#include <pmix.h>
#include <stdatomic.h>
#include <unistd.h>

#define EXPECT(status, call) expect_status(status, call, __LINE__)

// Release 3.2 lacks these.
#pragma weak PMIx_Group_construct
#pragma weak PMIx_Group_construct_nb
#pragma weak PMIx_Group_destruct

static pmix_proc_t self;
static pmix_proc_t all_ranks;
static pmix_proc_t ranks[4];

static void expect_status(pmix_status_t expected, pmix_status_t status, int line) {
  if (status == expected) return;
  errx(99, "rank %u, line %d: status %d instead of %d", self.rank, line, status, expected);
}

static void create_file(const char* path) { close(creat(path, 0600)); }

static void wait_for_file(const char* path) {
  while (access(path, F_OK) != 0) usleep(1000);
}

static pmix_status_t run_fence(void) { return PMIx_Fence(NULL, 0, NULL, 0); }

static void put_number(pmix_scope_t scope, const char* key, int number) {
  pmix_value_t value = {PMIX_INT, {.integer = number}};
  EXPECT(PMIX_SUCCESS, PMIx_Put(scope, key, &value));
  EXPECT(PMIX_SUCCESS, PMIx_Commit());
}

// Returns the value, or a negative status. `directive` may be NULL.
static int get_number(pmix_rank_t rank, const char* key, const pmix_info_t* directive) {
  pmix_proc_t owner = self;
  owner.rank = rank;
  pmix_value_t* value = NULL;
  const pmix_status_t status = PMIx_Get(&owner, key, directive, directive != NULL, &value);
  return status == PMIX_SUCCESS ? value->data.integer : status;
}

// Rank 1 exits once all ranks are here.
static void lose_rank(void) {
  const char* paths[] = {"0", "1", "2", "3"};
  create_file(paths[self.rank]);
  if (self.rank != 1) return;
  for (int rank = 0; rank < 4; ++rank) wait_for_file(paths[rank]);
  _exit(3);
}

static void survive_death(void) {
  lose_rank();
  for (int round = 0; round < 2; ++round) {
    EXPECT(PMIX_ERR_PROC_TERM_WO_SYNC, PMIx_Fence(ranks, 4, NULL, 0));
    EXPECT(PMIX_ERR_PROC_TERM_WO_SYNC, run_fence());
  }
  EXPECT(PMIX_ERR_PROC_TERM_WO_SYNC, PMIx_Connect(&all_ranks, 1, NULL, 0));
  const pmix_proc_t survivors[] = {ranks[0], ranks[2], ranks[3]};
  EXPECT(PMIX_SUCCESS, PMIx_Fence(survivors, 3, NULL, 0));
}

static void survive_death_after_fence(void) {
  EXPECT(PMIX_SUCCESS, run_fence());
  survive_death();
}

static pmix_status_t construct_group(void) {
  pmix_info_t* results = NULL;
  size_t result_count = 0;
  const pmix_info_t context = {.key = PMIX_GROUP_ASSIGN_CONTEXT_ID,
                               .value = {PMIX_BOOL, {.flag = true}}};
  return PMIx_Group_construct("group", &all_ranks, 1, &context, 1, &results, &result_count);
}

// The wrapper of rank 1 creates the file.
static void call_after_crash(const char* call_name) {
  EXPECT(PMIX_SUCCESS, run_fence());
  lose_rank();
  wait_for_file("crashed");
  usleep(200000);
  if (strcmp(call_name, "fence") == 0) EXPECT(PMIX_SUCCESS, run_fence());
  if (strcmp(call_name, "connect") == 0) EXPECT(PMIX_SUCCESS, PMIx_Connect(&all_ranks, 1, NULL, 0));
  if (strcmp(call_name, "group") == 0) EXPECT(PMIX_SUCCESS, construct_group());
}

static void fence_after_exit(void) {
  EXPECT(PMIX_SUCCESS, run_fence());
  if (self.rank % 2 == 0) EXPECT(PMIX_SUCCESS, run_fence());
}

static atomic_int completed_count;

static void count_completion(pmix_status_t status, void* argument) {
  (void)argument;
  EXPECT(PMIX_SUCCESS, status);
  EXPECT(0, access("entering", F_OK));
  ++completed_count;
}

static void start_two_fences(void) {
  if (self.rank % 2 == 1) {
    wait_for_file("started");
    usleep(300000);
    create_file("entering");
  }
  for (int index = 0; index < 2; ++index) {
    EXPECT(PMIX_SUCCESS, PMIx_Fence_nb(NULL, 0, NULL, 0, count_completion, NULL));
  }
  create_file("started");
  while (completed_count < 2) usleep(1000);
}

static void fence_after_timeout(void) {
  const pmix_info_t timeout = {.key = PMIX_TIMEOUT, .value = {PMIX_INT, {.integer = 1}}};
  if (self.rank == 0) {
    EXPECT(PMIX_ERR_TIMEOUT, PMIx_Fence(NULL, 0, &timeout, 1));
    create_file("timed-out");
  } else {
    wait_for_file("timed-out");
    EXPECT(PMIX_SUCCESS, run_fence());
    usleep(300000);
    create_file("entering");
  }
  count_completion(run_fence(), NULL);
}

// The request of rank 0 has over 64 KiB.
static void fence_with_long_list(void) {
  static pmix_proc_t processes[4000];
  for (size_t index = 0; index < 4000; ++index) processes[index] = ranks[index % 4];
  EXPECT(PMIX_SUCCESS, PMIx_Fence(processes, self.rank == 0 ? 4000 : 4, NULL, 0));
  EXPECT(PMIX_ERR_BAD_PARAM, PMIx_Fence(&ranks[self.rank ^ 1], 1, NULL, 0));
}

static void fence_by_group_name(void) {
  EXPECT(PMIX_SUCCESS, construct_group());
  const pmix_proc_t group = {"group", PMIX_RANK_WILDCARD};
  EXPECT(PMIX_SUCCESS, PMIx_Fence(&group, 1, NULL, 0));
}

// The event is the last step of PMIx_Group_invite. Fences fail until it has reached the node.
static void fence_by_invited_group_name(void) {
  pmix_data_array_t members = {PMIX_PROC, 4, ranks};
  const pmix_info_t info[] = {
      {.key = PMIX_EVENT_CUSTOM_RANGE, .value = {PMIX_DATA_ARRAY, {.darray = &members}}},
      {.key = PMIX_GROUP_ID, .value = {PMIX_STRING, {.string = "group"}}}};
  if (self.rank == 0) {
    EXPECT(PMIX_SUCCESS, PMIx_Notify_event(PMIX_GROUP_CONSTRUCT_COMPLETE, &self, PMIX_RANGE_CUSTOM,
                                           info, 2, NULL, NULL));
  }
  const pmix_proc_t group = {"group", PMIX_RANK_WILDCARD};
  pmix_status_t status = PMIX_ERR_BAD_PARAM;
  for (int attempt = 0; attempt < 1000 && status == PMIX_ERR_BAD_PARAM; ++attempt) {
    usleep(10000);
    status = PMIx_Fence(&group, 1, NULL, 0);
  }
  EXPECT(PMIX_SUCCESS, status);
  EXPECT(PMIX_SUCCESS, PMIx_Group_destruct("group", NULL, 0));
}

static void store_context_id(pmix_status_t status, pmix_info_t* results, size_t result_count,
                             void* context_id, pmix_release_cbfunc_t release, void* argument) {
  EXPECT(PMIX_SUCCESS, status);
  for (size_t index = 0; index < result_count; ++index) {
    if (strcmp(results[index].key, PMIX_GROUP_CONTEXT_ID) != 0) continue;
    *(size_t*)context_id = results[index].value.data.size;
  }
  release(argument);
  ++completed_count;
}

// Odd and even ranks start two constructions in opposite orders. Each has a value in each group.
static void construct_groups_concurrently(void) {
  const char* names[] = {"first", "second"};
  size_t context_ids[2] = {0};
  for (int step = 0; step < 2; ++step) {
    const int group = (step + (int)self.rank) % 2;
    pmix_info_t value = {.key = "value",
                         .value = {PMIX_INT, {.integer = (10 * group) + (int)self.rank}}};
    pmix_data_array_t values = {PMIX_INFO, 1, &value};
    const pmix_info_t directives[] = {
        {.key = PMIX_GROUP_ASSIGN_CONTEXT_ID, .value = {PMIX_BOOL, {.flag = true}}},
        {.key = PMIX_GROUP_INFO, .value = {PMIX_DATA_ARRAY, {.darray = &values}}}};
    EXPECT(PMIX_SUCCESS, PMIx_Group_construct_nb(names[group], ranks, 4, directives, 2,
                                                 store_context_id, &context_ids[group]));
  }
  while (completed_count < 2) usleep(1000);
  for (int group = 0; group < 2; ++group) {
    const pmix_info_t qualifier = {.key = PMIX_GROUP_CONTEXT_ID,
                                   .flags = PMIX_INFO_QUALIFIER,
                                   .value = {PMIX_SIZE, {.size = context_ids[group]}}};
    for (int rank = 0; rank < 4; ++rank) {
      EXPECT((10 * group) + rank, get_number(rank, "value", &qualifier));
    }
    EXPECT(PMIX_SUCCESS, PMIx_Group_destruct(names[group], NULL, 0));
  }
}

// Rank 0 starts a connect before a fence, and the others after it.
static void fence_beside_connect(void) {
  if (self.rank == 0) {
    EXPECT(PMIX_SUCCESS, PMIx_Connect_nb(&all_ranks, 1, NULL, 0, count_completion, NULL));
  }
  EXPECT(PMIX_SUCCESS, run_fence());
  if (self.rank == 0) {
    create_file("entering");
    while (completed_count == 0) usleep(1000);
  } else {
    wait_for_file("entering");
    EXPECT(PMIX_SUCCESS, PMIx_Connect(&all_ranks, 1, NULL, 0));
  }
}

// The others' construction is pending when rank 1 dies.
static void construct_group_during_death(void) {
  EXPECT(PMIX_SUCCESS, run_fence());
  if (self.rank == 1) {
    usleep(300000);
    _exit(3);
  }
  EXPECT(PMIX_ERR_PROC_TERM_WO_SYNC, construct_group());
}

static void read_dead_owner(void) {
  const pmix_info_t refresh = {.key = PMIX_GET_REFRESH_CACHE, .value = {PMIX_BOOL, {.flag = true}}};
  put_number(PMIX_GLOBAL, "number", 1);
  EXPECT(PMIX_SUCCESS, run_fence());
  EXPECT(1, get_number(1, "number", NULL));
  EXPECT(PMIX_SUCCESS, run_fence());
  put_number(PMIX_GLOBAL, "number", 2);
  put_number(PMIX_LOCAL, "local", 3);
  survive_death_after_fence();
  if (self.rank == 0) EXPECT(3, get_number(1, "local", NULL));
  EXPECT(2, get_number(1, "number", &refresh));
}

// A refresh must not replace a value with the older one of the last fence.
static void read_last_commit_of_dead_owner(void) {
  const pmix_info_t refresh = {.key = PMIX_GET_REFRESH_CACHE, .value = {PMIX_BOOL, {.flag = true}}};
  put_number(PMIX_GLOBAL, "number", 1);
  EXPECT(PMIX_SUCCESS, run_fence());
  put_number(PMIX_GLOBAL, "number", 2);
  while (self.rank != 1 && get_number(1, "number", &refresh) != 2) usleep(1000);
  survive_death();
  EXPECT(2, get_number(1, "number", &refresh));
}

static void read_without_owner(void) {
  const char* keys[] = {"key0", "key1", "key2", "key3"};
  put_number(PMIX_GLOBAL, keys[self.rank], (int)self.rank);
  EXPECT(PMIX_SUCCESS, run_fence());
  for (int rank = 0; rank < 4; ++rank) EXPECT(rank, get_number(PMIX_RANK_UNDEF, keys[rank], NULL));
  const pmix_info_t immediate = {.key = PMIX_IMMEDIATE, .value = {PMIX_BOOL, {.flag = true}}};
  EXPECT(PMIX_ERR_NOT_FOUND, get_number(self.rank ^ 1, keys[self.rank ^ 2], &immediate));
  EXPECT(PMIX_SUCCESS, run_fence());
}

static void read_absent_key_without_owner(void) {
  read_without_owner();
  EXPECT(PMIX_ERR_NOT_FOUND, get_number(PMIX_RANK_UNDEF, "absent", NULL));
  EXPECT(PMIX_SUCCESS, run_fence());
}

static pmix_info_t make_timeout(int timeout_s) {
  return (pmix_info_t){.key = PMIX_TIMEOUT, .value = {PMIX_INT, {.integer = timeout_s}}};
}

// The other ranks wait for keys that rank 1 commits after other keys, or after the default timeout.
static void read_late_keys(void) {
  const pmix_info_t long_timeout = make_timeout(60);
  const pmix_info_t infinite_timeout = make_timeout(0);
  if (self.rank == 1) {
    usleep(2500000);
    put_number(PMIX_GLOBAL, "first", 1);
    usleep(300000);
    put_number(PMIX_GLOBAL, "other", 2);
    usleep(300000);
    put_number(PMIX_GLOBAL, "second", 3);
    usleep(2500000);
    put_number(PMIX_GLOBAL, "third", 4);
  } else {
    EXPECT(1, get_number(1, "first", NULL));
    EXPECT(3, get_number(1, "second", &long_timeout));
    EXPECT(4, get_number(1, "third", &infinite_timeout));
  }
  EXPECT(PMIX_SUCCESS, run_fence());
}

// Release 3.2, which has no groups, reports any failure of a get as PMIX_ERR_NOT_FOUND.
static void exceed_timeout_without_owner(void) {
  const pmix_status_t status = PMIx_Group_construct ? PMIX_ERR_TIMEOUT : PMIX_ERR_NOT_FOUND;
  const pmix_info_t timeout = make_timeout(1);
  EXPECT(PMIX_SUCCESS, run_fence());
  EXPECT(status, get_number(PMIX_RANK_UNDEF, "absent", &timeout));
}

// Each round puts one of 20 keys, and a counter that alternates between 0 and 1. A client caches
// what it has read, so each rank reads in a round of its own.
static void read_incremental_commits(void) {
  char key[32];
  char counter_key[32];
  snprintf(counter_key, sizeof counter_key, "counter%u", self.rank);
  for (int round = 0; round < 100; ++round) {
    snprintf(key, sizeof key, "key%d", round % 20);
    put_number(PMIX_GLOBAL, key, round);
    put_number(PMIX_GLOBAL, counter_key, round % 2);
    EXPECT(PMIX_SUCCESS, run_fence());
    if (round == 20 + 25 * (int)self.rank) {
      snprintf(key, sizeof key, "counter%u", self.rank ^ 3);
      EXPECT(round % 2, get_number(PMIX_RANK_UNDEF, key, NULL));
      for (int put_round = round - 19; put_round <= round; ++put_round) {
        snprintf(key, sizeof key, "key%d", put_round % 20);
        EXPECT(put_round, get_number(self.rank ^ 2, key, NULL));
      }
      snprintf(key, sizeof key, "counter%u", self.rank ^ 2);
      EXPECT(round % 2, get_number(self.rank ^ 2, key, NULL));
    }
    EXPECT(PMIX_SUCCESS, run_fence());
  }
}

// A value of rank 2 has the bytes with which an entry of the key begins.
static void read_key_that_a_value_contains(void) {
  const pmix_info_t timeout = make_timeout(60);
  const char* key = "key";
  pmix_data_buffer_t buffer = {0};
  EXPECT(PMIX_SUCCESS, PMIx_Data_pack(NULL, &buffer, (void*)&key, 1, PMIX_STRING));
  pmix_value_t value = {PMIX_BYTE_OBJECT, {.bo = {buffer.base_ptr, buffer.bytes_used}}};
  if (self.rank == 2) EXPECT(PMIX_SUCCESS, PMIx_Put(PMIX_GLOBAL, "bytes", &value));
  EXPECT(PMIX_SUCCESS, PMIx_Commit());
  EXPECT(PMIX_SUCCESS, run_fence());
  if (self.rank == 2) {
    usleep(300000);
    put_number(PMIX_GLOBAL, key, 1);
  }
  EXPECT(1, get_number(2, key, &timeout));
  EXPECT(PMIX_SUCCESS, run_fence());
}

int main(int argc, char** argv) {
  if (argc < 2) errx(2, "usage: pmix_fences SCENARIO [CALL]");
  EXPECT(PMIX_SUCCESS, PMIx_Init(&self, NULL, 0));
  all_ranks = self;
  all_ranks.rank = PMIX_RANK_WILDCARD;
  for (pmix_rank_t rank = 0; rank < 4; ++rank) {
    ranks[rank] = self;
    ranks[rank].rank = rank;
  }
  const char* scenario = argv[1];
  if (strcmp(scenario, "death") == 0) survive_death();
  if (strcmp(scenario, "death-after-fence") == 0) survive_death_after_fence();
  if (strcmp(scenario, "crash") == 0) call_after_crash(argv[2]);
  if (strcmp(scenario, "exit") == 0) fence_after_exit();
  if (strcmp(scenario, "nonblocking") == 0) start_two_fences();
  if (strcmp(scenario, "timeout") == 0) fence_after_timeout();
  if (strcmp(scenario, "long-list") == 0) fence_with_long_list();
  if (strcmp(scenario, "group-name") == 0) fence_by_group_name();
  if (strcmp(scenario, "beside-connect") == 0) fence_beside_connect();
  if (strcmp(scenario, "invited-group") == 0) fence_by_invited_group_name();
  if (strcmp(scenario, "two-groups") == 0) construct_groups_concurrently();
  if (strcmp(scenario, "group-death") == 0) construct_group_during_death();
  if (strcmp(scenario, "dead-owner") == 0) read_dead_owner();
  if (strcmp(scenario, "last-commit") == 0) read_last_commit_of_dead_owner();
  if (strcmp(scenario, "no-owner") == 0) read_without_owner();
  if (strcmp(scenario, "no-owner-absent") == 0) read_absent_key_without_owner();
  if (strcmp(scenario, "no-owner-timeout") == 0) exceed_timeout_without_owner();
  if (strcmp(scenario, "incremental") == 0) read_incremental_commits();
  if (strcmp(scenario, "late-keys") == 0) read_late_keys();
  if (strcmp(scenario, "key-in-value") == 0) read_key_that_a_value_contains();
  puts("passed");
  fflush(stdout);
  EXPECT(PMIX_SUCCESS, PMIx_Finalize(NULL, 0));
  return 0;
}
