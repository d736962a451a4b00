// An MPI program whose first argument selects what it does between MPI_Init and MPI_Finalize.
#include <err.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static int rank;
static int size;

static int get_application_number(void) {
  int* application = NULL;
  int has_application = 0;
  MPI_Comm_get_attr(MPI_COMM_WORLD, MPI_APPNUM, (void*)&application, &has_application);
  return has_application ? *application : -1;
}

// Prints what MPI and a reduction through shared memory and the network say about this rank.
static void describe_rank(MPI_Comm world, int application) {
  MPI_Comm node;
  MPI_Comm_split_type(world, MPI_COMM_TYPE_SHARED, rank, MPI_INFO_NULL, &node);
  int node_size = 0;
  int node_sum = 0;
  int world_sum = 0;
  MPI_Comm_size(node, &node_size);
  MPI_Allreduce(&rank, &node_sum, 1, MPI_INT, MPI_SUM, node);
  MPI_Allreduce(&rank, &world_sum, 1, MPI_INT, MPI_SUM, world);
  MPI_Comm_free(&node);
  char line[128];
  snprintf(line, sizeof line, "rank=%d size=%d sum=%d node_size=%d node_sum=%d application=%d\n",
           rank, size, world_sum, node_size, node_sum, application);
  fputs(line, stdout);
}

// MPICH 4.0 cannot create such communicators without MPI_Init.
#if defined(MPI_SESSION_NULL) && (!defined(MPICH_NUMVERSION) || MPICH_NUMVERSION >= 40100000)
// Describes the rank without MPI_Init. Odd ranks first create a communicator of their own, so that
// the ranks number their communicators differently.
static int describe_session(void) {
  MPI_Session session;
  MPI_Group world_group;
  MPI_Comm communicator;
  MPI_Session_init(MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &session);
  MPI_Group_from_session_pset(session, "mpi://WORLD", &world_group);
  MPI_Group_rank(world_group, &rank);
  MPI_Group_size(world_group, &size);
  MPI_Comm odd_communicator = MPI_COMM_NULL;
  if (rank % 2 == 1) {
    MPI_Group odd_group;
    MPI_Group_range_incl(world_group, 1, (int[][3]){{1, size - 1, 2}}, &odd_group);
    MPI_Comm_create_from_group(odd_group, "odd", MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL,
                               &odd_communicator);
    MPI_Barrier(odd_communicator);
    MPI_Group_free(&odd_group);
  }
  MPI_Comm_create_from_group(world_group, "world", MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL,
                             &communicator);
  describe_rank(communicator, 0);
  if (odd_communicator != MPI_COMM_NULL) MPI_Comm_free(&odd_communicator);
  MPI_Comm_free(&communicator);
  MPI_Group_free(&world_group);
  return MPI_Session_finalize(&session);
}
#else
static int describe_session(void) { errx(EXIT_FAILURE, "the library has no sessions"); }
#endif

// Creates a ring whose ranks the library may reorder, and checks its edges.
static void reorder_ring(void) {
  const int degree = 1;
  int next = (rank + 1) % size;
  int previous = 0;
  int weight = 1;
  MPI_Comm ring;
  MPI_Dist_graph_create(MPI_COMM_WORLD, 1, &rank, &degree, &next, &weight, MPI_INFO_NULL, 1, &ring);
  MPI_Dist_graph_neighbors(ring, 1, &previous, &weight, 1, &next, &weight);
  int sum = 0;
  MPI_Allreduce(&previous, &sum, 1, MPI_INT, MPI_SUM, ring);
  if (sum != size * (size - 1) / 2) errx(EXIT_FAILURE, "the predecessors add up to %d", sum);
  MPI_Comm_free(&ring);
}

static void spawn_child(char* program) {
  MPI_Comm children;
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  const int status = MPI_Comm_spawn(program, MPI_ARGV_NULL, 1, MPI_INFO_NULL, 0, MPI_COMM_WORLD,
                                    &children, MPI_ERRCODES_IGNORE);
  printf("spawn %s\n", status == MPI_SUCCESS ? "succeeded" : "failed");
}

// Rank 0 accepts a connection of all other ranks.
static void connect_ranks(void) {
  char port[MPI_MAX_PORT_NAME] = "";
  MPI_Comm side;
  MPI_Comm other_side;
  MPI_Comm_split(MPI_COMM_WORLD, rank > 0, 0, &side);
  if (rank == 0) MPI_Open_port(MPI_INFO_NULL, port);
  MPI_Bcast(port, sizeof port, MPI_CHAR, 0, MPI_COMM_WORLD);
  (rank == 0 ? MPI_Comm_accept : MPI_Comm_connect)(port, MPI_INFO_NULL, 0, side, &other_side);
  int remote_size = 0;
  MPI_Comm_remote_size(other_side, &remote_size);
  printf("remote_size=%d\n", remote_size);
  MPI_Comm_disconnect(&other_side);
}

static void print_hardware_communicators(void) {
#ifdef OPEN_MPI
  const int types[] = {OMPI_COMM_TYPE_SOCKET, OMPI_COMM_TYPE_NUMA, OMPI_COMM_TYPE_L3CACHE,
                       OMPI_COMM_TYPE_CORE};
  int sizes[4];
  for (int index = 0; index < 4; ++index) {
    MPI_Comm part;
    MPI_Comm_split_type(MPI_COMM_WORLD, types[index], rank, MPI_INFO_NULL, &part);
    MPI_Comm_size(part, &sizes[index]);
    MPI_Comm_free(&part);
  }
  printf("socket=%d numa=%d l3=%d core=%d\n", sizes[0], sizes[1], sizes[2], sizes[3]);
#endif
}

// Rank 1 dies. MPI_Finalize would wait for it in some libraries.
static void outlive_rank(void) {
  MPI_Barrier(MPI_COMM_WORLD);
  usleep(rank == 1 ? 300000 : 1000000);
  if (rank == 1) _exit(3);
  fputs("survived\n", stdout);
  exit(EXIT_SUCCESS);
}

// Holds a shared memory window until the rank is killed.
static void wait_forever(void) {
  MPI_Comm node;
  MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, rank, MPI_INFO_NULL, &node);
  char* memory = NULL;
  MPI_Win window;
  MPI_Win_allocate_shared(4096, 1, MPI_INFO_NULL, node, (void*)&memory, &window);
  MPI_Barrier(MPI_COMM_WORLD);
  fputs("ready\n", stdout);
  fflush(stdout);
  for (;;) pause();
}

static void abort_job(int exit_code) {
  if (rank != size - 1) pause();
  fputs("aborting\n", stdout);
  fflush(stdout);
  MPI_Abort(MPI_COMM_WORLD, exit_code);
}

int main(int argc, char** argv) {
  if (argc < 2) errx(EXIT_FAILURE, "usage: SCENARIO [EXIT_CODE]");
  const char* scenario = argv[1];
  const int exit_code = argc > 2 ? (int)strtol(argv[2], NULL, 10) : 0;
  if (strcmp(scenario, "session") == 0) return describe_session();
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  if (strcmp(scenario, "describe") == 0) {
    describe_rank(MPI_COMM_WORLD, get_application_number());
  } else if (strcmp(scenario, "reorder") == 0) {
    reorder_ring();
    describe_rank(MPI_COMM_WORLD, get_application_number());
  } else if (strcmp(scenario, "spawn") == 0) {
    spawn_child(argv[0]);
  } else if (strcmp(scenario, "connect") == 0) {
    connect_ranks();
  } else if (strcmp(scenario, "hardware") == 0) {
    print_hardware_communicators();
  } else if (strcmp(scenario, "outlive") == 0) {
    outlive_rank();
  } else if (strcmp(scenario, "wait") == 0) {
    wait_forever();
  } else if (strcmp(scenario, "ignore-sigterm") == 0) {
    signal(SIGTERM, SIG_IGN);
    wait_forever();
  } else if (strcmp(scenario, "abort") == 0) {
    abort_job(exit_code);
  } else if (strcmp(scenario, "exit") == 0) {
    _exit(exit_code);
  } else {
    errx(EXIT_FAILURE, "unknown scenario %s", scenario);
  }
  MPI_Finalize();
  return exit_code;
}
