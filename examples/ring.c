/* Each rank publishes a name, reads the next rank's name and sends that rank a greeting.
 *
 *   cc ring.c $(pkg-config --cflags --libs banyan) -o ring
 *   banyan run --local-nodes 2 --ppn 2 ./ring
 */
#include <banyan.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static void check_status(banyan_status_t status) {
  if (status == BANYAN_OK) return;
  fprintf(stderr, "ring: %s\n", banyan_strerror(status));
  exit(EXIT_FAILURE);
}

int main(void) {
  banyan_job_info_t job;
  check_status(banyan_init());
  check_status(banyan_get_job_info(&job));

  char name[64];
  snprintf(name, sizeof name, "rank %u on node %u", job.rank, job.node_index);
  check_status(banyan_put("name", name, strlen(name) + 1));
  check_status(banyan_fence(NULL, NULL));

  const banyan_rank_t next_rank = (job.rank + 1) % job.rank_count;
  const void* next_name = NULL;
  size_t size = 0;
  check_status(banyan_get(next_rank, "name", &next_name, &size));

  char greeting[160];
  snprintf(greeting, sizeof greeting, "%s greets %s", name, (const char*)next_name);
  check_status(banyan_send(next_rank, 0, greeting, strlen(greeting) + 1, NULL));

  banyan_message_t message;
  check_status(banyan_recv(BANYAN_ANY_RANK, BANYAN_NO_TIMEOUT, &message));
  puts(message.data);
  banyan_free_message(&message);

  check_status(banyan_finalize());
  return EXIT_SUCCESS;
}
