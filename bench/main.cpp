// banyan-bench: the rank programs of the benchmarks. Its start-up time is part of every measured
// launch, so it loads only libc and libbanyan.
#include <array>
#include <charconv>
#include <cinttypes>
#include <cstdarg>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <string_view>

#include "command.hpp"

namespace banyan::bench {

void exit_with_usage(int exit_status) {
  std::fputs(
      "usage: banyan-bench wireup --pattern PATTERN [OPTIONS]\n"
      "Run it under `banyan run`. Each rank puts, fences, verifies its peers' values and fences.\n"
      "  --pattern sparse|table|all\n"
      "  --pattern scattered|zipf|run|stride   K peers: uniform, Zipf, consecutive, or a grid "
      "column\n"
      "  --read-count K        default: 150\n"
      "  --reader-interval N   one rank in N reads the pattern, and the others `sparse`; default: "
      "1\n"
      "  --reader-limit N      and only ranks below N read it\n"
      "  --other-read-count K  the others read K uniform peers instead of `sparse`\n"
      "  --key-count N         values per rank; default: 1\n"
      "  --value-size BYTES    default: 2048\n"
      "  --fence-count N       rounds of puts, a fence and reads, each with new keys; default: 1\n"
      "  --uneven-sizes        sizes vary from 1/32 to 32 times that, with about the same mean\n"
      "  --prefetch            name the peers with banyan_prefetch first\n"
      "  --pause-interval N    one daemon in N, on average, pauses for 3 s before the fence\n"
      "  --hold-s SECONDS      sleep at the end\n"
      "  --seed N              default: 0\n",
      exit_status == 0 ? stdout : stderr);
  std::exit(exit_status);
}

void exit_with_error(const char* format, ...) {
  std::array<char, 256> message{};
  va_list arguments;
  va_start(arguments, format);
  std::vsnprintf(message.data(), message.size(), format, arguments);
  va_end(arguments);
  std::fprintf(stderr, "banyan-bench: %s\n", message.data());
  std::exit(EXIT_FAILURE);
}

uint64_t parse_integer(const char* option_name, const char* text, uint64_t maximum) {
  const char* end = text + std::strlen(text);
  uint64_t value = 0;
  const auto result = std::from_chars(text, end, value);
  if (result.ec == std::errc{} && result.ptr == end && value <= maximum) return value;
  std::fprintf(stderr, "banyan-bench: %s must be an integer from 0 to %" PRIu64 ", not '%s'\n",
               option_name, maximum, text);
  exit_with_usage();
}

}  // namespace banyan::bench

int main(int argc, char** argv) {
  const std::string_view subcommand = argc > 1 ? argv[1] : "";
  if (subcommand == "wireup") return banyan::bench::run_wireup(argc - 1, argv + 1);
  if (subcommand == "--help" || subcommand == "-h") banyan::bench::exit_with_usage(EXIT_SUCCESS);
  banyan::bench::exit_with_usage();
}
