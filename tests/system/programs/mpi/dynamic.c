// MPI's dynamic processes. The first argument is a scenario; see main.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#define CHECK(condition)                                      \
  do {                                                        \
    if (!(condition)) {                                       \
      fprintf(stderr, "line %d: %s\n", __LINE__, #condition); \
      exit(2);                                                \
    }                                                         \
  } while (0)

static int rank;

static void print_line(const char* line) {
  puts(line);
  fflush(stdout);
}

// Every rank sends to every rank of the other side, and then all add their ranks in the union.
static void exchange_messages(MPI_Comm other_side, const char* role, int is_second) {
  int size = 0;
  MPI_Comm_remote_size(other_side, &size);
  int own_rank = 0;
  MPI_Comm_rank(other_side, &own_rank);
  int* ranks = calloc(size, sizeof(int));
  MPI_Allgather(&own_rank, 1, MPI_INT, ranks, 1, MPI_INT, other_side);
  for (int peer = 0; peer < size; ++peer) {
    CHECK(ranks[peer] == peer);
    int received_rank = -1;
    MPI_Sendrecv(&own_rank, 1, MPI_INT, peer, 0, &received_rank, 1, MPI_INT, peer, 0, other_side,
                 MPI_STATUS_IGNORE);
    CHECK(received_rank == peer);
  }
  free(ranks);
  MPI_Comm all;
  MPI_Intercomm_merge(other_side, is_second, &all);
  int sum = 0;
  MPI_Comm_rank(all, &sum);
  MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_INT, MPI_SUM, all);
  MPI_Comm_free(&all);
  printf("%s %d: remote_size=%d sum=%d\n", role, rank, size, sum);
  fflush(stdout);
}

// With "stay" the ranks remain connected for ever.
static void use_connection(MPI_Comm other_side, const char* role, int is_second, const char* mode) {
  exchange_messages(other_side, role, is_second);
  while (strcmp(mode, "stay") == 0) pause();
  MPI_Comm_disconnect(&other_side);
}

static void accept_clients(int client_count, const char* mode) {
  char port[MPI_MAX_PORT_NAME] = "";
  if (rank == 0) {
    MPI_Open_port(MPI_INFO_NULL, port);
    MPI_Publish_name("service", MPI_INFO_NULL, port);
    print_line("published");
  }
  for (int index = 0; index < client_count; ++index) {
    MPI_Comm client;
    MPI_Comm_accept(port, MPI_INFO_NULL, 0, MPI_COMM_WORLD, &client);
    use_connection(client, "server", 0, mode);
  }
  if (rank == 0) MPI_Unpublish_name("service", MPI_INFO_NULL, port);
}

static void connect_to_server(const char* mode) {
  char port[MPI_MAX_PORT_NAME] = "";
  if (rank == 0) MPI_Lookup_name("service", MPI_INFO_NULL, port);
  // The root then waits for the other ranks, while the server waits in its own PMIx_Connect.
  if (rank > 0 && strcmp(mode, "late") == 0) {
    print_line("late");
    pause();
  }
  MPI_Comm server;
  MPI_Comm_connect(port, MPI_INFO_NULL, 0, MPI_COMM_WORLD, &server);
  use_connection(server, "client", 1, mode);
  if (strcmp(mode, "early_crash") == 0) raise(SIGKILL);
  if (strcmp(mode, "crash") != 0) return;
  MPI_Finalize();  // otherwise Open MPI 5 aborts the server when a socket is reset
  raise(SIGKILL);
}

static void look_up_missing_name(void) {
  char port[MPI_MAX_PORT_NAME] = "";
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
  CHECK(MPI_Lookup_name("service", MPI_INFO_NULL, port) != MPI_SUCCESS);
}

// The socket is a Unix one with an abstract `name`.
static void join_peer(const char* name, int is_listener) {
  struct sockaddr_un address = {.sun_family = AF_UNIX};
  strncpy(address.sun_path + 1, name, sizeof address.sun_path - 2);
  int descriptor = socket(AF_UNIX, SOCK_STREAM, 0);
  if (is_listener) {
    CHECK(bind(descriptor, (struct sockaddr*)&address, sizeof address) == 0);
    CHECK(listen(descriptor, 1) == 0);
    print_line("listening");
    descriptor = accept(descriptor, NULL, NULL);
  } else {
    CHECK(connect(descriptor, (struct sockaddr*)&address, sizeof address) == 0);
  }
  MPI_Comm peer;
  MPI_Comm_join(descriptor, &peer);
  use_connection(peer, "joined", !is_listener, "");
}

static void spawn_children(char* program, int child_count, int round_count, char* mode) {
  for (int round = 0; round < round_count; ++round) {
    MPI_Comm children;
    char* arguments[] = {"child", mode, NULL};
    MPI_Comm_spawn(program, arguments, child_count, MPI_INFO_NULL, 0, MPI_COMM_WORLD, &children,
                   MPI_ERRCODES_IGNORE);
    use_connection(children, "parent", 0, mode);
  }
}

static void spawn_two_programs(char* program, const char* directory) {
  char* programs[] = {program, program};
  char* first_arguments[] = {"describe", "a b", NULL};
  char* second_arguments[] = {"describe", "100%", NULL};
  char** arguments[] = {first_arguments, second_arguments};
  const int counts[] = {1, 2};
  MPI_Info infos[] = {MPI_INFO_NULL, MPI_INFO_NULL};
  MPI_Info_create(&infos[1]);
  MPI_Info_set(infos[1], "wdir", directory);
  MPI_Comm children;
  MPI_Comm_spawn_multiple(2, programs, arguments, counts, infos, 0, MPI_COMM_WORLD, &children,
                          MPI_ERRCODES_IGNORE);
  MPI_Info_free(&infos[1]);
  use_connection(children, "parent", 0, "");
}

static int get_attribute(int key) {
  int* value = NULL;
  int is_set = 0;
  MPI_Comm_get_attr(MPI_COMM_WORLD, key, (void*)&value, &is_set);
  return is_set ? *value : -1;
}

static void serve_parent(const char* mode) {
  MPI_Comm parent;
  MPI_Comm_get_parent(&parent);
  CHECK(parent != MPI_COMM_NULL);
  use_connection(parent, "child", 1, mode);
}

static void describe_child(const char* argument) {
  char directory[4096] = "";
  CHECK(getcwd(directory, sizeof directory) != NULL);
  printf("program %d: application=%d universe=%d argument=%s directory=%s\n", rank,
         get_attribute(MPI_APPNUM), get_attribute(MPI_UNIVERSE_SIZE), argument, directory);
  serve_parent("");
}

// The two children are joined through their parent, and never connect to each other.
static void link_siblings(char* program, const char* role) {
  const int is_parent = strcmp(role, "parent") == 0;
  const int is_first = strcmp(role, "first") == 0;
  MPI_Comm links[2] = {MPI_COMM_NULL, MPI_COMM_NULL};
  MPI_Comm unions[2] = {MPI_COMM_NULL, MPI_COMM_NULL};
  for (int index = 0; index < (is_parent ? 2 : 1); ++index) {
    char* arguments[] = {"siblings", index == 0 ? "first" : "second", NULL};
    if (is_parent) {
      MPI_Comm_spawn(program, arguments, 1, MPI_INFO_NULL, 0, MPI_COMM_WORLD, &links[index],
                     MPI_ERRCODES_IGNORE);
    } else {
      MPI_Comm_get_parent(&links[index]);
    }
    MPI_Intercomm_merge(links[index], !is_parent, &unions[index]);
  }
  MPI_Comm other_side;
  if (is_parent || is_first) {
    MPI_Intercomm_create(unions[0], 0, unions[1], 1, 7, &other_side);
  } else {
    MPI_Intercomm_create(MPI_COMM_WORLD, 0, unions[0], 0, 7, &other_side);
  }
  exchange_messages(other_side, role, !is_parent && !is_first);
  MPI_Comm_free(&other_side);
  for (int index = 0; index < (is_parent ? 2 : 1); ++index) {
    MPI_Comm_free(&unions[index]);
    MPI_Comm_disconnect(&links[index]);
  }
}

static void spawn_with_errors(char* program, int child_count) {
  MPI_Comm children;
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  CHECK(MPI_Comm_spawn(program, MPI_ARGV_NULL, child_count, MPI_INFO_NULL, 0, MPI_COMM_WORLD,
                       &children, MPI_ERRCODES_IGNORE) != MPI_SUCCESS);
  print_line("spawn failed");
}

static int parse_count(const char* text) { return (int)strtol(text, NULL, 10); }

int main(int count, char** arguments) {
  MPI_Init(&count, &arguments);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const char* scenario = arguments[1];
  char* first = count > 2 ? arguments[2] : "";
  char* second = count > 3 ? arguments[3] : "";
  if (strcmp(scenario, "server") == 0) {
    accept_clients(parse_count(first), second);
  } else if (strcmp(scenario, "client") == 0) {
    connect_to_server(first);
  } else if (strcmp(scenario, "missing-name") == 0) {
    look_up_missing_name();
  } else if (strcmp(scenario, "join") == 0) {
    join_peer(first, strcmp(second, "listen") == 0);
  } else if (strcmp(scenario, "spawn") == 0) {
    spawn_children(arguments[0], parse_count(first), parse_count(second),
                   count > 4 ? arguments[4] : "disconnect");
  } else if (strcmp(scenario, "spawn-multiple") == 0) {
    spawn_two_programs(arguments[0], first);
  } else if (strcmp(scenario, "spawn-error") == 0) {
    spawn_with_errors(first, parse_count(second));
  } else if (strcmp(scenario, "child") == 0) {
    serve_parent(first);
  } else if (strcmp(scenario, "describe") == 0) {
    describe_child(first);
  } else {
    CHECK(strcmp(scenario, "siblings") == 0);
    link_siblings(arguments[0], first);
  }
  return MPI_Finalize();
}
