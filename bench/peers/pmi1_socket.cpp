// The PMI-1 calls of pmi1_client.cpp over PMI_FD, as in an MPI library without an external libpmi.
// Every error ends the process.
#include <banyan/pmi.h>
#include <err.h>
#include <unistd.h>

#include <array>
#include <charconv>
#include <cstdarg>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <string_view>

namespace {

int server_fd = -1;
std::array<char, 8192> line;  // the last request, and then its response

int read_integer_variable(const char* name) {
  const char* text = std::getenv(name);
  if (text == nullptr) errx(EXIT_FAILURE, "%s is not set", name);
  return static_cast<int>(std::strtol(text, nullptr, 10));
}

// Returns the text that follows prefix in the last response, or an empty string.
std::string_view find_field(const char* prefix) {
  const char* start = std::strstr(line.data(), prefix);
  if (start == nullptr) return "";
  start += std::strlen(prefix);
  return {start, std::strcspn(start, " \n")};
}

[[gnu::format(printf, 2, 3)]] void call_server(std::string_view expected_response,
                                               const char* format, ...) {
  va_list arguments;
  va_start(arguments, format);
  const int request_size = std::vsnprintf(line.data(), line.size(), format, arguments);
  va_end(arguments);
  if (write(server_fd, line.data(), std::strlen(line.data())) != request_size) {
    err(EXIT_FAILURE, "cannot write to PMI_FD");
  }
  size_t size = 0;
  while (size == 0 || line[size - 1] != '\n') {
    const ssize_t byte_count = read(server_fd, &line[size], line.size() - size - 1);
    if (byte_count <= 0) errx(EXIT_FAILURE, "incomplete response on PMI_FD");
    size += byte_count;
  }
  line[size] = '\0';
  const std::string_view status = find_field(" rc=");
  if (find_field("cmd=") != expected_response || (!status.empty() && status != "0")) {
    errx(EXIT_FAILURE, "unexpected PMI-1 response: %s", line.data());
  }
}

int copy_field(const char* prefix, char* output, int length) {
  const std::string_view text = find_field(prefix);
  if (std::ssize(text) >= length) return PMI_ERR_INVALID_LENGTH;
  output[text.copy(output, text.size())] = '\0';
  return PMI_SUCCESS;
}

}  // namespace

int PMI_Init(int* spawned) {
  *spawned = PMI_FALSE;
  server_fd = read_integer_variable("PMI_FD");
  call_server("response_to_init", "cmd=init pmi_version=1 pmi_subversion=1\n");
  return PMI_SUCCESS;
}

int PMI_Get_rank(int* rank) {
  *rank = read_integer_variable("PMI_RANK");
  return PMI_SUCCESS;
}

int PMI_Get_size(int* size) {
  *size = read_integer_variable("PMI_SIZE");
  return PMI_SUCCESS;
}

int PMI_KVS_Get_value_length_max(int* length) {
  call_server("maxes", "cmd=get_maxes\n");
  const std::string_view text = find_field(" vallen_max=");
  return std::from_chars(text.begin(), text.end(), *length).ec == std::errc{} ? PMI_SUCCESS
                                                                              : PMI_FAIL;
}

int PMI_KVS_Get_my_name(char* kvsname, int length) {
  call_server("my_kvsname", "cmd=get_my_kvsname\n");
  return copy_field(" kvsname=", kvsname, length);
}

int PMI_KVS_Put(const char* kvsname, const char* key, const char* value) {
  call_server("put_result", "cmd=put kvsname=%s key=%s value=%s\n", kvsname, key, value);
  return PMI_SUCCESS;
}

int PMI_Barrier() {
  call_server("barrier_out", "cmd=barrier_in\n");
  return PMI_SUCCESS;
}

int PMI_KVS_Get(const char* kvsname, const char* key, char* value, int length) {
  call_server("get_result", "cmd=get kvsname=%s key=%s\n", kvsname, key);
  return copy_field(" value=", value, length);
}

int PMI_Finalize() {
  call_server("finalize_ack", "cmd=finalize\n");
  return PMI_SUCCESS;
}
