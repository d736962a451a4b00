// Takes one rank's part in `banyan-bench wireup --seed 0`, with one bit of its value inverted.
#include <banyan.h>

#include <array>

#include "value_generator.hpp"

int main() {
  banyan_job_info_t job{};
  if (banyan_init() != BANYAN_OK || banyan_get_job_info(&job) != BANYAN_OK) return 3;
  std::array<uint8_t, 2048> value{};
  banyan::bench::generate_value(0, job.rank, value);
  value.back() ^= 1;
  banyan_put("wireup", value.data(), value.size());
  banyan_fence(nullptr, nullptr);
  banyan_fence(nullptr, nullptr);
  banyan_finalize();
  return 0;
}
