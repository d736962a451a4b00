// Preloaded, kills the process before Intel MPI unlinks its second file, whose name it does not
// put.
#include <fcntl.h>
#include <signal.h>
#include <string.h>
#include <unistd.h>

int unlink(const char* name) {
  static int file_count = 0;
  if (strstr(name, "/Intel_MPI_") != NULL && ++file_count == 2) raise(SIGKILL);
  return unlinkat(AT_FDCWD, name, 0);
}
