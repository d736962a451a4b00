/* Usage: gated_exchange TOKEN LATE_RANK GATE_FILE
   Each rank puts TOKEN and sends it to the next rank, prints "ready" and enters a fence; LATE_RANK
   does so only once GATE_FILE exists. The job succeeds if it sees no other value or message. */
#include <banyan.h>
#include <err.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static void check_status(banyan_status_t status, banyan_status_t expected_status) {
  if (status != expected_status) errx(1, "unexpected status: %s", banyan_strerror(status));
}

static void check_token(const char* token, const void* data, size_t size) {
  if (size != strlen(token) || memcmp(data, token, size) != 0) errx(1, "unexpected token");
}

int main(int argc, char** argv) {
  if (argc != 4) errx(2, "expected TOKEN LATE_RANK GATE_FILE");
  const char* token = argv[1];
  banyan_job_info_t info;
  check_status(banyan_init(), BANYAN_OK);
  check_status(banyan_get_job_info(&info), BANYAN_OK);
  const banyan_rank_t next_rank = (info.rank + 1) % info.rank_count;
  check_status(banyan_put("token", token, strlen(token)), BANYAN_OK);
  check_status(banyan_send(next_rank, 0, token, strlen(token), NULL), BANYAN_OK);
  puts("ready");
  fflush(stdout);
  while (info.rank == strtoul(argv[2], NULL, 10) && access(argv[3], F_OK) != 0) usleep(10000);
  check_status(banyan_fence(NULL, NULL), BANYAN_OK);

  for (banyan_rank_t rank = 0; rank < info.rank_count; ++rank) {
    const void* value = NULL;
    size_t size = 0;
    check_status(banyan_get(rank, "token", &value, &size), BANYAN_OK);
    check_token(token, value, size);
  }
  banyan_message_t message;
  check_status(banyan_recv(BANYAN_ANY_RANK, -1, &message), BANYAN_OK);
  check_token(token, message.data, message.size);
  banyan_free_message(&message);
  if (banyan_recv(BANYAN_ANY_RANK, 0, &message) == BANYAN_OK) errx(1, "unexpected message");
  check_status(banyan_finalize(), BANYAN_OK);
  return 0;
}
