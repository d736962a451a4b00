#include "os/process/clone_proxy.hpp"

#include <linux/futex.h>
#include <sched.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <array>
#include <atomic>
#include <csignal>
#include <mutex>
#include <system_error>
#include <thread>

#include "os/io/system_error.hpp"
#include "os/process/child_code.hpp"

namespace banyan::os {
namespace {

using child::call_kernel;

constexpr size_t kProxyStackSize = size_t{16} << 10;

struct CloneRequest {
  int (*function)(void*);
  void* argument;
  char* stack_end;
  // The child uses the errno of the requesting thread, whose calls do not fail meanwhile.
  void* thread_pointer = __builtin_thread_pointer();
  int result = -ESRCH;  // a pid or a negated errno value; unchanged if the proxy is killed
  int pidfd = -1;
  int shares_memory = 1;  // a futex, which the kernel clears at the child's execve or exit
};

struct Proxy {
  pid_t parent_pid = ::getpid();
  int request_event = -1;
  int reply_event = -1;
  std::mutex mutex;  // held from a request until its reply
  CloneRequest* request = nullptr;
  std::atomic<bool> is_running = false;
};

// Never destroyed: its thread runs until the process exits.
Proxy& get_proxy() {
  static Proxy& proxy = *new Proxy;
  return proxy;
}

BANYAN_CHILD_CODE int run_proxy(void* argument) {
  constexpr int kFlags = CLONE_VM | CLONE_FILES | CLONE_PARENT | CLONE_PIDFD | CLONE_SETTLS |
                         CLONE_CHILD_CLEARTID | SIGCHLD;
  const auto* proxy = static_cast<Proxy*>(argument);
  call_kernel(SYS_prctl, PR_SET_PDEATHSIG, SIGKILL);
  if (call_kernel(SYS_getppid) != proxy->parent_pid) return EXIT_FAILURE;
  call_kernel(SYS_prctl, PR_SET_NAME, "banyan-spawn");
  for (uint64_t count = 0; call_kernel(SYS_read, proxy->request_event, &count, sizeof count) > 0;) {
    CloneRequest* request = proxy->request;
    const pid_t pid = clone_without_interceptor(request->function, request->stack_end, kFlags,
                                                request->argument, &request->pidfd,
                                                request->thread_pointer, &request->shares_memory);
    request->result = pid < 0 ? -errno : pid;
    call_kernel(SYS_write, proxy->reply_event, &count, sizeof count);
  }
  return EXIT_FAILURE;
}

// Returns the previous mask.
sigset_t block_all_signals() {
  sigset_t all_signals;
  sigset_t previous_mask;
  ::sigfillset(&all_signals);
  ::pthread_sigmask(SIG_SETMASK, &all_signals, &previous_mask);
  return previous_mask;
}

// This thread is the parent of the proxy's children, and its exit would send their parent-death
// signal. The proxy uses its errno.
[[noreturn]] void supervise_proxy(Proxy& proxy) {
  block_all_signals();
  alignas(16) std::array<char, kProxyStackSize> stack;
  std::optional<Process> process;
  try {
    proxy.request_event = check_result(::eventfd(0, EFD_CLOEXEC), "eventfd");
    proxy.reply_event = check_result(::eventfd(0, EFD_CLOEXEC), "eventfd");
    process = child::clone_process(run_proxy, &proxy, stack, CLONE_FILES | CLONE_FS, "the proxy");
  } catch (const std::system_error&) {
    process.reset();  // setsid still separates the existing children
  }
  proxy.is_running = process.has_value();
  ::setsid();
  if (process) {
    // Unlike wait_for_exit, this uses no static object, which the caller's exit may have destroyed.
    siginfo_t info{};
    ::waitid(P_PID, process->get_pid(), &info, WEXITED | WNOWAIT);
    proxy.is_running = false;
    ::eventfd_write(proxy.reply_event, 1);
  }
  while (true) ::pause();
}

// Returns false if no proxy runs.
bool submit_request(CloneRequest& request) {
  Proxy& proxy = get_proxy();
  const std::lock_guard lock(proxy.mutex);
  if (!proxy.is_running) return false;
  proxy.request = &request;
  uint64_t count = 1;
  call_kernel(SYS_write, proxy.request_event, &count, sizeof count);
  call_kernel(SYS_read, proxy.reply_event, &count, sizeof count);
  return true;
}

}  // namespace

bool leave_original_session() {
  try {
    std::thread(supervise_proxy, std::ref(get_proxy())).detach();
    return true;
  } catch (const std::system_error&) {
    return false;
  }
}

std::optional<Process> clone_through_proxy(int (*function)(void*), void* argument,
                                           std::span<char> stack, const std::string& executable) {
  if (!get_proxy().is_running) return std::nullopt;
  CloneRequest request{function, argument, stack.data() + stack.size()};
  const sigset_t previous_mask = block_all_signals();
  const bool is_submitted = submit_request(request);
  // A proxy that is killed during the request may leave a child, which uses `stack`.
  const bool has_child =
      request.result > 0 || (request.result == -ESRCH && request.pidfd >= 0 &&
                             call_kernel(SYS_pidfd_send_signal, request.pidfd, SIGKILL) == 0);
  while (has_child && std::atomic_ref(request.shares_memory).load() != 0) {
    call_kernel(SYS_futex, &request.shares_memory, FUTEX_WAIT, 1);
  }
  ::pthread_sigmask(SIG_SETMASK, &previous_mask, nullptr);
  if (!is_submitted) return std::nullopt;
  if (request.result < 0) child::Failure{"clone", -request.result}.throw_error(executable);
  return Process(request.result, FileDescriptor(request.pidfd));
}

}  // namespace banyan::os
