/* Each rank puts argv[1] bytes and fences. At a signal file the first argv[3] ranks put argv[2]
   bytes, and all fence again. Nobody gets more than one value. */
#include "rank_support.h"

int main(int argc, char** argv) {
  if (argc < 4) return 2;
  const size_t second_size = strtoul(argv[2], NULL, 10);
  initialize_rank();
  record_step("started");
  wait_for_file("start_first_fence");
  put_value("first", strtoul(argv[1], NULL, 10));
  CHECK(banyan_fence(NULL, NULL));
  record_step("first_fence");
  wait_for_file("start_second_fence");
  if (job.rank < strtoul(argv[3], NULL, 10)) put_value("second", second_size);
  const banyan_status_t status = banyan_fence(NULL, NULL);
  if (job.rank == 0) printf("second fence: %s\n", banyan_strerror(status));
  if (status == BANYAN_OK) verify_value(0, "second", second_size);
  return banyan_finalize();
}
