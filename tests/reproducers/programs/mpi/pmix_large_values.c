// A PMIx client with one large value per rank. Usage: pmix_large_values fences|stopped_reader SIZE
#include <pmix.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { kFenceCount = 200 };

static void commit_bytes(const char* key, size_t size) {
  pmix_value_t value = {.type = PMIX_BYTE_OBJECT, .data.bo = {malloc(size), size}};
  for (size_t index = 0; index < size; ++index) value.data.bo.bytes[index] = (char)random();
  if (PMIx_Put(PMIX_GLOBAL, key, &value) != PMIX_SUCCESS || PMIx_Commit() != PMIX_SUCCESS) exit(99);
  free(value.data.bo.bytes);
}

static void stop_process(int signal_number) { kill(getpid(), SIGSTOP); }

// Rank 0 stops while it waits for rank 2's value. Rank 3 dies, and rank 1 fences with it.
static void run_stopped_reader(pmix_proc_t self, size_t size) {
  pmix_proc_t processes[] = {self, self};
  PMIx_Fence(NULL, 0, NULL, 0);
  if (self.rank == 0) {
    pmix_info_t timeout = {.key = PMIX_TIMEOUT, .value = {.type = PMIX_INT, .data.integer = 10}};
    pmix_value_t* value;
    signal(SIGALRM, stop_process);
    alarm(1);
    processes[0].rank = 2;
    PMIx_Get(processes, "large", &timeout, 1, &value);
  }
  sleep(2);
  if (self.rank == 2) commit_bytes("large", size);
  sleep(1);
  if (self.rank == 3) raise(SIGKILL);
  if (self.rank != 1) return;
  processes[1].rank = 3;
  puts("rank 1 enters");
  printf("rank 1 fence status=%d\n", PMIx_Fence(processes, 2, NULL, 0));
}

static void run_fences(size_t size) {
  commit_bytes("large", size);
  for (int index = 0; index < kFenceCount; ++index) {
    commit_bytes("counter", sizeof(uint64_t));
    if (PMIx_Fence(NULL, 0, NULL, 0) != PMIX_SUCCESS) exit(98);
  }
}

int main(int argument_count, char** arguments) {
  setvbuf(stdout, NULL, _IOLBF, 0);
  pmix_proc_t self;
  if (argument_count != 3 || PMIx_Init(&self, NULL, 0) != PMIX_SUCCESS) return 99;
  if (strcmp(arguments[1], "fences") == 0) {
    run_fences(atol(arguments[2]));
  } else {
    run_stopped_reader(self, atol(arguments[2]));
  }
  return PMIx_Finalize(NULL, 0) == PMIX_SUCCESS ? 0 : 99;
}
