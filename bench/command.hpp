// The subcommands of banyan-bench and their error handling.
#pragma once

#include <banyan.h>

#include <cstdint>

namespace banyan::bench {

// argv[0] is the subcommand's name. Returns the exit status.
int run_wireup(int argc, char** argv);

// Prints the usage text, to stdout if exit_status is 0.
[[noreturn]] void exit_with_usage(int exit_status = 2);

// Prints a printf-style message and exits with status 1.
[[noreturn, gnu::format(printf, 1, 2)]] void exit_with_error(const char* format, ...);

// Exits with a usage error unless `text` is a decimal integer of at most `maximum`.
uint64_t parse_integer(const char* option_name, const char* text, uint64_t maximum);

inline void check_status(banyan_status_t status, const char* function_name) {
  if (status != BANYAN_OK) exit_with_error("%s: %s", function_name, banyan_strerror(status));
}

}  // namespace banyan::bench
