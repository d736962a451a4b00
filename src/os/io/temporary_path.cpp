#include "os/io/temporary_path.hpp"

#include <fmt/format.h>
#include <ftw.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <climits>
#include <cstdio>
#include <mutex>
#include <span>
#include <system_error>

#include "os/io/random.hpp"

namespace banyan::os {
namespace {

constexpr const char* kMpiDirectoryPrefix = "banyan-mpi-";
constexpr size_t kMaxPathCount = 4096;
constexpr int kMaxOpenDirectoryCount = 16;
constexpr int kMaxRemovalPassCount = 100;  // some files may be impossible to remove

// The owner may be killed at any instruction, so is_used is set only while `path` is complete.
struct Slot {
  std::atomic<bool> is_used;
  std::array<char, PATH_MAX> path;
};

struct PathList {
  std::atomic<size_t> slot_count;  // later slots were never used, and take no memory
  std::array<Slot, kMaxPathCount> slots;
};

PathList& get_path_list() {
  static auto* const list = [] {
    void* memory = ::mmap(nullptr, sizeof(PathList), PROT_READ | PROT_WRITE,
                          MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (memory == MAP_FAILED) throw std::system_error(errno, std::generic_category(), "mmap");
    return static_cast<PathList*>(memory);
  }();
  return *list;
}

void remove_tree(const Slot& slot) {
  const auto remove_entry = [](const char* path, const struct stat*, int, FTW*) {
    std::remove(path);
    return 0;
  };
  // Another thread may add files until the directory itself is gone.
  for (int index = 0; index < kMaxRemovalPassCount; ++index) {
    ::nftw(slot.path.data(), remove_entry, kMaxOpenDirectoryCount, FTW_DEPTH | FTW_PHYS);
    if (::rmdir(slot.path.data()) == 0 || errno != ENOTEMPTY) return;
  }
}

}  // namespace

std::string make_local_temporary_path(std::string_view name_prefix) {
  const auto* parent = std::ranges::find_if(kLocalTemporaryDirectories, [](const char* path) {
    return ::access(path, W_OK | X_OK) == 0;
  });
  // The directory's creation reports the error, if a rank needs it.
  if (parent == kLocalTemporaryDirectories.end()) parent = kLocalTemporaryDirectories.begin();
  return fmt::format("{}/{}{:016x}", *parent, name_prefix, generate_random_id());
}

std::string make_mpi_directory_path() { return make_local_temporary_path(kMpiDirectoryPrefix); }

bool is_mpi_directory_path(std::string_view path) {
  if (path.starts_with("/proc/")) {
    return path.find(fmt::format("/{}", kMpiDirectoryPrefix)) != std::string_view::npos;
  }
  return std::ranges::any_of(kLocalTemporaryDirectories, [&](std::string_view parent) {
    return path.starts_with(fmt::format("{}/{}", parent, kMpiDirectoryPrefix));
  });
}

TemporaryPath::TemporaryPath(const std::string& path) {
  static std::mutex mutex;
  const std::scoped_lock lock(mutex);
  PathList& list = get_path_list();
  while (slot_index_ < list.slot_count && list.slots[slot_index_].is_used) ++slot_index_;
  if (path.size() >= PATH_MAX || slot_index_ == kMaxPathCount) {
    throw std::system_error(path.size() >= PATH_MAX ? ENAMETOOLONG : ENFILE,
                            std::generic_category(), "cannot register the temporary path " + path);
  }
  if (slot_index_ == list.slot_count) ++list.slot_count;
  Slot& slot = list.slots[slot_index_];
  slot.path[path.copy(slot.path.data(), path.size())] = '\0';
  slot.is_used = true;
}

TemporaryPath::~TemporaryPath() {
  remove_files();
  get_path_list().slots[slot_index_].is_used = false;
}

void TemporaryPath::remove_files() const { remove_tree(get_path_list().slots[slot_index_]); }

void share_temporary_paths() { get_path_list(); }

void remove_temporary_paths() {
  const PathList& list = get_path_list();
  for (const Slot& slot : std::span(list.slots).first(list.slot_count)) {
    if (slot.is_used) remove_tree(slot);
  }
}

}  // namespace banyan::os
