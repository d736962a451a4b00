// A PMIx client that runs its arguments as steps over all ranks: init, finalize, fence:LABEL,
// construct, timed_construct (with a PMIX_TIMEOUT of 1 s), start_construct (nonblocking), put (the
// key "key"), get:OWNER (with PMIX_IMMEDIATE), group_get:GROUP_RANK, print:TEXT.
#include <pmix.h>

#include "mpi_step_parser.h"

enum { kMaxRankCount = 16 };

static void print_outcome(const char* label, pmix_status_t status) {
  printf("rank %s %s status=%d\n", getenv("PMIX_RANK"), label, status);
}

static void handle_construction(pmix_status_t status, pmix_info_t* results, size_t result_count,
                                void* label, pmix_release_cbfunc_t release, void* argument) {
  print_outcome(label, status);
  if (release != NULL) release(argument);
}

int main(int argument_count, char** arguments) {
  setvbuf(stdout, NULL, _IOLBF, 0);
  const int rank = atoi(getenv("PMIX_RANK"));
  const int rank_count = atoi(getenv("BANYAN_SIZE"));
  static pmix_proc_t members[kMaxRankCount];
  static pmix_info_t directives[] = {
      {.key = PMIX_GROUP_ASSIGN_CONTEXT_ID, .value = {.type = PMIX_BOOL, .data.flag = true}},
      {.key = PMIX_TIMEOUT, .value = {.type = PMIX_INT, .data.integer = 1}}};
  for (int index = 1; index < argument_count; ++index) {
    const struct step step = parse_step(arguments[index], rank);
    if (has_name(step, "init")) {
      pmix_proc_t self;
      if (rank_count > kMaxRankCount || PMIx_Init(&self, NULL, 0) != PMIX_SUCCESS) return 99;
      for (self.rank = 0; self.rank < rank_count; ++self.rank) members[self.rank] = self;
    }
    if (has_name(step, "finalize")) PMIx_Finalize(NULL, 0);
    if (has_name(step, "print")) printf("rank %d %s\n", rank, step.first);
    if (has_name(step, "fence")) print_outcome(step.first, PMIx_Fence(NULL, 0, NULL, 0));
    if (has_name(step, "construct") || has_name(step, "timed_construct")) {
      pmix_info_t* results = NULL;
      size_t result_count = 0;
      print_outcome("construct", PMIx_Group_construct("group", members, rank_count, directives,
                                                      has_name(step, "construct") ? 1 : 2, &results,
                                                      &result_count));
    }
    if (has_name(step, "start_construct")) {
      PMIx_Group_construct_nb("group", members, rank_count, directives, 1, handle_construction,
                              "construct");
    }
    if (has_name(step, "put")) {
      pmix_value_t value = {.type = PMIX_STRING, .data.string = "value"};
      if (PMIx_Put(PMIX_GLOBAL, "key", &value) != PMIX_SUCCESS || PMIx_Commit() != PMIX_SUCCESS)
        return 99;
    }
    if (has_name(step, "group_get")) {
      const pmix_proc_t owner = {"group", atoi(step.first)};
      pmix_value_t* value;
      print_outcome("group_get", PMIx_Get(&owner, "key", NULL, 0, &value));
    }
    if (has_name(step, "get")) {
      pmix_info_t immediate = {.key = PMIX_IMMEDIATE,
                               .value = {.type = PMIX_BOOL, .data.flag = true}};
      pmix_value_t* value;
      print_outcome("get", PMIx_Get(&members[atoi(step.first)], "key", &immediate, 1, &value));
    }
  }
  return 0;
}
