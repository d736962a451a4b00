// libpmi: gets read the mapped store if they can, and everything else is a request on PMI_FD.
#include <banyan/pmi.h>
#include <pthread.h>
#include <stdio_ext.h>
#include <sys/stat.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstdio>
#include <mutex>

#include "client/deadline.hpp"
#include "client/monitor.hpp"
#include "client/parse_integer.hpp"
#include "client/pmi/direct_reader.hpp"
#include "client/pmi/spawn_call.hpp"
#include "client/pmi/wire_client.hpp"
#include "rank_abi/rank_protocol.hpp"

// NOLINTBEGIN: the list of open streams is in glibc's ABI, but in no header.
extern "C" {
void _IO_list_lock();
void* _IO_iter_begin();
void* _IO_iter_end();
void* _IO_iter_next(void* iterator);
FILE* _IO_iter_file(void* iterator);
}
// NOLINTEND

namespace {

using namespace banyan;
using namespace banyan::client;

struct State {
  Monitor monitor;
  WireClient wire;
  DirectReader reader;
  bool is_initialized = false;
  std::optional<bool> can_read_store;  // until the next barrier
  int rank = 0;
  int rank_count = 0;
  int value_capacity = 0;
  std::array<char, pmi1::kKvsNameCapacity> kvs_name{};
};

constinit State state;

// Returns operation(), which runs with the monitor locked, unless one of `pointers` is null.
template <typename Operation>
int call_locked(std::initializer_list<const void*> pointers, Operation operation) {
  const std::scoped_lock lock(state.monitor);
  if (!state.is_initialized) return PMI_ERR_INIT;
  return std::ranges::count(pointers, nullptr) > 0 ? PMI_ERR_INVALID_ARG : operation();
}

int send_request(WireClient::Parts parts) {
  return state.wire.call_daemon(parts) ? PMI_SUCCESS : PMI_FAIL;
}

int copy_integer(const int& value, int* output) {
  return call_locked({output}, [&] {
    *output = value;
    return PMI_SUCCESS;
  });
}

int copy_text(std::string_view text, char* output, int length) {
  if (length <= std::ssize(text)) return PMI_ERR_INVALID_LENGTH;
  *std::ranges::copy(text, output).out = '\0';
  return PMI_SUCCESS;
}

int request_integer(std::string_view request, std::string_view field_prefix, int& output) {
  if (send_request({request}) != PMI_SUCCESS) return PMI_FAIL;
  output = parse_integer<int>(state.wire.find_field(field_prefix)).value_or(0);
  return PMI_SUCCESS;
}

int request_value(std::string_view key) {
  return send_request({"cmd=get kvsname=", state.kvs_name.data(), " key=", key});
}

int validate_key(const char* kvs_name, const char* key) {
  if (std::strcmp(kvs_name, state.kvs_name.data()) != 0) return PMI_ERR_INVALID_ARG;
  const size_t length = std::strcspn(key, " \t\n\\");
  if (key[length] != '\0') return PMI_ERR_INVALID_KEY;
  return length < pmi1::kKeyCapacity ? PMI_SUCCESS : PMI_ERR_INVALID_KEY_LENGTH;
}

bool can_read_store() {
  if (!state.can_read_store) {
    state.can_read_store =
        request_value(pmi1::kStoreAccessKey) == PMI_SUCCESS &&
        state.reader.open_store(parse_integer<uint64_t>(state.wire.get_value()).value_or(0));
  }
  return *state.can_read_store;
}

// Calls visit(index, rank) for the ranks of the node, and returns their count or PMI_FAIL.
template <typename Visit>
int visit_local_ranks(Visit visit) {
  if (request_value(pmi1::kLocalRanksKey) != PMI_SUCCESS) return PMI_FAIL;
  int count = 0;
  std::string_view text = state.wire.get_value();
  while (const auto rank = parse_integer<int>(text)) {
    visit(count++, *rank);
    text.remove_prefix(std::min(text.find(','), text.size() - 1) + 1);
  }
  return count;
}

constexpr int kPipeFlushTimeoutMs = 8000;
constexpr int kFlushPollIntervalMs = 10;
constinit std::atomic<int> pending_flush_count = 0;

// Whether `stream` is a pipe or socket other than the rank's output.
bool is_private_pipe(FILE* stream) {
  const int descriptor = ::fileno_unlocked(stream);
  struct stat status {};
  return descriptor > STDERR_FILENO && ::fstat(descriptor, &status) == 0 &&
         (S_ISFIFO(status.st_mode) || S_ISSOCK(status.st_mode));
}

bool start_flush_thread(FILE* stream) {
  const auto flush_stream = [](void* argument) -> void* {
    std::fflush(static_cast<FILE*>(argument));
    --pending_flush_count;
    return nullptr;
  };
  pthread_t thread{};
  if (::pthread_create(&thread, nullptr, flush_stream, stream) != 0) return false;
  ::pthread_detach(thread);
  ++pending_flush_count;
  return true;
}

// fflush(nullptr) waits for every stream's lock, which a thread holds while it is blocked in a
// read. Such a stream has no buffered output. The list stays locked, so that no fclose frees the
// stream of a flush thread.
void flush_streams() {
  std::signal(SIGPIPE, SIG_IGN);
  _IO_list_lock();
  for (void* entry = _IO_iter_begin(); entry != _IO_iter_end(); entry = _IO_iter_next(entry)) {
    FILE* stream = _IO_iter_file(entry);
    if (::__fpending(stream) == 0) continue;
    if (!is_private_pipe(stream) || !start_flush_thread(stream)) std::fflush(stream);
  }
  const Deadline deadline(kPipeFlushTimeoutMs);
  while (pending_flush_count > 0 && !deadline.has_passed()) {
    timespec interval{.tv_nsec = kFlushPollIntervalMs * 1'000'000L};
    TEMP_FAILURE_RETRY(::nanosleep(&interval, &interval));
  }
}

// MPICH's MPI_MAX_PORT_NAME, which PMI_Lookup_name is not told.
constexpr int kPortCapacity = 256;

// Whether `text` fits into a field of a request.
bool is_valid_word(std::string_view text) {
  return !text.empty() && text.size() < pmi1::kValueCapacity / 2 &&
         text.find_first_of(" \t\n") == std::string_view::npos;
}

}  // namespace

int PMI_Init(int* spawned) {
  if (spawned == nullptr) return PMI_ERR_INVALID_ARG;
  *spawned = parse_variable<int>("PMI_SPAWNED").value_or(0) != 0 ? PMI_TRUE : PMI_FALSE;
  const std::scoped_lock lock(state.monitor);
  if (state.is_initialized) return PMI_SUCCESS;
  state.wire.set_socket(parse_variable<int>("PMI_FD").value_or(-1));
  state.rank = parse_variable<int>("PMI_RANK").value_or(0);
  state.rank_count = parse_variable<int>("PMI_SIZE").value_or(1);
  state.can_read_store.reset();
  state.is_initialized =
      send_request({"cmd=init pmi_version=1 pmi_subversion=1 ", pmi1::kLongLinesField, "=1"}) ==
          PMI_SUCCESS &&
      request_integer("cmd=get_maxes", " vallen_max=", state.value_capacity) == PMI_SUCCESS &&
      send_request({"cmd=get_my_kvsname"}) == PMI_SUCCESS &&
      copy_text(state.wire.find_field(" kvsname="), state.kvs_name.data(), state.kvs_name.size()) ==
          PMI_SUCCESS;
  if (state.is_initialized) return PMI_SUCCESS;
  std::fputs(
      "libpmi: PMI_FD is not the socket of a banyan daemon; start the program with banyan run\n",
      stderr);
  return PMI_FAIL;
}

int PMI_Initialized(int* initialized) {
  if (initialized == nullptr) return PMI_ERR_INVALID_ARG;
  const std::scoped_lock lock(state.monitor);
  *initialized = state.is_initialized ? PMI_TRUE : PMI_FALSE;
  return PMI_SUCCESS;
}

int PMI_Finalize(void) {
  return call_locked({}, [] {
    state.is_initialized = false;
    return send_request({"cmd=finalize"});
  });
}

int PMI_Abort(int exit_code, const char* message) {
  std::array<char, 16> code{};
  std::snprintf(code.data(), code.size(), "%d", exit_code);
  if (message == nullptr) message = "";
  const std::string_view line(message, std::min(std::strcspn(message, "\n"), kMaxAbortMessageSize));
  flush_streams();
  const char* note =
      pending_flush_count > 0 ? "(dropped the buffered output of a stalled pipe) " : "";
  state.wire.send_request({"cmd=abort exitcode=", code.data(), " message=", note, line});
  _exit(exit_code % 256 == 0 ? EXIT_FAILURE : exit_code);
}

int PMI_Get_size(int* size) { return copy_integer(state.rank_count, size); }

int PMI_Get_rank(int* rank) { return copy_integer(state.rank, rank); }

int PMI_Get_universe_size(int* size) {
  return call_locked({size},
                     [&] { return request_integer("cmd=get_universe_size", " size=", *size); });
}

int PMI_Get_appnum(int* appnum) {
  return call_locked({appnum},
                     [&] { return request_integer("cmd=get_appnum", " appnum=", *appnum); });
}

int PMI_Get_clique_size(int* size) {
  return call_locked({size}, [&] {
    *size = visit_local_ranks([](int, int) {});
    return *size < 0 ? PMI_FAIL : PMI_SUCCESS;
  });
}

int PMI_Get_clique_ranks(int* ranks, int length) {
  return call_locked({ranks}, [&] {
    const int count = visit_local_ranks([&](int index, int rank) {
      if (index < length) ranks[index] = rank;
    });
    if (count < 0) return PMI_FAIL;
    return count <= length ? PMI_SUCCESS : PMI_ERR_INVALID_LENGTH;
  });
}

int PMI_KVS_Get_my_name(char* kvsname, int length) {
  return call_locked({kvsname}, [&] { return copy_text(state.kvs_name.data(), kvsname, length); });
}

int PMI_KVS_Get_name_length_max(int* length) {
  return copy_integer(pmi1::kKvsNameCapacity, length);
}

int PMI_KVS_Get_key_length_max(int* length) { return copy_integer(pmi1::kKeyCapacity, length); }

int PMI_KVS_Get_value_length_max(int* length) { return copy_integer(state.value_capacity, length); }

int PMI_Get_id(char* kvsname, int length) { return PMI_KVS_Get_my_name(kvsname, length); }

int PMI_Get_kvs_domain_id(char* kvsname, int length) {
  return PMI_KVS_Get_my_name(kvsname, length);
}

int PMI_Get_id_length_max(int* length) { return PMI_KVS_Get_name_length_max(length); }

int PMI_KVS_Put(const char* kvsname, const char* key, const char* value) {
  return call_locked({kvsname, key, value}, [&] {
    if (const int status = validate_key(kvsname, key); status != PMI_SUCCESS) return status;
    const std::string_view text = value;
    if (text.find('\n') != std::string_view::npos) return PMI_ERR_INVALID_VAL;
    if (std::ssize(text) >= state.value_capacity) return PMI_ERR_INVALID_VAL_LENGTH;
    return send_request({"cmd=put kvsname=", kvsname, " key=", key, " value=", text});
  });
}

int PMI_KVS_Commit(const char* kvsname) {
  return call_locked({kvsname}, [&] { return validate_key(kvsname, ""); });
}

int PMI_Barrier(void) {
  return call_locked({}, [] {
    state.can_read_store.reset();
    return send_request({"cmd=barrier_in"});
  });
}

int PMI_KVS_Get(const char* kvsname, const char* key, char* value, int length) {
  return call_locked({kvsname, key, value}, [&] {
    if (const int status = validate_key(kvsname, key); status != PMI_SUCCESS) return status;
    if (length > 0 && can_read_store()) {
      if (const auto size = state.reader.read_value(key, std::span(value, length - 1))) {
        value[*size] = '\0';
        return PMI_SUCCESS;
      }
    }
    const int status = request_value(key);
    return status == PMI_SUCCESS ? copy_text(state.wire.get_value(), value, length) : status;
  });
}

int PMI_Publish_name(const char* service_name, const char* port) {
  return call_locked({service_name, port}, [&] {
    if (!is_valid_word(service_name) || !is_valid_word(port)) return PMI_ERR_INVALID_ARG;
    return send_request({"cmd=publish_name service=", service_name, " port=", port});
  });
}

int PMI_Unpublish_name(const char* service_name) {
  return call_locked({service_name}, [&] {
    if (!is_valid_word(service_name)) return PMI_ERR_INVALID_ARG;
    return send_request({"cmd=unpublish_name service=", service_name});
  });
}

int PMI_Lookup_name(const char* service_name, char* port) {
  return call_locked({service_name, port}, [&] {
    if (!is_valid_word(service_name)) return PMI_ERR_INVALID_ARG;
    const int status = send_request({"cmd=lookup_name service=", service_name});
    return status == PMI_SUCCESS ? copy_text(state.wire.find_field(" port="), port, kPortCapacity)
                                 : status;
  });
}

int PMI_Spawn_multiple(int count, const char* commands[], const char** arguments[],
                       const int max_process_counts[], const int info_counts[],
                       const PMI_keyval_t* infos[], int preput_count, const PMI_keyval_t preputs[],
                       int errors[]) {
  return call_locked({static_cast<const void*>(commands), max_process_counts}, [&] {
    const SpawnCall call{count,       commands, arguments,    max_process_counts,
                         info_counts, infos,    preput_count, preputs};
    if (!is_valid_spawn_call(call)) return PMI_ERR_INVALID_ARG;
    const int status = request_spawn(state.wire, call) ? PMI_SUCCESS : PMI_FAIL;
    for (int index = 0; errors != nullptr && index < count; ++index) {
      errors = std::fill_n(errors, max_process_counts[index], status == PMI_SUCCESS ? 0 : 1);
    }
    return status;
  });
}
