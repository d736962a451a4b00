#include "pmi/pmix/client/library_hooks.hpp"

#include <dlfcn.h>
#include <sys/prctl.h>
#include <unistd.h>

#include "pmi/pmix/client/import_redirection.hpp"
#include "pmi/pmix/client/library.hpp"

namespace banyan::pmi {
namespace {

// In units of the timer slack, which the daemon makes proportional to the ranks per CPU. A wake-up
// has cold caches, and takes up to 0.1 ms of CPU time.
constexpr int kMinSleepSlackCount = 10;
constexpr int kMaxSleepSlackCount = 500;

// PMPI_Initialized, which any thread may call at any time. Null once it has returned true.
std::atomic<int (*)(int*)> get_initialization_flag = nullptr;

bool is_mpi_initialized() {
  auto* const get_flag = get_initialization_flag.load();
  int flag = 1;
  if (get_flag != nullptr) get_flag(&flag);
  if (flag != 0) get_initialization_flag = nullptr;
  return flag != 0;
}

int sleep_with_backoff(useconds_t duration_us) {
  const std::shared_ptr<Session> session = is_mpi_initialized() ? nullptr : find_session();
  if (!session) return ::usleep(duration_us);
  const auto unit = std::max<std::chrono::nanoseconds>(
      std::chrono::microseconds(duration_us), std::chrono::nanoseconds(::prctl(PR_GET_TIMERSLACK)));
  return session->wait_for_callback(unit * kMinSleepSlackCount, unit * kMaxSleepSlackCount)
             ? 0
             : ::usleep(duration_us);
}

FILE* open_file_except_kernel_symbols(const char* path, const char* mode) {
  // libibverbs opens its devices in that directory.
  if (std::string_view(path) == "/proc/kallsyms" && ::access("/dev/infiniband", F_OK) != 0) {
    return nullptr;
  }
  return std::fopen(path, mode);
}

}  // namespace

void enable_polling_backoff() {
  const auto library = find_loaded_library("libmpi.so");
  void* handle = library ? ::dlopen(library->dlpi_name, RTLD_LAZY | RTLD_NOLOAD) : nullptr;
  if (handle == nullptr) return;
  if (void* function = ::dlsym(handle, "PMPI_Initialized")) {
    get_initialization_flag = reinterpret_cast<int (*)(int*)>(function);
    redirect_import(*library, "usleep", reinterpret_cast<void*>(&sleep_with_backoff));
  }
  ::dlclose(handle);
}

void skip_kernel_symbol_search() {
  if (const auto library = find_loaded_library("libfabric.so")) {
    redirect_import(*library, "fopen", reinterpret_cast<void*>(&open_file_except_kernel_symbols));
  }
}

}  // namespace banyan::pmi
