// A PMIx client that runs its arguments as steps: init, finalize, put:PREFIX (puts and commits the
// key PREFIX<rank>), fence[:RANK,...[:LABEL]], get:OWNER:KEY (OWNER may be "undefined"), and
// set|set_local:KEY:VALUE, refresh:OWNER:KEY (with PMIX_GET_REFRESH_CACHE), wait:OWNER:KEY (with a
// PMIX_TIMEOUT of 10 s), start_fence:LABEL (PMIx_Fence_nb), timed_fence (with a PMIX_TIMEOUT of 1
// s), print:TEXT, construct_group:NAME:RANK,..., start_group:NAME:RANK,... (the same, nonblocking),
// fence_group:NAME, start_get:OWNER:KEY (PMIx_Get_nb), get_optional:OWNER:KEY (with PMIX_OPTIONAL),
// print_time:LABEL, set_uncommitted:KEY:VALUE.
#include <pmix.h>
#include <time.h>

#include "mpi_step_parser.h"

// Release 3.2 lacks these.
#pragma weak PMIx_Group_construct
#pragma weak PMIx_Group_construct_nb

static void print_outcome(pmix_status_t status, void* label) {
  printf("rank %s %s status=%d\n", getenv("PMIX_RANK"), (char*)label, status);
}

static void print_group_outcome(pmix_status_t status, pmix_info_t* results, size_t result_count,
                                void* label, pmix_release_cbfunc_t release, void* argument) {
  print_outcome(status, label);
  if (release) release(argument);
}

static void print_get_outcome(pmix_status_t status, pmix_value_t* value, void* key) {
  print_outcome(status, key);
}

int main(int argument_count, char** arguments) {
  setvbuf(stdout, NULL, _IOLBF, 0);
  int rank = atoi(getenv("PMIX_RANK"));
  pmix_proc_t self;
  for (int index = 1; index < argument_count; ++index) {
    struct step step = parse_step(arguments[index], rank);
    if (has_name(step, "init") && PMIx_Init(&self, NULL, 0) != PMIX_SUCCESS) return 99;
    if (has_name(step, "finalize")) PMIx_Finalize(NULL, 0);
    if (has_name(step, "put")) {
      char key[64];
      snprintf(key, sizeof key, "%s%d", step.first, rank);
      pmix_value_t value = {.type = PMIX_STRING, .data.string = key};
      if (PMIx_Put(PMIX_GLOBAL, key, &value) != PMIX_SUCCESS || PMIx_Commit() != PMIX_SUCCESS)
        return 99;
    }
    if (has_name(step, "set") || has_name(step, "set_local")) {
      pmix_value_t value = {.type = PMIX_STRING, .data.string = step.second};
      PMIx_Put(has_name(step, "set") ? PMIX_GLOBAL : PMIX_LOCAL, step.first, &value);
      if (PMIx_Commit() != PMIX_SUCCESS) return 99;
    }
    if (has_name(step, "set_uncommitted")) {
      pmix_value_t value = {.type = PMIX_STRING, .data.string = step.second};
      if (PMIx_Put(PMIX_GLOBAL, step.first, &value) != PMIX_SUCCESS) return 99;
    }
    if (has_name(step, "refresh") || has_name(step, "wait")) {
      pmix_info_t refresh = {.key = PMIX_GET_REFRESH_CACHE,
                             .value = {.type = PMIX_BOOL, .data.flag = true}};
      pmix_info_t timeout = {.key = PMIX_TIMEOUT, .value = {.type = PMIX_INT, .data.integer = 10}};
      pmix_proc_t owner = self;
      owner.rank = strcmp(step.first, "undefined") == 0 ? PMIX_RANK_UNDEF : atoi(step.first);
      pmix_value_t* value;
      int status =
          PMIx_Get(&owner, step.second, has_name(step, "wait") ? &timeout : &refresh, 1, &value);
      printf("rank %d %s %s status=%d value=%s\n", rank, step.name, step.second, status,
             status == PMIX_SUCCESS ? value->data.string : "");
    }
    if (has_name(step, "print")) printf("rank %d %s\n", rank, step.first);
    if (has_name(step, "print_time")) {
      struct timespec now;
      clock_gettime(CLOCK_MONOTONIC, &now);
      printf("%s time_ms=%lld\n", step.first, now.tv_sec * 1000LL + now.tv_nsec / 1000000);
    }
    if (has_name(step, "start_fence")) PMIx_Fence_nb(NULL, 0, NULL, 0, print_outcome, step.first);
    if (has_name(step, "timed_fence")) {
      pmix_info_t directives[] = {
          {.key = PMIX_COLLECT_DATA, .value = {.type = PMIX_BOOL, .data.flag = true}},
          {.key = PMIX_TIMEOUT, .value = {.type = PMIX_INT, .data.integer = 1}}};
      print_outcome(PMIx_Fence(NULL, 0, directives, 2), step.name);
    }
    if (has_name(step, "fence")) {
      pmix_proc_t participants[16];
      size_t count = 0;
      for (char* list = step.first; list && *list; ++count) {
        participants[count] = self;
        participants[count].rank = atoi(strsep(&list, ","));
      }
      pmix_info_t directive = {.key = PMIX_COLLECT_DATA,
                               .value = {.type = PMIX_BOOL, .data.flag = true}};
      int status = PMIx_Fence(count ? participants : NULL, count, &directive, 1);
      if (step.second) printf("rank %d %s status=%d\n", rank, step.second, status);
    }
    if (has_name(step, "construct_group") || has_name(step, "start_group")) {
      static pmix_proc_t members[16];
      size_t member_count = 0, result_count = 0;
      for (char* list = step.second; list; ++member_count) {
        members[member_count] = self;
        members[member_count].rank = atoi(strsep(&list, ","));
      }
      pmix_info_t* results = NULL;
      if (has_name(step, "start_group")) {
        PMIx_Group_construct_nb(step.first, members, member_count, NULL, 0, print_group_outcome,
                                step.name);
      } else {
        print_outcome(PMIx_Group_construct(step.first, members, member_count, NULL, 0, &results,
                                           &result_count),
                      step.name);
      }
    }
    if (has_name(step, "fence_group")) {
      pmix_proc_t group = {.rank = PMIX_RANK_WILDCARD};
      snprintf(group.nspace, sizeof group.nspace, "%s", step.first);
      print_outcome(PMIx_Fence(&group, 1, NULL, 0), step.name);
    }
    if (has_name(step, "start_get")) {
      pmix_proc_t owner = self;
      owner.rank = strcmp(step.first, "undefined") == 0 ? PMIX_RANK_UNDEF : atoi(step.first);
      PMIx_Get_nb(&owner, step.second, NULL, 0, print_get_outcome, step.second);
    }
    if (has_name(step, "get") || has_name(step, "get_optional")) {
      pmix_info_t optional = {.key = PMIX_OPTIONAL,
                              .value = {.type = PMIX_BOOL, .data.flag = true}};
      const int is_optional = has_name(step, "get_optional");
      pmix_proc_t owner = self;
      owner.rank = strcmp(step.first, "undefined") == 0 ? PMIX_RANK_UNDEF : atoi(step.first);
      pmix_value_t* value;
      printf("rank %d get %s status=%d\n", rank, step.second,
             PMIx_Get(&owner, step.second, is_optional ? &optional : NULL, is_optional, &value));
    }
  }
  return 0;
}
