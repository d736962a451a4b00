// Writes one byte when it reaches main, then blocks until end of file on stdin, so that the cost of
// its exit is not part of the start time.
#include <unistd.h>

int main(void) {
  char byte = 0;
  return write(STDOUT_FILENO, &byte, 1) == 1 && read(STDIN_FILENO, &byte, 1) == 0 ? 0 : 1;
}
