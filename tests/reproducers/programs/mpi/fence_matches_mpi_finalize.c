#include "../client_common.h"

#include <mpi.h>

/* Both ranks use MPI and libbanyan. Rank 1 finalizes both without entering rank 0's fence. */
int main(int argc, char** argv) {
  if (!is_control()) MPI_Init(&argc, &argv);
  if (initialize_rank().rank == 0) {
    banyan_message_t message;
    banyan_request_t request;
    banyan_status_t statuses[3];
    const char* names[] = {"receive from", "send to", "fence with"};
    statuses[0] = banyan_recv(1, 12000, &message);
    statuses[1] = banyan_send(1, 0, "x", 1, &request);
    if (statuses[1] == BANYAN_OK) statuses[1] = banyan_wait(request, 12000);
    statuses[2] = banyan_fence(NULL, NULL);
    for (int index = 0; index < 3; ++index) {
      printf("%s %s the finalized rank 1: %s\n",
             statuses[index] == BANYAN_ERR_RANKS_LOST ? "PASS" : "FAULT", names[index],
             banyan_strerror(statuses[index]));
    }
  }
  banyan_finalize();
  if (!is_control()) MPI_Finalize();
}
