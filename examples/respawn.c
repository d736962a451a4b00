/* Replaces dead ranks, and continues at full size. Needs ULFM, as in Open MPI 5.
   Usage: respawn STEP_COUNT [CRASH_STEP]. Rank 1 crashes before that step. */
#include <mpi.h>
/* mpi.h must come first. */
#include <mpi-ext.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { kMaxAttemptCount = 10, kStepDurationUs = 50000 };

/* A replacement gets it from the survivors. A real program would read a checkpoint too. */
struct State {
  int rank; /* -1 in a replacement that has none yet */
  int size;
  int step;
};

/* Returns whether `status` is a success on every live rank. */
static int agree_on_success(MPI_Comm communicator, int status) {
  int is_success = status == MPI_SUCCESS;
  /* The revocation releases the ranks that wait for a survivor. */
  if (!is_success) MPIX_Comm_revoke(communicator);
  return MPIX_Comm_agree(communicator, &is_success) == MPI_SUCCESS && is_success;
}

/* Gives the replacements, which are the last ranks of `merged`, the state of the dead ranks. */
static int assign_ranks(MPI_Comm merged, struct State* state, MPI_Comm* world) {
  int index, size;
  MPI_Comm_rank(merged, &index);
  MPI_Comm_size(merged, &size);
  int* is_taken = calloc(size + 1, sizeof(int)); /* by rank; then the step */
  if (state->rank >= 0) {
    is_taken[state->rank] = 1;
    is_taken[size] = state->step;
  }
  int status = MPI_Allreduce(MPI_IN_PLACE, is_taken, size + 1, MPI_INT, MPI_MAX, merged);
  for (int rank = 0, last_index = size - 1; state->rank < 0 && rank < size; ++rank) {
    if (!is_taken[rank] && last_index-- == index)
      *state = (struct State){rank, size, is_taken[size]};
  }
  free(is_taken);
  if (!agree_on_success(merged, status)) return MPIX_ERR_PROC_FAILED;
  return MPI_Comm_split(merged, 0, state->rank, world);
}

/* Survivors and replacements call it. Returns whether *world has all of them. */
static int merge_ranks(MPI_Comm intercommunicator, struct State* state, MPI_Comm* world) {
  MPI_Comm merged;
  MPI_Comm_set_errhandler(intercommunicator, MPI_ERRORS_RETURN);
  if (MPI_Intercomm_merge(intercommunicator, state->rank < 0, &merged) != MPI_SUCCESS) {
    MPIX_Comm_revoke(intercommunicator);
    return 0;
  }
  const int is_success = agree_on_success(merged, assign_ranks(merged, state, world));
  MPI_Comm_free(&merged);
  MPI_Comm_free(&intercommunicator);
  return is_success;
}

static void replace_dead_ranks(char** arguments, struct State* state, MPI_Comm* world) {
  MPI_Comm broken = *world;
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    MPI_Comm survivors, intercommunicator;
    int survivor_count;
    MPIX_Comm_shrink(broken, &survivors);
    MPI_Comm_set_errhandler(survivors, MPI_ERRORS_RETURN);
    MPI_Comm_size(survivors, &survivor_count);
    const int status =
        MPI_Comm_spawn(arguments[0], arguments + 1, state->size - survivor_count, MPI_INFO_NULL, 0,
                       survivors, &intercommunicator, MPI_ERRCODES_IGNORE);
    const int is_success =
        agree_on_success(survivors, status) && merge_ranks(intercommunicator, state, world);
    MPI_Comm_free(&survivors);
    if (is_success) {
      MPI_Comm_free(&broken);
      return;
    }
  }
  fprintf(stderr, "cannot replace the dead ranks in %d attempts\n", kMaxAttemptCount);
  MPI_Abort(MPI_COMM_WORLD, EXIT_FAILURE);
}

int main(int argc, char** argv) {
  struct State state = {.rank = -1};
  MPI_Comm world, parent;
  MPI_Init(&argc, &argv);
  const int step_count = argc > 1 ? atoi(argv[1]) : 1;
  const int crash_step = argc > 2 ? atoi(argv[2]) : -1;
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_get_parent(&parent);
  const int is_replacement = parent != MPI_COMM_NULL;
  if (is_replacement) {
    /* After a failure, the survivors spawn another replacement. */
    if (!merge_ranks(parent, &state, &world)) return EXIT_FAILURE;
  } else {
    MPI_Comm_dup(MPI_COMM_WORLD, &world);
    MPI_Comm_rank(world, &state.rank);
    MPI_Comm_size(world, &state.size);
  }
  for (int is_new_world = 1; state.step < step_count;) {
    if (state.step == crash_step && state.rank == 1 && !is_replacement) raise(SIGKILL);
    int rank_sum;
    if (!agree_on_success(world,
                          MPI_Allreduce(&state.rank, &rank_sum, 1, MPI_INT, MPI_SUM, world))) {
      replace_dead_ranks(argv, &state, &world);
      is_new_world = 1;
      continue;
    }
    if (is_new_world && state.rank == 0) {
      printf("step %d: %d ranks add up to %d\n", state.step, state.size, rank_sum);
      fflush(stdout);
    }
    is_new_world = 0;
    ++state.step;
    usleep(kStepDurationUs);
  }
  MPI_Comm_free(&world);
  return MPI_Finalize();
}
