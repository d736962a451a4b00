// Usage: without_system_call close_range|pidfd_open COMMAND...
// Executes COMMAND as on a kernel that lacks the call.
#include <err.h>
#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stddef.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

int main(int argument_count, char** arguments) {
  if (argument_count < 3) errx(2, "expected the name of a system call and a command");
  const unsigned number =
      strcmp(arguments[1], "close_range") == 0 ? SYS_close_range : SYS_pidfd_open;
  struct sock_filter filter[] = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, number, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | ENOSYS),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
  const struct sock_fprog program = {sizeof filter / sizeof filter[0], filter};
  if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0 ||
      prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) != 0) {
    err(2, "cannot install the seccomp filter");
  }
  execvp(arguments[2], arguments + 2);
  err(2, "cannot execute %s", arguments[2]);
}
