// The job of `bench/wireup.py --client ompi`: MPI_Init and MPI_Finalize. It ignores the pattern.
#include <mpi.h>

#include "rank_timing.hpp"

int main(int argc, char** argv) {
  using namespace banyan::bench;
  if (argc != 3) errx(2, "expected the arguments PATTERN SEED");
  RankTiming timing(std::strtoull(argv[2], nullptr, 10));
  MPI_Init(&argc, &argv);
  timing.end_phase(RankPhase::kWiredUp);
  timing.append_record();
  int rank_count = 0;
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  const char* expected_count = std::getenv("BANYAN_SIZE");
  if (expected_count == nullptr || std::strtol(expected_count, nullptr, 10) != rank_count) {
    errx(EXIT_FAILURE, "MPI_COMM_WORLD has %d ranks, which differs from BANYAN_SIZE", rank_count);
  }
  MPI_Finalize();
}
