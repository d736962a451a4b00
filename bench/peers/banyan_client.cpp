#include <banyan.h>
#include <err.h>

#include <cstdlib>

#include "client.hpp"

namespace banyan::bench {
namespace {

constexpr const char* kKey = "workload";

void check_status(int status, const char* function_name) {
  if (status != BANYAN_OK) errx(EXIT_FAILURE, "%s returned status %d", function_name, status);
}

}  // namespace

JobPosition initialize_client() {
  banyan_job_info_t job{};
  check_status(banyan_init(), "banyan_init");
  check_status(banyan_get_job_info(&job), "banyan_get_job_info");
  return {job.rank, job.rank_count};
}

void put_value(const Value& value) {
  check_status(banyan_put(kKey, value.data(), value.size()), "banyan_put");
}

void run_fence(bool) { check_status(banyan_fence(nullptr, nullptr), "banyan_fence"); }

std::span<const uint8_t> get_value(uint32_t rank) {
  const void* data = nullptr;
  size_t size = 0;
  check_status(banyan_get(rank, kKey, &data, &size), "banyan_get");
  return {static_cast<const uint8_t*>(data), size};
}

void finalize_client() { check_status(banyan_finalize(), "banyan_finalize"); }

}  // namespace banyan::bench
