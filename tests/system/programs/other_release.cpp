// Imitates the handshake of another release.
//   other_release library VERSION   as a rank: announces VERSION, and exits when the session closes
//   other_release daemon MIN MAX    prints the result of banyan_init under a daemon with that range
#include <banyan.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <string>

#include "rank_abi/rank_generated.h"
#include "rank_abi/rank_protocol.hpp"
#include "wire/frame.hpp"

namespace banyan {
namespace {

void check_condition(bool condition) {
  if (!condition) std::abort();
}

void write_frame(int socket, const Frame& frame) {
  const Bytes bytes = encode_frame(frame);
  check_condition(write(socket, bytes.data(), bytes.size()) == std::ssize(bytes));
}

void set_variable(const char* name, uint64_t value) {
  setenv(name, std::to_string(value).c_str(), /*replace=*/1);
}

void imitate_library(uint32_t version) {
  const char* text = std::getenv(kSessionSocketVariable);
  check_condition(text != nullptr);
  const int socket = std::stoi(text);
  write_frame(socket, make_frame(wire::rank::InitializeT{.protocol_version = version}));
  for (char byte = 0; read(socket, &byte, 1) > 0;) continue;
}

void imitate_daemon(uint32_t min_version, uint32_t max_version) {
  std::array<int, 2> session{};
  std::array<int, 2> events{};
  struct stat status {};
  const int store = memfd_create("store", 0);
  check_condition(socketpair(AF_UNIX, SOCK_STREAM, 0, session.data()) == 0 &&
                  socketpair(AF_UNIX, SOCK_STREAM, 0, events.data()) == 0 &&
                  fstat(session[1], &status) == 0 && ftruncate(store, getpagesize()) == 0);
  set_variable(kSessionSocketVariable, session[1]);
  set_variable(kSessionInodeVariable, status.st_ino);
  set_variable(kEventSocketVariable, events[1]);
  set_variable(kStoreDescriptorVariable, store);
  set_variable(kResultPageVariable, dup(store));
  write_frame(session[0], make_frame(wire::rank::WelcomeT{.map = {{0, 1, 1}},
                                                          .min_protocol_version = min_version,
                                                          .max_protocol_version = max_version}));
  std::puts(banyan_strerror(banyan_init()));
}

}  // namespace
}  // namespace banyan

int main(int argc, char** argv) {
  if (argc == 3 && std::string_view(argv[1]) == "library") {
    banyan::imitate_library(std::stoul(argv[2]));
    return EXIT_FAILURE;
  }
  banyan::check_condition(argc == 4);
  banyan::imitate_daemon(std::stoul(argv[2]), std::stoul(argv[3]));
}
