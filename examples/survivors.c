/* Runs 20 steps that each end with a fence. When ranks die, the survivors repeat the step without
 * them. Kill a node's daemon while it runs:
 *
 *   cc survivors.c $(pkg-config --cflags --libs banyan) -o survivors
 *   banyan run --local-nodes 4 --ppn 2 ./survivors
 */
#include <banyan.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static void check_status(banyan_status_t status) {
  if (status == BANYAN_OK) return;
  fprintf(stderr, "survivors: %s\n", banyan_strerror(status));
  exit(EXIT_FAILURE);
}

/* Each range of `members` holds one rank. */
static void remove_ranks(banyan_rank_set_t* members, banyan_rank_range_t lost) {
  size_t kept_count = 0;
  for (size_t index = 0; index < members->range_count; ++index) {
    const banyan_rank_t rank = members->ranges[index].first;
    if (rank < lost.first || rank >= lost.first + lost.count) {
      members->ranges[kept_count++] = members->ranges[index];
    }
  }
  members->range_count = kept_count;
}

int main(void) {
  banyan_job_info_t job;
  check_status(banyan_init());
  check_status(banyan_get_job_info(&job));
  banyan_rank_set_t members = {calloc(job.rank_count, sizeof *members.ranges), job.rank_count};
  if (members.ranges == NULL) return EXIT_FAILURE;
  for (banyan_rank_t rank = 0; rank < job.rank_count; ++rank) {
    members.ranges[rank] = (banyan_rank_range_t){rank, 1};
  }

  for (int step = 1; step <= 20;) {
    usleep(100000); /* the step's computation */
    banyan_rank_set_t lost_ranks;
    const banyan_status_t status = banyan_fence(&members, &lost_ranks);
    if (status == BANYAN_ERR_RANKS_LOST) {
      /* Every survivor gets the same lost_ranks, so all pass the same set to the next fence. */
      for (size_t index = 0; index < lost_ranks.range_count; ++index) {
        remove_ranks(&members, lost_ranks.ranges[index]);
      }
      banyan_free_rank_set(&lost_ranks);
      continue;
    }
    check_status(status);
    if (job.rank == members.ranges[0].first) {
      printf("step %d: %zu ranks\n", step, members.range_count);
      fflush(stdout);
    }
    ++step;
  }

  free(members.ranges);
  check_status(banyan_finalize());
  return EXIT_SUCCESS;
}
