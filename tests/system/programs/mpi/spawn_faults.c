// Usage: spawn_faults parent|child RANK STEP rank|node. Spawns two ranks. That rank of that side
// kills itself or its daemon before its request number STEP to the launcher, counted from 0 in
// MPI_Comm_spawn or MPI_Init. Link it with -rdynamic, so that the library calls the functions here.
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
#define _GNU_SOURCE
#include <dlfcn.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static long remaining_request_count = -1;  // negative: no fault
static int kills_node;
static long pmi_descriptor = -1;

static long parse_number(const char* text) { return text == NULL ? -1 : strtol(text, NULL, 10); }

static long read_variable(const char* name) {
  return parse_number(getenv(name));  // NOLINT(concurrency-mt-unsafe): before MPI_Init
}

static void count_request(void) {
  if (remaining_request_count < 0 || remaining_request_count-- > 0) return;
  fclose(fopen("has_failed", "w"));
  if (kills_node) kill(getppid(), SIGKILL);
  raise(SIGKILL);
}

// All arguments of these functions are pointers or sizes.
#define DEFINE_REQUEST(name)                                                    \
  int name(void* first, void* second, void* third, void* fourth, void* fifth) { \
    count_request();                                                            \
    int (*original)(void*, void*, void*, void*, void*) = NULL;                  \
    *(void**)&original = dlsym(dlopen("libpmix.so.2", RTLD_LAZY), #name);       \
    return original(first, second, third, fourth, fifth);                       \
  }

// NOLINTBEGIN(readability-identifier-naming)
DEFINE_REQUEST(PMIx_Commit)
DEFINE_REQUEST(PMIx_Spawn)
DEFINE_REQUEST(PMIx_Publish)
DEFINE_REQUEST(PMIx_Lookup)
DEFINE_REQUEST(PMIx_Connect)
// NOLINTEND(readability-identifier-naming)

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): libc's names are reserved
ssize_t write(int descriptor, const void* bytes, size_t size) {
  if (descriptor == pmi_descriptor) count_request();
  return syscall(SYS_write, descriptor, bytes, size);
}

int main(int count, char** arguments) {
  const int is_child = read_variable("PMI_SPAWNED") == 1;
  const int is_victim = is_child == (strcmp(arguments[1], "child") == 0) &&
                        read_variable("PMI_RANK") == parse_number(arguments[2]);
  const long step = is_victim ? parse_number(arguments[3]) : -1;
  signal(SIGPIPE, SIG_IGN);  // Open MPI writes to the sockets of dead ranks
  kills_node = strcmp(arguments[4], "node") == 0;
  pmi_descriptor = read_variable("PMI_FD");
  if (is_child) remaining_request_count = step;
  MPI_Init(&count, &arguments);
  MPI_Comm other_side = MPI_COMM_NULL;
  MPI_Comm_get_parent(&other_side);
  int status = MPI_SUCCESS;
  MPI_Comm communicator = MPI_COMM_NULL;
  if (!is_child) {
    MPI_Comm_dup(MPI_COMM_WORLD, &communicator);
    MPI_Comm_set_errhandler(communicator, MPI_ERRORS_RETURN);
    MPI_Barrier(communicator);
    remaining_request_count = step;
    status = MPI_Comm_spawn(arguments[0], arguments + 1, 2, MPI_INFO_NULL, 0, communicator,
                            &other_side, MPI_ERRCODES_IGNORE);
    puts("parent has returned");
    fflush(stdout);
  }
  remaining_request_count = -1;
  if (status != MPI_SUCCESS) {
    // With ULFM an error may reach only some ranks, which then release the others.
    int (*revoke_communicator)(MPI_Comm) = NULL;
    *(void**)&revoke_communicator = dlsym(RTLD_DEFAULT, "MPIX_Comm_revoke");
    if (revoke_communicator != NULL) revoke_communicator(communicator);
  } else {
    MPI_Comm_set_errhandler(other_side, MPI_ERRORS_RETURN);
    MPI_Comm_free(&other_side);
  }
  return MPI_Finalize();
}
