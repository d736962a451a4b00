#include "pmi/pmix/client/library_hooks.hpp"

#include <sys/prctl.h>
#include <unistd.h>

#include "pmi/pmix/client/import_redirection.hpp"
#include "pmi/pmix/client/library.hpp"

namespace banyan::pmi {
namespace {

// The daemon makes the timer slack proportional to the ranks per CPU.
constexpr int kMaxSleepPerTimerSlack = 50;

// PMPI_Initialized, which any thread may call at any time.
std::atomic<int (*)(int*)> get_initialization_flag = nullptr;

int sleep_with_backoff(useconds_t duration_us) {
  int is_initialized = 0;
  get_initialization_flag.load()(&is_initialized);
  const std::shared_ptr<Session> session = is_initialized == 0 ? find_session() : nullptr;
  if (session && session->wait_for_callback(std::chrono::microseconds(duration_us),
                                            std::chrono::nanoseconds(::prctl(PR_GET_TIMERSLACK)) *
                                                kMaxSleepPerTimerSlack)) {
    return 0;
  }
  return ::usleep(duration_us);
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
