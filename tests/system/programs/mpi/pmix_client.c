// A rank that checks the PMIx server's responses. It needs at least 2 ranks on each of 2 nodes.
#include <banyan.h>
#include <err.h>
#include <pmix.h>
#include <unistd.h>

#define CHECK(condition) ((condition) ? (void)0 : errx(1, "line %d: %s", __LINE__, #condition))

static pmix_proc_t self;
static uint32_t size;

static pmix_proc_t name_process(pmix_rank_t rank) {
  pmix_proc_t process = self;
  process.rank = rank;
  return process;
}

// Returns UINT32_MAX if the get fails.
static uint32_t get_number(pmix_rank_t rank, const char* key) {
  const pmix_proc_t owner = name_process(rank);
  pmix_value_t* value = NULL;
  if (PMIx_Get(&owner, key, NULL, 0, &value) != PMIX_SUCCESS) return UINT32_MAX;
  const uint32_t number = value->data.uint32;
  free(value);
  return number;
}

static void put_number(const char* key, uint32_t number) {
  pmix_value_t value = {.type = PMIX_UINT32, .data.uint32 = number};
  CHECK(PMIx_Put(PMIX_GLOBAL, key, &value) == PMIX_SUCCESS);
  CHECK(PMIx_Commit() == PMIX_SUCCESS);
}

static pmix_status_t run_fence(const pmix_proc_t* participants, size_t participant_count) {
  const pmix_info_t collect = {.key = PMIX_COLLECT_DATA, .value = {PMIX_BOOL, {.flag = true}}};
  return PMIx_Fence(participants, participant_count, &collect, 1);
}

// Even ranks fill their server's cache with the old values. Odd ranks must see the new ones.
static void check_replaced_values(void) {
  for (uint32_t step = 0; step < 2; ++step) {
    put_number("replaced", 100 * step + self.rank);
    CHECK(run_fence(NULL, 0) == PMIX_SUCCESS);
    for (uint32_t peer = 0; peer < size && self.rank % 2 == step; ++peer) {
      CHECK(get_number(peer, "replaced") == 100 * step + peer);
    }
    CHECK(run_fence(NULL, 0) == PMIX_SUCCESS);
  }
}

static void check_fence_of_two(void) {
  if (self.rank != 0 && self.rank != size - 1) return;
  const pmix_proc_t participants[] = {name_process(0), name_process(size - 1)};
  const uint32_t peer = size - 1 - self.rank;
  put_number("pair", self.rank);
  CHECK(run_fence(participants, 2) == PMIX_SUCCESS);
  CHECK(get_number(peer, "pair") == peer);
}

// Returns the group's context id, or 0 on failure.
static size_t construct_group(const char* name, const pmix_proc_t* members, size_t member_count) {
  const pmix_info_t request = {.key = PMIX_GROUP_ASSIGN_CONTEXT_ID,
                               .value = {PMIX_BOOL, {.flag = true}}};
  pmix_info_t* results = NULL;
  size_t result_count = 0;
  if (PMIx_Group_construct(name, members, member_count, &request, 1, &results, &result_count) !=
      PMIX_SUCCESS) {
    return 0;
  }
  CHECK(PMIx_Group_destruct(name, NULL, 0) == PMIX_SUCCESS);
  for (size_t index = 0; index < result_count; ++index) {
    if (strcmp(results[index].key, PMIX_GROUP_CONTEXT_ID) == 0) {
      return results[index].value.data.size;
    }
  }
  errx(1, "group %s has no context id", name);
}

static void check_groups(void) {
  const pmix_proc_t all_ranks = name_process(PMIX_RANK_WILDCARD);
  const size_t first_id = construct_group("all", &all_ranks, 1);
  put_number("context", first_id);
  const size_t second_id = construct_group("all", &all_ranks, 1);
  CHECK(first_id != 0 && second_id != 0 && first_id != second_id);
  CHECK(get_number(size - 1 - self.rank, "context") == (uint32_t)first_id);

  if (self.rank != 0 && self.rank != size - 1) return;
  const pmix_proc_t pair[] = {name_process(0), name_process(size - 1)};
  const size_t pair_id = construct_group("pair", pair, 2);
  CHECK(pair_id != 0 && pair_id != first_id && pair_id != second_id);
  // These stay entered, which must not fail the job when the other rank exits.
  const pmix_info_t timeout = {.key = PMIX_TIMEOUT, .value = {PMIX_INT, {.integer = 1}}};
  pmix_info_t* results = NULL;
  size_t result_count = 0;
  CHECK(PMIx_Group_construct(self.rank == 0 ? "first" : "last", pair, 2, &timeout, 1, &results,
                             &result_count) == PMIX_ERR_TIMEOUT);
}

static void check_errors(void) {
  CHECK(get_number((self.rank + size / 2) % size, "absent") == UINT32_MAX);
  CHECK(get_number(size, "replaced") == UINT32_MAX);
}

// Exits with 0 at the end of stdin. `mode` is "finalize" or "exit".
static int end_after_input(const char* mode) {
  puts("ready");
  fflush(stdout);
  CHECK(getchar() == EOF);
  if (strcmp(mode, "finalize") == 0) PMIx_Finalize(NULL, 0);
  return 0;
}

static void ignore_status(pmix_status_t status, void* context) {
  (void)status;
  (void)context;
}

static bool enter_pmix_fence(bool is_blocking) {
  if (is_blocking) return PMIx_Fence(NULL, 0, NULL, 0) == PMIX_SUCCESS;
  return PMIx_Fence_nb(NULL, 0, NULL, 0, ignore_status, NULL) == PMIX_SUCCESS;
}

static bool enter_banyan_fence(bool is_blocking) {
  CHECK(banyan_init() == BANYAN_OK);
  banyan_request_t request = 0;
  return (is_blocking ? banyan_fence(NULL, NULL) : banyan_ifence(NULL, &request)) == BANYAN_OK;
}

// Rank 0 exits inside a fence, which the other ranks enter 1 s later.
static int exit_inside_fence(bool (*enter_fence)(bool is_blocking)) {
  if (self.rank == 0) CHECK(enter_fence(false));
  end_after_input("exit");
  if (self.rank == 0) return 0;
  sleep(1);
  if (enter_fence(true)) puts("fence succeeded");
  return 0;
}

int main(int argc, char** argv) {
  CHECK(PMIx_Init(&self, NULL, 0) == PMIX_SUCCESS);
  const char* mode = argc > 1 ? argv[1] : "";
  if (strcmp(mode, "PMIx_Fence") == 0) return exit_inside_fence(enter_pmix_fence);
  if (strcmp(mode, "banyan_fence") == 0) return exit_inside_fence(enter_banyan_fence);
  if (argc > 1) return end_after_input(mode);
  size = get_number(PMIX_RANK_WILDCARD, PMIX_JOB_SIZE);
  // The rank must not end with the first library that it finalizes.
  CHECK(banyan_init() == BANYAN_OK && banyan_finalize() == BANYAN_OK);
  CHECK(run_fence(NULL, 0) == PMIX_SUCCESS);  // before any commit
  check_replaced_values();
  check_fence_of_two();
  check_groups();
  check_errors();
  printf("rank=%u size=%u node=%u node_size=%u\n", self.rank, size,
         get_number(self.rank, PMIX_NODEID), get_number(PMIX_RANK_WILDCARD, PMIX_LOCAL_SIZE));
  CHECK(PMIx_Finalize(NULL, 0) == PMIX_SUCCESS);
  return 0;
}
