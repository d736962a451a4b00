// Rank 0 creates the file `delivered` once its message has reached the daemon of rank 1, which
// prints it.
#include <banyan.h>
#include <stdio.h>

int main(void) {
  banyan_job_info_t job;
  if (banyan_init() != BANYAN_OK || banyan_get_job_info(&job) != BANYAN_OK) return 99;
  if (job.rank == 0) {
    if (banyan_send(1, 0, "early", sizeof("early"), NULL) != BANYAN_OK ||
        banyan_flush(-1, NULL) != BANYAN_OK)
      return 1;
    FILE* file = fopen("delivered", "w");
    if (file == NULL || fclose(file) != 0) return 1;
  } else {
    banyan_message_t message;
    if (banyan_recv(0, 10000, &message) != BANYAN_OK) return 1;
    puts(message.data);
    banyan_free_message(&message);
  }
  return banyan_fence(NULL, NULL) != BANYAN_OK || banyan_finalize() != BANYAN_OK;
}
