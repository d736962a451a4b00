#pragma once

#include <optional>

#include "os/io/io.hpp"

namespace banyan::os {

// A pseudo-terminal in raw mode, which passes every byte unchanged. Once write_end is closed and
// its data is read, a read fails with EIO. Returns nullopt if the machine has none left.
std::optional<Pipe> create_raw_terminal();

}  // namespace banyan::os
