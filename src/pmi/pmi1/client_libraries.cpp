#include "pmi/pmi1/client_libraries.hpp"

#include <fmt/format.h>

#include <charconv>
#include <filesystem>

#include "os/io/installed_files.hpp"
#include "os/io/io.hpp"

namespace banyan::pmi {

bool has_mpich_4_2_or_later(pid_t pid) {
  constexpr int kFirstAbiVersion = 4;  // MPICH 4.2; Intel MPI and Cray MPICH have 0
  const std::string memory_map = os::read_proc_file(fmt::format("/proc/{}/maps", pid));
  int abi_version = 0;
  for (const std::string_view prefix : {"/libmpi.so.12.", "/libmpich.so.12."}) {
    const size_t offset = memory_map.find(prefix);
    if (offset == std::string::npos) continue;
    std::from_chars(&memory_map[offset + prefix.size()], &memory_map[memory_map.size()],
                    abi_version);
  }
  return abi_version >= kFirstAbiVersion;
}

std::optional<std::string> find_pmi_library() {
  std::error_code error;
  std::string path = os::get_helper_directory().parent_path() / "lib/banyan/libpmi.so.0";
  if (!std::filesystem::exists(path, error)) return std::nullopt;
  return path;
}

}  // namespace banyan::pmi
