/* MPI_Comm_spawn with a real library. The first argument of a parent names a scenario. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static char* program_path;

static int get_attribute(int key) {
  int* value = NULL;
  int is_set = 0;
  MPI_Comm_get_attr(MPI_COMM_WORLD, key, (void*)&value, &is_set);
  return is_set ? *value : -1;
}

static int get_world_rank(void) {
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  return rank;
}

/* Disconnects, and returns the sum of the other side's ranks, each plus 1. */
static int exchange_ranks(MPI_Comm* other_side) {
  const int value = get_world_rank() + 1;
  int sum = 0;
  MPI_Allreduce(&value, &sum, 1, MPI_INT, MPI_SUM, *other_side);
  MPI_Comm_disconnect(other_side);
  return sum;
}

/* Returns the result of exchange_ranks, or -1 if the spawn fails. */
static int spawn_children(const char* command, const char* argument, int count) {
  char* arguments[] = {(char*)argument, NULL};
  MPI_Comm children = MPI_COMM_NULL;
  const int status = MPI_Comm_spawn(command, arguments, count, MPI_INFO_NULL, 0, MPI_COMM_WORLD,
                                    &children, MPI_ERRCODES_IGNORE);
  return status == MPI_SUCCESS ? exchange_ranks(&children) : -1;
}

static int spawn_two_programs(void) {
  char* commands[] = {program_path, program_path};
  char* first_arguments[] = {"describe", "a b=c", NULL};
  char* second_arguments[] = {"describe", "second", NULL};
  char** arguments[] = {first_arguments, second_arguments};
  int counts[] = {1, 2};
  MPI_Info infos[] = {MPI_INFO_NULL, MPI_INFO_NULL};
  MPI_Info_create(&infos[1]);
  MPI_Info_set(infos[1], "wdir", "/usr");
  MPI_Comm children = MPI_COMM_NULL;
  MPI_Comm_spawn_multiple(2, commands, arguments, counts, infos, 0, MPI_COMM_WORLD, &children,
                          MPI_ERRCODES_IGNORE);
  MPI_Info_free(&infos[1]);
  return exchange_ranks(&children);
}

static void run_parent(const char* scenario, int count) {
  if (strcmp(scenario, "multiple") == 0) {
    printf("parent sum=%d universe=%d\n", spawn_two_programs(), get_attribute(MPI_UNIVERSE_SIZE));
  } else if (strcmp(scenario, "refused") == 0) {
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    const int oversized_sum = spawn_children(program_path, "quiet", count);
    const int missing_sum = spawn_children("/no/such/program", "quiet", 1);
    printf("sums=%d,%d,%d\n", oversized_sum, missing_sum, spawn_children(program_path, "quiet", 1));
  } else if (strcmp(scenario, "twice") == 0) {
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    const int first_sum = spawn_children(program_path, "quiet", count);
    printf("sums=%d,%d\n", first_sum, spawn_children(program_path, "quiet", count));
  } else if (strcmp(scenario, "without-mpi") == 0) {
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    const int first_sum = spawn_children("true", "quiet", count);
    printf("sums=%d,%d\n", first_sum, spawn_children(program_path, "quiet", 1));
  } else if (strcmp(scenario, "time") == 0) {
    MPI_Barrier(MPI_COMM_WORLD);
    const double start_time = MPI_Wtime();
    const int sum = spawn_children(program_path, "quiet", count);
    printf("sum=%d duration_s=%.3f\n", sum, MPI_Wtime() - start_time);
  } else {
    printf("sum=%d\n", spawn_children(program_path, scenario, count));
  }
}

static void run_child(char** arguments, MPI_Comm parent) {
  if (strcmp(arguments[1], "describe") == 0) {
    char directory[4096];
    printf("child rank=%d application=%d argument=%s has_own_directory=%d\n", get_world_rank(),
           get_attribute(MPI_APPNUM), arguments[2],
           strcmp(getcwd(directory, sizeof directory), "/usr") == 0);
  } else if (strcmp(arguments[1], "nested") == 0) {
    printf("child sum=%d\n", spawn_children(program_path, "quiet", 3));
  }
  exchange_ranks(&parent);
}

int main(int argument_count, char** arguments) {
  program_path = arguments[0];
  /* The tests kill a node while its child ranks wait here. */
  if (strcmp(arguments[1], "stall") == 0 && argument_count == 2) {
    printf("stalled %s\n", getenv("BANYAN_DAEMON_PID"));
    fflush(stdout);
    if (strcmp(getenv("BANYAN_RANK"), "0") != 0) pause();
  }
  if (strcmp(arguments[1], "crash") == 0 && argument_count == 2) raise(SIGKILL);
  MPI_Init(&argument_count, &arguments);
  MPI_Comm parent = MPI_COMM_NULL;
  MPI_Comm_get_parent(&parent);
  if (parent == MPI_COMM_NULL) {
    run_parent(arguments[1], argument_count > 2 ? atoi(arguments[2]) : 1);
  } else {
    run_child(arguments, parent);
  }
  MPI_Finalize();
  return 0;
}
