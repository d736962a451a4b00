/* Runs its arguments as calls, and prints each status. An argument is [RANK/]CALL[:INDEX[:TEXT]].
   INDEX selects a port and a communicator; communicator 9 is the parent. */
#define _GNU_SOURCE
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static char ports[10][MPI_MAX_PORT_NAME];
static MPI_Comm communicators[10];

/* `text` is COUNT:CALL,CALL,... */
static int spawn_ranks(char* program, char* text, MPI_Comm* communicator) {
  const int rank_count = atoi(strsep(&text, ":"));
  char* arguments[32] = {NULL};
  for (int index = 0; text != NULL; ++index) arguments[index] = strsep(&text, ",");
  return MPI_Comm_spawn(program, arguments, rank_count, MPI_INFO_NULL, 0, MPI_COMM_WORLD,
                        communicator, MPI_ERRCODES_IGNORE);
}

int main(int argc, char** argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_get_parent(&communicators[9]);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
  for (int argument_index = 1; argument_index < argc; ++argument_index) {
    char* text = strdup(argv[argument_index]);
    if (*text >= '0' && *text <= '9' && atoi(strsep(&text, "/")) != rank) continue;
    const char* call = strsep(&text, ":");
    const char* parameter = strsep(&text, ":");
    const int index = parameter == NULL ? 0 : atoi(parameter) % 10;
    MPI_Comm* communicator = &communicators[index];
    int status = 0, value = 0;
    if (!strcmp(call, "open")) status = MPI_Open_port(MPI_INFO_NULL, ports[index]);
    if (!strcmp(call, "publish")) status = MPI_Publish_name(text, MPI_INFO_NULL, ports[index]);
    if (!strcmp(call, "lookup")) status = MPI_Lookup_name(text, MPI_INFO_NULL, ports[index]);
    if (!strcmp(call, "accept"))
      status = MPI_Comm_accept(ports[index], MPI_INFO_NULL, 0, MPI_COMM_WORLD, communicator);
    if (!strcmp(call, "connect"))
      status = MPI_Comm_connect(ports[index], MPI_INFO_NULL, 0, MPI_COMM_WORLD, communicator);
    if (!strcmp(call, "disconnect")) status = MPI_Comm_disconnect(communicator);
    if (!strcmp(call, "spawn")) status = spawn_ranks(argv[0], text, communicator);
    if (!strcmp(call, "barrier"))
      status = MPI_Barrier(parameter == NULL ? MPI_COMM_WORLD : *communicator);
    if (!strcmp(call, "receive"))
      status = MPI_Recv(&value, 1, MPI_INT, 0, 0, *communicator, MPI_STATUS_IGNORE);
    if (!strcmp(call, "run")) status = system(parameter);
    if (!strcmp(call, "sleep")) usleep(atof(parameter) * 1e6);
    if (!strcmp(call, "create")) fclose(fopen(parameter, "w"));
    if (!strcmp(call, "crash")) raise(SIGKILL);
    if (!strcmp(call, "exit")) exit(0);
    while (!strcmp(call, "await") && access(parameter, F_OK) != 0) usleep(10000);
    const int has_port = status == 0 && (!strcmp(call, "open") || !strcmp(call, "lookup"));
    printf("%s status=%d%s%s\n", argv[argument_index], status, has_port ? " port=" : "",
           has_port ? ports[index] : "");
    fflush(stdout);
  }
  return MPI_Finalize();
}
