// An MPI program that runs its arguments as steps: init, finalize, barrier, abort:CODE, ring,
// locality, session_open, session_close, kill_node, and with -DUSE_LIBBANYAN banyan_init,
// banyan_fence, banyan_finalize.
#include <mpi.h>
#ifdef USE_LIBBANYAN
#include <banyan.h>
#endif

#include "mpi_step_parser.h"

int main(int argument_count, char** arguments) {
  setvbuf(stdout, NULL, _IOLBF, 0);
  int rank = atoi(getenv("BANYAN_RANK")), size = atoi(getenv("BANYAN_SIZE"));
  for (int index = 1; index < argument_count; ++index) {
    struct step step = parse_step(arguments[index], rank);
    if (has_name(step, "init")) MPI_Init(NULL, NULL);
    if (has_name(step, "finalize")) MPI_Finalize();
    if (has_name(step, "barrier")) MPI_Barrier(MPI_COMM_WORLD);
    if (has_name(step, "abort")) MPI_Abort(MPI_COMM_WORLD, atoi(step.first));
    if (has_name(step, "print")) printf("rank %d %s\n", rank, step.first);
    if (has_name(step, "ring")) {
      int source = (rank + size - 1) % size, received;
      MPI_Sendrecv(&rank, 1, MPI_INT, (rank + 1) % size, 0, &received, 1, MPI_INT, source, 0,
                   MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      if (received != source) MPI_Abort(MPI_COMM_WORLD, 98);
    }
    if (has_name(step, "locality")) {
      MPI_Comm node;
      int node_size;
      MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &node);
      MPI_Comm_size(node, &node_size);
      MPI_Comm_free(&node);
      if (node_size != atoi(getenv("BANYAN_LOCAL_SIZE"))) {
        printf("rank %d wrong node size %d, expected %s\n", rank, node_size,
               getenv("BANYAN_LOCAL_SIZE"));
      }
    }
    if (has_name(step, "kill_node")) kill(atoi(getenv("BANYAN_DAEMON_PID")), SIGKILL), pause();
#ifdef USE_LIBBANYAN
    if (has_name(step, "banyan_init") && banyan_init() != BANYAN_OK) return 99;
    if (has_name(step, "banyan_fence"))
      printf("rank %d banyan_fence status=%d\n", rank, banyan_fence(NULL, NULL));
    if (has_name(step, "banyan_finalize")) banyan_finalize();
#endif
#ifdef MPI_SESSION_NULL
    static MPI_Session session;
    if (has_name(step, "session_open")) {
      MPI_Group group;
      MPI_Comm world;
      MPI_Session_init(MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &session);
      MPI_Group_from_session_pset(session, "mpi://WORLD", &group);
      MPI_Comm_create_from_group(group, "world", MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &world);
      MPI_Barrier(world);
      MPI_Comm_free(&world);
      MPI_Group_free(&group);
    }
    if (has_name(step, "session_close")) MPI_Session_finalize(&session);
#endif
  }
  return 0;
}
