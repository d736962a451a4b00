// A PMIx client whose argument selects a service. It prints what it observes.
#include <err.h>
#include <pmix.h>
#include <stdatomic.h>
#include <unistd.h>

#define CHECK(condition) ((condition) ? (void)0 : errx(1, "line %d: %s", __LINE__, #condition))

static pmix_proc_t self;
static uint32_t size;
static const pmix_info_t collect = {.key = PMIX_COLLECT_DATA, .value = {PMIX_BOOL, {.flag = true}}};

static pmix_proc_t name_process(pmix_rank_t rank) {
  pmix_proc_t process = self;
  process.rank = rank;
  return process;
}

static void run_fence(void) { CHECK(PMIx_Fence(NULL, 0, &collect, 1) == PMIX_SUCCESS); }

static void put_value(const char* key, pmix_value_t value) {
  CHECK(PMIx_Put(PMIX_GLOBAL, key, &value) == PMIX_SUCCESS);
  CHECK(PMIx_Commit() == PMIX_SUCCESS);
}

static void put_number(const char* key, uint32_t number) {
  put_value(key, (pmix_value_t){PMIX_UINT32, {.uint32 = number}});
}

// Prints KEY=VALUE, or the error. `directive` may be NULL.
static void print_value(pmix_rank_t rank, const char* key, const pmix_info_t* directive) {
  const pmix_proc_t owner = name_process(rank);
  pmix_value_t* value = NULL;
  const pmix_status_t status = PMIx_Get(&owner, key, directive, directive != NULL, &value);
  if (status != PMIX_SUCCESS) {
    printf("%s=%s\n", key, PMIx_Error_string(status));
  } else if (value->type == PMIX_STRING) {
    printf("%s=%s\n", key, value->data.string == NULL ? "" : value->data.string);
  } else if (value->type == PMIX_DATA_ARRAY) {
    printf("%s=%zu elements\n", key, value->data.darray->size);
  } else if (value->type == PMIX_BYTE_OBJECT) {
    printf("%s=%zu times %c\n", key, value->data.bo.size, value->data.bo.bytes[0]);
  } else {
    printf("%s=%u\n", key, value->type == PMIX_UINT16 ? value->data.uint16 : value->data.uint32);
  }
}

// Rank 0 reads the last rank, which commits twice and exits, without a fence.
static void read_without_fence(void) {
  if (self.rank == size - 1) {
    usleep(300000);
    put_number("first", 1);
    usleep(300000);
    put_number("t", 2);  // also the end of the first key
  } else if (self.rank == 0) {
    print_value(size - 1, "first", NULL);
    print_value(size - 1, "t", NULL);
    print_value(size - 1, "absent", NULL);
  }
}

static void read_after_exit(void) {
  if (self.rank == size - 1) {
    put_number("first", 1);
    put_number("second", 2);
  } else if (self.rank == 0) {
    sleep(1);
    print_value(size - 1, "second", NULL);
  }
}

// The library stores a remote rank's data through its first client, which has exited here.
static void read_as_last_client(void) {
  put_number("number", self.rank);
  CHECK(PMIx_Fence(NULL, 0, NULL, 0) == PMIX_SUCCESS);
  if (self.rank != size - 1) return;
  usleep(500000);
  print_value(1, "number", NULL);
}

static void read_with_directives(void) {
  const pmix_info_t immediate = {.key = PMIX_IMMEDIATE, .value = {PMIX_BOOL, {.flag = true}}};
  const pmix_info_t refresh = {.key = PMIX_GET_REFRESH_CACHE, .value = {PMIX_BOOL, {.flag = true}}};
  const pmix_info_t timeout = {.key = PMIX_TIMEOUT, .value = {PMIX_INT, {.integer = 1}}};
  put_number("number", 1);
  run_fence();
  if (self.rank == 0) print_value(size - 1, "number", &immediate);
  CHECK(PMIx_Fence(NULL, 0, NULL, 0) == PMIX_SUCCESS);
  put_number("number", 2);
  put_number("late", 3);
  if (self.rank == 0) {
    print_value(size - 1, "absent", &timeout);
    print_value(size - 1, "number", &refresh);
    print_value(size - 1, "late", NULL);
  }
  run_fence();
}

// Rank 0 reads a value of each other rank before and after its replacement.
static void refresh_replaced_values(void) {
  const pmix_info_t refresh = {.key = PMIX_GET_REFRESH_CACHE, .value = {PMIX_BOOL, {.flag = true}}};
  for (uint32_t round = 1; round <= 2; ++round) {
    put_number("number", (10 * round) + self.rank);
    run_fence();
    for (pmix_rank_t owner = 1; self.rank == 0 && owner < size; ++owner) {
      print_value(owner, "number", &refresh);
    }
    run_fence();
  }
}

// Replaces a value of `value_size` bytes, which rank 0 reads each time.
static void replace_large_value(size_t value_size) {
  char* bytes = malloc(value_size);
  for (int letter = 'a'; letter <= 'b'; ++letter) {
    memset(bytes, letter, value_size);
    put_value("large", (pmix_value_t){PMIX_BYTE_OBJECT, {.bo = {bytes, value_size}}});
    run_fence();
    if (self.rank == (pmix_rank_t)(letter - 'a')) print_value(size - 1, "large", NULL);
    run_fence();
  }
  free(bytes);
}

static atomic_uint verified_count;

static void verify_bytes(pmix_status_t status, pmix_value_t* value, void* argument) {
  CHECK(status == PMIX_SUCCESS && value->data.bo.size == 8 << 20);
  for (size_t index = 0; index < value->data.bo.size; ++index) {
    CHECK(value->data.bo.bytes[index] == *(char*)argument);
  }
  ++verified_count;
}

// The responses for a local and for remote ranks have different writers, and each fills the socket.
static void read_concurrently(void) {
  static char letters[] = "abcd";
  const size_t value_size = 8 << 20;
  char* bytes = memset(malloc(value_size), letters[self.rank], value_size);
  put_value("large", (pmix_value_t){PMIX_BYTE_OBJECT, {.bo = {bytes, value_size}}});
  free(bytes);
  run_fence();
  for (uint32_t step = 1; step < size; ++step) {
    const pmix_proc_t owner = name_process(self.rank ^ step);
    CHECK(PMIx_Get_nb(&owner, "large", NULL, 0, verify_bytes, &letters[owner.rank]) ==
          PMIX_SUCCESS);
    usleep(step == 1 ? 2000 * self.rank : 0);
  }
  while (verified_count < size - 1) usleep(1000);
  puts("verified");
  run_fence();
}

static atomic_bool has_event;

static void print_event(size_t handler_id, pmix_status_t code, const pmix_proc_t* source,
                        pmix_info_t* info, size_t info_count, pmix_info_t* results,
                        size_t result_count, pmix_event_notification_cbfunc_fn_t callback,
                        void* argument) {
  (void)handler_id, (void)code, (void)results, (void)result_count;
  const char* text = "";
  for (size_t index = 0; index < info_count; ++index) {
    if (strcmp(info[index].key, "text") == 0) text = info[index].value.data.string;
  }
  if (source->rank != self.rank) printf("%u from %u: %s\n", self.rank, source->rank, text);
  callback(PMIX_EVENT_ACTION_COMPLETE, NULL, 0, NULL, NULL, argument);
  has_event = true;
}

static void register_handler(pmix_status_t code) {
  CHECK(PMIx_Register_event_handler(&code, 1, NULL, 0, print_event, NULL, NULL) >= 0);
}

static void wait_for_event(pmix_status_t code) {
  register_handler(code);
  while (!has_event) usleep(1000);
}

enum { kEventCode = PMIX_EXTERNAL_ERR_BASE - 1 };

static void notify_all_ranks(void) {
  const pmix_info_t text = {.key = "text", .value = {PMIX_STRING, {.string = "hello"}}};
  CHECK(PMIx_Notify_event(kEventCode, &self, PMIX_RANGE_NAMESPACE, &text, 1, NULL, NULL) ==
        PMIX_SUCCESS);
}

static void send_event_during_registrations(void) {
  if (self.rank == 0) {
    notify_all_ranks();
  } else {
    wait_for_event(kEventCode);
  }
  run_fence();
}

// Ranks 1 to 3 register before the event is sent, and ranks 4 and 5, which start once the file
// GATE_PATH exists, after their server has it.
static void send_event(void) {
  const pmix_proc_t early_ranks[] = {name_process(0), name_process(1), name_process(2),
                                     name_process(3)};
  const pmix_proc_t late_ranks[] = {name_process(4), name_process(5)};
  if (self.rank >= 4) {
    CHECK(PMIx_Fence(late_ranks, 2, NULL, 0) == PMIX_SUCCESS);
    wait_for_event(kEventCode);
  } else {
    if (self.rank != 0) register_handler(kEventCode);
    CHECK(PMIx_Fence(early_ranks, 4, NULL, 0) == PMIX_SUCCESS);
    while (self.rank != 0 && !has_event) usleep(1000);
  }
  if (self.rank == 0) {
    notify_all_ranks();
    CHECK(fclose(fopen(getenv("GATE_PATH"), "w")) == 0);
  }
  run_fence();
}

static void write_log(void) {
  const pmix_info_t entries[] = {
      {.key = PMIX_LOG_STDOUT, .value = {PMIX_STRING, {.string = "to stdout\n"}}},
      {.key = PMIX_LOG_STDERR, .value = {PMIX_STRING, {.string = "to stderr\n"}}},
      {.key = PMIX_LOG_JOB_RECORD, .value = {PMIX_STRING, {.string = "lost\n"}}}};
  if (self.rank != size - 1) return;
  if (PMIx_Log(entries, 2, NULL, 0) != PMIX_SUCCESS) puts("refused");
  CHECK(PMIx_Log(&entries[2], 1, NULL, 0) != PMIX_SUCCESS);
}

static void survive_death(bool registers_first) {
  if (registers_first) register_handler(PMIX_ERR_PROC_TERM_WO_SYNC);
  run_fence();
  if (self.rank == 1) _exit(3);
  if (!registers_first) register_handler(PMIX_ERR_PROC_TERM_WO_SYNC);
  while (!has_event) usleep(1000);
  CHECK(PMIx_Fence(NULL, 0, NULL, 0) != PMIX_SUCCESS);
  if (self.rank == 0) {
    const pmix_proc_t pair[] = {name_process(0), name_process(1)};
    CHECK(PMIx_Fence(pair, 2, NULL, 0) != PMIX_SUCCESS);
  }
  const pmix_proc_t survivors[] = {name_process(0), name_process(2), name_process(3)};
  put_number("survivor", self.rank);
  CHECK(PMIx_Fence(survivors, 3, &collect, 1) == PMIX_SUCCESS);
  if (self.rank == 0) print_value(3, "survivor", NULL);
}

static void survive_death_after_registrations(void) { survive_death(true); }
static void survive_death_during_registrations(void) { survive_death(false); }

static void connect_ranks(void) {
  const pmix_proc_t all_ranks = name_process(PMIX_RANK_WILDCARD);
  CHECK(PMIx_Connect(&all_ranks, 1, NULL, 0) == PMIX_SUCCESS);
  CHECK(PMIx_Disconnect(&all_ranks, 1, NULL, 0) == PMIX_SUCCESS);
  puts("connected");
}

// Fails as soon as the server is gone.
static void read_until_error(void) {
  puts("ready");
  fflush(stdout);
  const pmix_proc_t owner = name_process(size - 1 - self.rank);
  pmix_value_t* value = NULL;
  PMIx_Get(&owner, "never", NULL, 0, &value);
  _exit(1);
}

static void print_keys(void) {
  if (self.rank != size - 1) return;
  const char* job_keys[] = {PMIX_NODE_LIST, PMIX_ANL_MAP,    PMIX_LOCAL_PROCS, PMIX_WDIR,
                            PMIX_APP_ARGV,  PMIX_CREDENTIAL, PMIX_NPROC_OFFSET};
  const char* rank_keys[] = {PMIX_LOCALITY_STRING, PMIX_CPUSET, PMIX_PACKAGE_RANK, PMIX_PROCDIR,
                             PMIX_REINCARNATION};
  for (size_t index = 0; index < sizeof job_keys / sizeof *job_keys; ++index) {
    print_value(PMIX_RANK_WILDCARD, job_keys[index], NULL);
  }
  for (size_t index = 0; index < sizeof rank_keys / sizeof *rank_keys; ++index) {
    print_value(self.rank, rank_keys[index], NULL);
  }
}

static void print_peers(void) {
  if (self.rank != 0) return;
  pmix_proc_t* peers = NULL;
  size_t count = 0;
  CHECK(PMIx_Resolve_peers("b", self.nspace, &peers, &count) == PMIX_SUCCESS && count > 0);
  printf("%zu peers from %u\n", count, peers[0].rank);
}

int main(int argc, char** argv) {
  static const struct {
    const char* name;
    void (*run)(void);
  } services[] = {{"without-fence", read_without_fence},
                  {"after-exit", read_after_exit},
                  {"last-client", read_as_last_client},
                  {"directives", read_with_directives},
                  {"refresh", refresh_replaced_values},
                  {"concurrent", read_concurrently},
                  {"event", send_event},
                  {"unordered-event", send_event_during_registrations},
                  {"log", write_log},
                  {"death", survive_death_after_registrations},
                  {"unordered-death", survive_death_during_registrations},
                  {"connect", connect_ranks},
                  {"until-error", read_until_error},
                  {"peers", print_peers},
                  {"keys", print_keys}};
  CHECK(argc > 1 && PMIx_Init(&self, NULL, 0) == PMIX_SUCCESS);
  const pmix_proc_t all_ranks = name_process(PMIX_RANK_WILDCARD);
  pmix_value_t* value = NULL;
  CHECK(PMIx_Get(&all_ranks, PMIX_JOB_SIZE, NULL, 0, &value) == PMIX_SUCCESS);
  size = value->data.uint32;
  if (strcmp(argv[1], "large") == 0)
    replace_large_value(self.rank + 2 < size ? 1 : strtoul(argv[2], NULL, 10));
  for (size_t index = 0; index < sizeof services / sizeof *services; ++index) {
    if (strcmp(argv[1], services[index].name) == 0) services[index].run();
  }
  CHECK(PMIx_Finalize(NULL, 0) == PMIX_SUCCESS);
  return 0;
}
