// A rank that reads the values of all ranks with every kind of PMIx get. test_stream.py gives it a
// store that holds only a part of them.
#include <err.h>
#include <pmix.h>
#include <semaphore.h>

#define CHECK(condition) ((condition) ? (void)0 : errx(1, "line %d: %s", __LINE__, #condition))

enum { kValueSize = 40000 };

static pmix_proc_t self;
static uint32_t rank_count;
static sem_t completed_gets;

static pmix_proc_t name_process(pmix_rank_t rank) {
  pmix_proc_t process = self;
  process.rank = rank;
  return process;
}

static void fill_value(char* bytes, pmix_rank_t rank) {
  for (unsigned index = 0, seed = rank; index < kValueSize; ++index)
    bytes[index] = (char)rand_r(&seed);
}

static void check_value(pmix_status_t status, pmix_value_t* value, void* rank) {
  char expected_bytes[kValueSize];
  fill_value(expected_bytes, *(const pmix_rank_t*)rank);
  CHECK(status == PMIX_SUCCESS && value->data.bo.size == kValueSize);
  CHECK(memcmp(value->data.bo.bytes, expected_bytes, kValueSize) == 0);
  sem_post(&completed_gets);
}

static uint32_t get_number(pmix_rank_t rank, const char* key) {
  const pmix_proc_t owner = name_process(rank);
  pmix_value_t* value = NULL;
  CHECK(PMIx_Get(&owner, key, NULL, 0, &value) == PMIX_SUCCESS);
  const uint32_t number = value->data.uint32;
  free(value);
  return number;
}

static void put_number(const char* key, uint32_t number) {
  pmix_value_t value = {.type = PMIX_UINT32, .data.uint32 = number};
  CHECK(PMIx_Put(PMIX_GLOBAL, key, &value) == PMIX_SUCCESS);
}

static void run_fence(void) {
  const pmix_info_t collect = {.key = PMIX_COLLECT_DATA, .value = {PMIX_BOOL, {.flag = true}}};
  CHECK(PMIx_Commit() == PMIX_SUCCESS && PMIx_Fence(NULL, 0, &collect, 1) == PMIX_SUCCESS);
}

static void read_concurrently(void) {
  pmix_proc_t* owners = calloc(rank_count, sizeof *owners);
  for (pmix_rank_t rank = 0; rank < rank_count; ++rank) {
    owners[rank] = name_process(rank);
    CHECK(PMIx_Get_nb(&owners[rank], "large", NULL, 0, check_value, &owners[rank].rank) ==
          PMIX_SUCCESS);
  }
  for (pmix_rank_t rank = 0; rank < rank_count; ++rank) CHECK(sem_wait(&completed_gets) == 0);
  free(owners);
}

static void read_group_values(void) {
  pmix_info_t own_value = {.key = "member", .value = {PMIX_UINT32, {.uint32 = self.rank}}};
  pmix_data_array_t own_values = {PMIX_INFO, 1, &own_value};
  const pmix_info_t directives[] = {
      {.key = PMIX_GROUP_ASSIGN_CONTEXT_ID, .value = {PMIX_BOOL, {.flag = true}}},
      {.key = PMIX_GROUP_INFO, .value = {PMIX_DATA_ARRAY, {.darray = &own_values}}}};
  const pmix_proc_t all_ranks = name_process(PMIX_RANK_WILDCARD);
  pmix_info_t* results = NULL;
  size_t result_count = 0;
  CHECK(PMIx_Group_construct("all", &all_ranks, 1, directives, 2, &results, &result_count) ==
        PMIX_SUCCESS);
  pmix_info_t qualifier = {.key = PMIX_GROUP_CONTEXT_ID, .flags = PMIX_INFO_QUALIFIER};
  for (size_t index = 0; index < result_count; ++index) {
    if (strcmp(results[index].key, qualifier.key) == 0) qualifier.value = results[index].value;
  }
  for (pmix_rank_t rank = 0; self.rank % 4 == 3 && rank < rank_count; ++rank) {
    const pmix_proc_t owner = name_process(rank);
    pmix_value_t* value = NULL;
    CHECK(PMIx_Get(&owner, "member", &qualifier, 1, &value) == PMIX_SUCCESS);
    CHECK(value->data.uint32 == rank);
    free(value);
  }
}

int main(void) {
  CHECK(PMIx_Init(&self, NULL, 0) == PMIX_SUCCESS && sem_init(&completed_gets, 0, 0) == 0);
  rank_count = get_number(PMIX_RANK_WILDCARD, PMIX_JOB_SIZE);
  static char bytes[kValueSize];
  fill_value(bytes, self.rank);
  pmix_value_t value = {.type = PMIX_BYTE_OBJECT, .data.bo = {bytes, kValueSize}};
  CHECK(PMIx_Put(PMIX_GLOBAL, "large", &value) == PMIX_SUCCESS);
  put_number("replaced", 0);
  if (self.rank == rank_count - 1) put_number("ownerless", 7);
  run_fence();
  if (self.rank % 4 == 0) CHECK(get_number(PMIX_RANK_UNDEF, "ownerless") == 7);
  if (self.rank % 4 == 1) read_concurrently();
  put_number("replaced", self.rank);
  run_fence();
  for (pmix_rank_t rank = 0; self.rank % 4 == 2 && rank < rank_count; ++rank) {
    CHECK(get_number(rank, "replaced") == rank);
  }
  read_group_values();
  run_fence();
  return PMIx_Finalize(NULL, 0) != PMIX_SUCCESS;
}
