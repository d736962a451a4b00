// Repeats spawns or connections with a real MPI library, and records each call and result.
//
// usage: mpi_load tick|world|spawn|server|client LABEL MAX_STEP_COUNT [CHILD_SIZE [CHILD_COMMAND]]
#include <mpi.h>
#include <string.h>

#include "record.h"

// Every rank adds its rank plus 1, so the sum over a group of N ranks is N (N + 1) / 2.
static void verify_sum(MPI_Comm communicator, bool is_intercommunicator) {
  int size = 0;
  (is_intercommunicator ? MPI_Comm_remote_size : MPI_Comm_size)(communicator, &size);
  const int value = own_rank + 1;
  int sum = 0;
  MPI_Allreduce(&value, &sum, 1, MPI_INT, MPI_SUM, communicator);
  record_event("sum %d %d", size, sum);
}

static void use_connection(MPI_Comm* other_side) {
  verify_sum(*other_side, true);
  MPI_Comm_disconnect(other_side);
}

// Returns whether the spawn has succeeded. The ranks take turns as the root.
static bool spawn_child(int step, int child_size, char* command) {
  char label[128];
  snprintf(label, sizeof label, "%s/%d", job_label, step);
  char* arguments[] = {"child", label, "0", NULL};
  int size = 0;
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Comm child = MPI_COMM_NULL;
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  record_event("spawn %d", step);
  const int status = MPI_Comm_spawn(command, arguments, child_size, MPI_INFO_NULL,
                                    (step + 1) % size, MPI_COMM_WORLD, &child, MPI_ERRCODES_IGNORE);
  record_event("spawned %d %d", step, status == MPI_SUCCESS);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_ARE_FATAL);
  if (status != MPI_SUCCESS) return false;
  MPI_Comm_set_errhandler(child, MPI_ERRORS_ARE_FATAL);
  use_connection(&child);
  return true;
}

static void run_spawns(int max_step_count, int child_size, char* command) {
  int is_last = 0;
  for (int step = 0; step < max_step_count && !is_last; ++step) {
    if (!spawn_child(step, child_size, command)) return;
    is_last = is_stop_requested();
    MPI_Bcast(&is_last, 1, MPI_INT, 0, MPI_COMM_WORLD);
  }
}

// The server's rank 0 decides which connection is the last.
static void run_connections(bool is_server) {
  char port[MPI_MAX_PORT_NAME] = "";
  if (own_rank == 0 && is_server) {
    MPI_Open_port(MPI_INFO_NULL, port);
    MPI_Publish_name("service", MPI_INFO_NULL, port);
    record_event("published");
  }
  for (int is_last = 0; !is_last;) {
    if (own_rank == 0 && !is_server) MPI_Lookup_name("service", MPI_INFO_NULL, port);
    MPI_Comm other_side = MPI_COMM_NULL;
    (is_server ? MPI_Comm_accept : MPI_Comm_connect)(port, MPI_INFO_NULL, 0, MPI_COMM_WORLD,
                                                     &other_side);
    record_event("connected");
    if (is_server) is_last = is_stop_requested();
    if (is_server) MPI_Bcast(&is_last, 1, MPI_INT, 0, MPI_COMM_WORLD);
    const int server_root = own_rank == 0 ? MPI_ROOT : MPI_PROC_NULL;
    MPI_Bcast(&is_last, 1, MPI_INT, is_server ? server_root : 0, other_side);
    use_connection(&other_side);
    usleep(10000);
  }
}

int main(int count, char** arguments) {
  if (count < 4) errx(99, "expected at least 3 arguments");
  record_start(arguments[2]);
  const char* mode = arguments[1];
  if (strcmp(mode, "tick") == 0) {  // without MPI
    for (int step = atoi(arguments[3]); step > 0; --step) {
      usleep(50000);
      record_event("tick");
    }
    record_event("end");
    return 0;
  }
  MPI_Init(NULL, NULL);
  verify_sum(MPI_COMM_WORLD, false);
  if (strcmp(mode, "child") == 0) {
    MPI_Comm parent = MPI_COMM_NULL;
    MPI_Comm_get_parent(&parent);
    use_connection(&parent);
    printf("%s %d\n", job_label, own_rank);
  } else if (strcmp(mode, "spawn") == 0) {
    run_spawns(atoi(arguments[3]), atoi(arguments[4]), arguments[count > 5 ? 5 : 0]);
  } else if (strcmp(mode, "world") != 0) {
    run_connections(strcmp(mode, "server") == 0);
  }
  MPI_Finalize();
  record_event("end");
  return 0;
}
