#pragma once

#include <span>
#include <string>
#include <vector>

namespace banyan::cli {

// The names of those GPU lists in `environment`, such as CUDA_VISIBLE_DEVICES, that the user has
// set: they differ from the list that the scheduler sets for the GPUs that it has assigned here.
std::vector<std::string> find_user_gpu_lists(std::span<const std::string> environment);

}  // namespace banyan::cli
