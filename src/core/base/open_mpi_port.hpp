// A port of Open MPI: JOB.RANK:RANDOM, in decimal. JOB is the library's own id of the job that has
// opened it, which it computes from the PMIx namespace.
#pragma once

#include <charconv>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

namespace banyan {

struct OpenMpiPort {
  std::string_view text;
  uint32_t job_id = 0;
};

// Returns the port with which `text` begins.
inline std::optional<OpenMpiPort> parse_open_mpi_port(std::string_view text) {
  const char* position = text.begin();
  const auto read_number = [&](uint32_t& number) {
    const auto [end, error] = std::from_chars(position, text.end(), number);
    position = end;
    return error == std::errc();
  };
  const auto skip_separator = [&](char separator) {
    if (position == text.end()) return false;
    return *position++ == separator;
  };
  uint32_t job_id = 0;
  uint32_t other_number = 0;
  if (!read_number(job_id) || !skip_separator('.') || !read_number(other_number) ||
      !skip_separator(':') || !read_number(other_number)) {
    return std::nullopt;
  }
  return OpenMpiPort{{text.begin(), position}, job_id};
}

inline constexpr std::string_view kParentPortVariable = "OMPI_PARENT_PORT";
// Why a child is ended whose handshake cannot complete.
inline constexpr const char* kUnconnectedChildReason =
    "MPI_Init cannot connect to the parent job, because a rank of the child or of the parent has "
    "ended";

// Returns the value of kParentPortVariable, or "" unless that is a port.
inline std::string find_parent_port(std::span<const std::string> environment) {
  for (const std::string_view variable : environment) {
    if (variable.substr(0, variable.find('=')) != kParentPortVariable) continue;
    const auto port = parse_open_mpi_port(variable.substr(variable.find('=') + 1));
    return port ? std::string(port->text) : "";
  }
  return "";
}

// Jenkins's one-at-a-time hash.
inline uint32_t hash_namespace(std::string_view name) {
  uint32_t hash = 0;
  for (const char character : name) {
    hash += static_cast<uint8_t>(character);
    hash += hash << 10;
    hash ^= hash >> 6;
  }
  hash += hash << 3;
  hash ^= hash >> 11;
  return hash + (hash << 15);
}

// Open MPI 4 hashes the namespace, and may clear bit 15. Open MPI 5 folds the hash of the part
// before the '@' to 16 bits, and appends the number that follows.
inline bool is_open_mpi_job_id(uint32_t job_id, std::string_view job_name) {
  constexpr uint32_t kClearedBit = 0x8000;
  if ((job_id | kClearedBit) == (hash_namespace(job_name) | kClearedBit)) return true;
  const size_t separator = job_name.rfind('@');
  uint32_t number = 0;
  std::from_chars(job_name.begin() + separator + 1, job_name.end(), number);
  const uint32_t hash = hash_namespace(job_name.substr(0, separator));
  return job_id == (((hash ^ (hash >> 16)) << 16) | number);
}

}  // namespace banyan
