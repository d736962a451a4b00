// The two formats of `banyan status`.
#pragma once

#include <span>
#include <string>

#include "wire/status_generated.h"

namespace banyan::cli {

std::string format_status_table(std::span<const wire::TreeStatusT> trees);
std::string format_status_json(std::span<const wire::TreeStatusT> trees);

}  // namespace banyan::cli
