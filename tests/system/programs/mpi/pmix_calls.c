// A PMIx client whose argument selects a scenario for banyan's own client, or for a job with both
// kinds. A rank that has passed all checks prints "passed".
#include <dirent.h>
#include <err.h>
#include <pmix.h>
#include <stdatomic.h>
#include <unistd.h>

#define CHECK(condition) ((condition) ? (void)0 : errx(99, "line %d: %s", __LINE__, #condition))
#define CALL(call) CHECK((call) == PMIX_SUCCESS)

enum { kEventCode = PMIX_EXTERNAL_ERR_BASE - 1, kLongTextSize = 100000 };

static pmix_proc_t self;
static uint32_t size;

static pmix_proc_t name_process(pmix_rank_t rank) {
  pmix_proc_t process = self;
  process.rank = rank;
  return process;
}

static void run_fence(void) { CALL(PMIx_Fence(NULL, 0, NULL, 0)); }

static void put_value(pmix_scope_t scope, const char* key, pmix_value_t value) {
  CALL(PMIx_Put(scope, key, &value));
}

static pmix_value_t* get_value(pmix_rank_t rank, const char* key, pmix_data_type_t type) {
  const pmix_proc_t owner = name_process(rank);
  pmix_value_t* value = NULL;
  const pmix_status_t status = PMIx_Get(&owner, key, NULL, 0, &value);
  if (status != PMIX_SUCCESS) errx(99, "%s of rank %u: status %d", key, rank, status);
  CHECK(value->type == type);
  return value;
}

// Each node has 2 ranks.
static void exchange_values(void) {
  static char text[kLongTextSize];
  memset(text, 'a', sizeof text - 1);
  double numbers[] = {0.5, self.rank};
  char* words[] = {"first", ""};
  pmix_data_array_t number_array = {PMIX_DOUBLE, 2, numbers};
  pmix_data_array_t word_array = {PMIX_STRING, 2, (void*)words};
  pmix_info_t info[] = {{.key = "numbers", .value = {PMIX_DATA_ARRAY, {.darray = &number_array}}},
                        {.key = "words", .value = {PMIX_DATA_ARRAY, {.darray = &word_array}}},
                        {.key = "process", .value = {PMIX_PROC, {.proc = &self}}}};
  pmix_data_array_t info_array = {PMIX_INFO, 3, info};
  put_value(PMIX_GLOBAL, "text", (pmix_value_t){PMIX_STRING, {.string = text}});
  put_value(PMIX_GLOBAL, "info", (pmix_value_t){PMIX_DATA_ARRAY, {.darray = &info_array}});
  put_value(PMIX_GLOBAL, "variable", (pmix_value_t){PMIX_ENVAR, {.envar = {"NAME", "value", ':'}}});
  put_value(PMIX_LOCAL, "scoped", (pmix_value_t){PMIX_INT, {.integer = 1}});
  put_value(PMIX_REMOTE, "scoped", (pmix_value_t){PMIX_INT, {.integer = 2}});
  CALL(PMIx_Commit());
  run_fence();
  for (pmix_rank_t rank = 0; rank < size; ++rank) {
    if (rank == self.rank) continue;
    CHECK(get_value(rank, "scoped", PMIX_INT)->data.integer == (rank / 2 == self.rank / 2 ? 1 : 2));
    CHECK(strcmp(get_value(rank, "text", PMIX_STRING)->data.string, text) == 0);
    CHECK(strcmp(get_value(rank, "variable", PMIX_ENVAR)->data.envar.value, "value") == 0);
    const pmix_data_array_t* array = get_value(rank, "info", PMIX_DATA_ARRAY)->data.darray;
    const pmix_info_t* parts = array->array;
    CHECK(array->size == 3 && strcmp(parts[1].key, "words") == 0);
    CHECK(((double*)parts[0].value.data.darray->array)[1] == rank);
    CHECK(strcmp(((char**)parts[1].value.data.darray->array)[0], "first") == 0);
    CHECK(parts[2].value.data.proc->rank == rank);
  }
  run_fence();
}

static void count_threads(void) {
  put_value(PMIX_GLOBAL, "key", (pmix_value_t){PMIX_INT, {.integer = 1}});
  CALL(PMIx_Commit());
  run_fence();
  get_value(size - 1 - self.rank, "key", PMIX_INT);
  struct dirent** entries = NULL;
  printf("threads=%d\n", scandir("/proc/self/task", &entries, NULL, NULL) - 2);
}

// The client keeps copies of the local ranks' values if their keys are like Open MPI's.
static void replace_contact_data(void) {
  for (int round = 0; round < 3; ++round) {
    put_value(PMIX_LOCAL, "btl.key", (pmix_value_t){PMIX_INT, {.integer = round}});
    CALL(PMIx_Commit());
    run_fence();
    for (pmix_rank_t rank = 0; rank < size; ++rank) {
      CHECK(get_value(rank, "btl.key", PMIX_INT)->data.integer == round);
    }
    run_fence();
  }
}

static void export_topology_on_demand(void) {
  char path[4096];
  snprintf(path, sizeof path, "%s/topology.xml",
           get_value(PMIX_RANK_WILDCARD, PMIX_NSDIR, PMIX_STRING)->data.string);
  CHECK(access(path, F_OK) != 0);
  run_fence();
  get_value(PMIX_RANK_WILDCARD, PMIX_HWLOC_SHMEM_SIZE, PMIX_SIZE);
  CHECK(access(path, F_OK) == 0);
}

// The nodes are a, b and c.
static void read_keys_of_other_nodes(void) {
  if (self.rank != 0) return;
  CHECK(strcmp(get_value(size / 2, PMIX_HOSTNAME, PMIX_STRING)->data.string, "b") == 0);
  CHECK(strcmp(get_value(size - 1, PMIX_HOSTNAME, PMIX_STRING)->data.string, "c") == 0);
  CHECK(get_value(size / 3 + 5, PMIX_LOCAL_RANK, PMIX_UINT16)->data.uint16 == 5);
}

static void use_utilities(void) {
  pmix_data_buffer_t buffer = {0};
  int number = 42;
  int32_t count = 1;
  CALL(PMIx_Data_pack(&self, &buffer, &number, 1, PMIX_INT));
  number = 0;
  CALL(PMIx_Data_unpack(&self, &buffer, &number, &count, PMIX_INT));
  CHECK(number == 42);
  pmix_cpuset_t cpus = {0};
  CALL(PMIx_Get_cpuset(&cpus, PMIX_CPUBIND_PROCESS));
  pmix_topology_t topology = {0};
  CALL(PMIx_Load_topology(&topology));
  CHECK(topology.topology != NULL);
  CHECK(strstr(get_value(PMIX_RANK_WILDCARD, PMIX_HWLOC_XML_V2, PMIX_STRING)->data.string,
               "<topology"));
  CALL(PMIx_Finalize(NULL, 0));
  CHECK(!PMIx_Initialized());
  CALL(PMIx_Init(&self, NULL, 0));
  run_fence();
}

static char handler_names[8];
static atomic_int handler_count;
static atomic_int group_event_count;

// The handler "c" completes the event.
static void record_handler(size_t handler_id, pmix_status_t code, const pmix_proc_t* source,
                           pmix_info_t* info, size_t info_count, pmix_info_t* results,
                           size_t result_count, pmix_event_notification_cbfunc_fn_t callback,
                           void* argument) {
  (void)handler_id, (void)code, (void)source, (void)results;
  CHECK(result_count == (size_t)handler_count);
  CHECK(strcmp(info[info_count - 1].key, PMIX_EVENT_RETURN_OBJECT) == 0);
  const char name = *(char*)info[info_count - 1].value.data.ptr;
  handler_names[handler_count] = name;
  ++handler_count;
  callback(name == 'c' ? PMIX_EVENT_ACTION_COMPLETE : PMIX_SUCCESS, NULL, 0, NULL, NULL, argument);
}

static void register_named_handler(char* name, size_t code_count, const char* position) {
  pmix_status_t codes[] = {kEventCode, kEventCode - 1};
  pmix_info_t info[] = {{.key = PMIX_EVENT_RETURN_OBJECT, .value = {PMIX_POINTER, {.ptr = name}}},
                        {.value = {PMIX_BOOL, {.flag = true}}}};
  snprintf(info[1].key, sizeof info[1].key, "%s", position);
  CHECK(PMIx_Register_event_handler(codes, code_count, info, 2, record_handler, NULL, NULL) >= 0);
}

static void order_handlers(void) {
  register_named_handler("d", 0, PMIX_EVENT_HDLR_APPEND);
  register_named_handler("c", 2, PMIX_EVENT_HDLR_APPEND);
  register_named_handler("b", 1, PMIX_EVENT_HDLR_APPEND);
  register_named_handler("a", 2, PMIX_EVENT_HDLR_FIRST);
  run_fence();
  if (self.rank == 0)
    CALL(PMIx_Notify_event(kEventCode, &self, PMIX_RANGE_NAMESPACE, NULL, 0, NULL, NULL));
  while (handler_count < 3) usleep(1000);
  run_fence();
  CHECK(strcmp(handler_names, "abc") == 0);
}

// Rank 2 declines.
static void handle_group_event(size_t handler_id, pmix_status_t code, const pmix_proc_t* source,
                               pmix_info_t* info, size_t info_count, pmix_info_t* results,
                               size_t result_count, pmix_event_notification_cbfunc_fn_t callback,
                               void* argument) {
  (void)handler_id, (void)info, (void)info_count, (void)results, (void)result_count;
  if (code == PMIX_GROUP_INVITED) {
    const pmix_group_opt_t answer = self.rank == 2 ? PMIX_GROUP_DECLINE : PMIX_GROUP_ACCEPT;
    CALL(PMIx_Group_join("group", source, answer, NULL, 0, NULL, NULL));
  } else {
    ++group_event_count;
  }
  callback(PMIX_EVENT_ACTION_COMPLETE, NULL, 0, NULL, NULL, argument);
}

// The group has ranks 0, 1 and 3, until rank 1 leaves it.
static void invite_and_leave(void) {
  pmix_status_t codes[] = {PMIX_GROUP_INVITED, PMIX_GROUP_CONSTRUCT_COMPLETE, PMIX_GROUP_LEFT};
  CHECK(PMIx_Register_event_handler(codes, 3, NULL, 0, handle_group_event, NULL, NULL) >= 0);
  put_value(PMIX_GLOBAL, "rank", (pmix_value_t){PMIX_UINT32, {.uint32 = self.rank}});
  CALL(PMIx_Commit());
  const pmix_proc_t all_ranks = name_process(PMIX_RANK_WILDCARD);
  if (self.rank == 0) CALL(PMIx_Group_invite("group", &all_ranks, 1, NULL, 0, NULL, NULL));
  if (self.rank != 2) {
    while (group_event_count < 1) usleep(1000);
    const pmix_proc_t group = {"group", PMIX_RANK_WILDCARD};
    const pmix_proc_t last_member = {"group", 2};
    pmix_value_t* value = NULL;
    CALL(PMIx_Get(&last_member, "rank", NULL, 0, &value));
    CHECK(value->data.uint32 == 3);
    CALL(PMIx_Fence(&group, 1, NULL, 0));
    if (self.rank == 1) CALL(PMIx_Group_leave("group", NULL, 0));
    while (group_event_count < 2) usleep(1000);
    if (self.rank != 1) CALL(PMIx_Group_destruct("group", NULL, 0));
  }
  run_fence();
}

// Creates the files that it registers, and exits without finalizing.
static void leave_files(char* path) {
  const pmix_info_t directive = {.key = PMIX_REGISTER_CLEANUP,
                                 .value = {PMIX_STRING, {.string = path}}};
  CHECK(fclose(fopen(path, "w")) == 0);
  CALL(PMIx_Job_control(NULL, 0, &directive, 1, NULL, NULL));
  // MPICH names its shared memory by the FNV-1a hash of the namespace.
  uint32_t hash = 2166136261U;
  for (const char* byte = self.nspace; *byte != 0; ++byte)
    hash = (hash ^ (uint8_t)*byte) * 16777619U;
  char name[64];
  snprintf(name, sizeof name, "/dev/shm/mpich_shm_%x_0", hash);
  CHECK(fclose(fopen(name, "w")) == 0);
  _exit(7);
}

int main(int argc, char** argv) {
  CHECK(argc > 1);
  CALL(PMIx_Init(&self, NULL, 0));
  size = get_value(PMIX_RANK_WILDCARD, PMIX_JOB_SIZE, PMIX_UINT32)->data.uint32;
  if (strcmp(argv[1], "values") == 0) exchange_values();
  if (strcmp(argv[1], "threads") == 0) count_threads();
  if (strcmp(argv[1], "contacts") == 0) replace_contact_data();
  if (strcmp(argv[1], "topology") == 0) export_topology_on_demand();
  if (strcmp(argv[1], "remote-keys") == 0) read_keys_of_other_nodes();
  if (strcmp(argv[1], "utilities") == 0) use_utilities();
  if (strcmp(argv[1], "handlers") == 0) order_handlers();
  if (strcmp(argv[1], "invitation") == 0) invite_and_leave();
  if (strcmp(argv[1], "files") == 0) leave_files(argv[2]);
  CALL(PMIx_Finalize(NULL, 0));
  puts("passed");
  return 0;
}
