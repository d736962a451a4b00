#include "os/process/shared_libraries.hpp"

#include <elf.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <sstream>

#include "os/io/io.hpp"
#include "os/process/process.hpp"

namespace banyan::os {
namespace {

// Returns the rest of `line` after `marker`, or an empty string.
std::string get_text_after(const std::string& line, std::string_view marker) {
  const size_t offset = line.find(marker);
  return offset == std::string::npos ? "" : line.substr(offset + marker.size());
}

// ldd prints no line for a name whose search ends at a file that is loaded already. last_paths has
// the last file that each search has tried.
void add_aliases(const std::map<std::string, std::string>& last_paths, SharedLibraries& libraries) {
  for (const auto& [name, last_path] : last_paths) {
    if (libraries.paths.contains(name)) continue;
    const auto is_same_file = [&path = last_path](const auto& library) {
      std::error_code error;
      return !is_path_linked(library.first) &&
             std::filesystem::equivalent(library.second, path, error);
    };
    const auto library = std::ranges::find_if(libraries.paths, is_same_file);
    if (library != libraries.paths.end()) libraries.paths.emplace(name, library->second);
  }
}

}  // namespace

SharedLibraries find_shared_libraries(const std::string& executable,
                                      const std::string& working_directory,
                                      const std::string& library_path) {
  const std::filesystem::path directory =
      std::filesystem::is_directory(working_directory) ? working_directory : "/";
  Pipe pipe = create_pipe();
  // ldd takes $ORIGIN from its argument, and the kernel from the target of a link.
  Process process =
      spawn_process({.executable = "/usr/bin/ldd",
                     .arguments = {"ldd", "--", std::filesystem::canonical(executable)},
                     .environment = {"LD_LIBRARY_PATH=" + library_path, "LD_DEBUG=libs"},
                     .descriptors = {{pipe.write_end.get(), STDOUT_FILENO},
                                     {pipe.write_end.get(), STDERR_FILENO}},
                     .working_directory = directory});
  pipe.write_end.reset();
  std::istringstream lines(read_to_end(pipe.read_end.get()));
  const ProcessExit exit = process.wait_for_exit();
  SharedLibraries libraries{.has_ldd_failed = exit.exit_code != 0 || exit.signal_number != 0};
  // A library's line is "\tNAME => PATH (0xADDRESS)", without " => PATH" if PATH is NAME. The vDSO
  // has no file. The lines of LD_DEBUG begin with a process id.
  constexpr std::string_view kSeparator = " => ";
  std::map<std::string, std::string> last_paths;
  std::string searched_name;
  for (std::string line; std::getline(lines, line);) {
    if (const std::string text = get_text_after(line, "\tfind library="); !text.empty()) {
      searched_name = text.substr(0, text.rfind(" ["));
    } else if (const std::string path = get_text_after(line, "  trying file="); !path.empty()) {
      last_paths[searched_name] = directory / path;
    }
    if (line.find("(RPATH from file ") != std::string::npos) libraries.uses_rpath = true;
    const size_t path_end = line.rfind(" (0x");
    if (!line.starts_with('\t') || path_end == std::string::npos) continue;
    const size_t name_end = std::min(line.find(kSeparator), path_end);
    const size_t path_offset = name_end < path_end ? name_end + kSeparator.size() : 1;
    const auto path = directory / line.substr(path_offset, path_end - path_offset);
    if (std::filesystem::exists(path)) libraries.paths[line.substr(1, name_end - 1)] = path;
  }
  add_aliases(last_paths, libraries);
  return libraries;
}

std::set<std::string> list_mapped_code_files(pid_t pid) {
  std::istringstream lines(read_proc_file("/proc/" + std::to_string(pid) + "/maps"));
  std::set<std::string> paths;
  for (std::string line; std::getline(lines, line);) {
    const size_t path_offset = line.find('/');
    if (path_offset != std::string::npos && line.find(" r-xp ") < path_offset) {
      paths.insert(line.substr(path_offset));
    }
  }
  return paths;
}

std::string read_symbol_names(const std::string& path) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  struct stat status {};
  if (!file || ::fstat(file.get(), &status) != 0) return {};
  const auto read_bytes = [&file](void* destination, size_t size, uint64_t offset) {
    return ::pread(file.get(), destination, size, static_cast<off_t>(offset)) ==
           static_cast<ssize_t>(size);
  };
  Elf64_Ehdr header{};
  if (!read_bytes(&header, sizeof(header), 0) || header.e_shentsize != sizeof(Elf64_Shdr)) {
    return {};
  }
  std::vector<Elf64_Shdr> sections(header.e_shnum);
  if (!read_bytes(sections.data(), sections.size() * sizeof(Elf64_Shdr), header.e_shoff)) return {};
  const auto symbols = std::ranges::find(sections, SHT_DYNSYM, &Elf64_Shdr::sh_type);
  if (symbols == sections.end() || symbols->sh_link >= sections.size()) return {};
  const Elf64_Shdr& table = sections[symbols->sh_link];
  std::string names(std::min<uint64_t>(table.sh_size, status.st_size), '\0');
  return read_bytes(names.data(), names.size(), table.sh_offset) ? names : "";
}

bool uses_glibc_loader(const std::string& path) {
  // Linkers put the loader's path directly after the program headers.
  struct {
    Elf64_Ehdr header;
    std::array<char, 2048> rest;
  } start{};
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  if (::read(file.get(), &start, sizeof(start)) != sizeof(start)) return false;
  const std::string_view text(reinterpret_cast<const char*>(&start), sizeof(start));
  return text.starts_with(ELFMAG) && start.header.e_ident[EI_CLASS] == ELFCLASS64 &&
         text.find("/ld-linux-") != std::string_view::npos;
}

}  // namespace banyan::os
