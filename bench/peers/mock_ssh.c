// Usage: ssh [OPTION...] HOST WORD...
// Emulates a login with 50 ms of latency. The command runs on this machine with HOST as its host
// name, a TMPDIR of its own, and only the environment variables in kInheritedVariables.
#define _GNU_SOURCE
#include <err.h>
#include <errno.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

enum { kFailureStatus = 255, kLatencyUs = 50000, kInheritedCount = 5 };

static const char* const kInheritedVariables[kInheritedCount] = {
    "PATH", "HOME", "MOCK_SSH_DIRECTORY", "HWLOC_SYNTHETIC", "HWLOC_THISSYSTEM"};

static char* join_strings(const char* left, char separator, const char* right) {
  char* result = NULL;
  if (asprintf(&result, "%s%c%s", left, separator, right) < 0) err(kFailureStatus, "asprintf");
  return result;
}

static const char* get_variable(const char* name) {
  const char* value = getenv(name);
  if (value == NULL) errx(kFailureStatus, "%s is not set", name);
  return value;
}

int main(int argc, char** argv) {
  opterr = 0;
  while (getopt(argc, argv, "+b:c:e:F:i:J:l:o:p:") != -1) continue;
  if (argc - optind < 2) errx(kFailureStatus, "expected a host and a command");
  const char* host = argv[optind];
  const char* command = argv[optind + 1];
  for (int index = optind + 2; index < argc; ++index) {
    command = join_strings(command, ' ', argv[index]);
  }

  const char* directory = join_strings(get_variable("MOCK_SSH_DIRECTORY"), '/', host);
  if (mkdir(directory, S_IRWXU) != 0 && errno != EEXIST) err(kFailureStatus, "mkdir %s", directory);
  char* environment[kInheritedCount + 2] = {join_strings("TMPDIR", '=', directory)};
  for (int index = 0; index < kInheritedCount; ++index) {
    const char* name = kInheritedVariables[index];
    environment[index + 1] = join_strings(name, '=', get_variable(name));
  }
  if (unshare(CLONE_NEWUTS) != 0) err(kFailureStatus, "unshare");
  if (sethostname(host, strlen(host)) != 0) err(kFailureStatus, "sethostname %s", host);
  usleep(kLatencyUs);
  execle("/bin/sh", "sh", "-c", command, (char*)NULL, environment);
  err(kFailureStatus, "/bin/sh");
}
