// A step is [RANK,.../]NAME[:ARGUMENT[:ARGUMENT]]. Without a rank list, every rank runs it.
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

struct step {
  char *name, *first, *second;
};

static int has_name(struct step step, const char* name) { return strcmp(step.name, name) == 0; }

// Runs the steps sleep:SECONDS, exit:STATUS and kill. The name is empty if `rank` skips the step.
static struct step parse_step(const char* argument, int rank) {
  char* text = strdup(argument);
  if (strchr(text, '/')) {
    int is_listed = 0;
    for (char* list = strsep(&text, "/"); list;) is_listed |= atoi(strsep(&list, ",")) == rank;
    if (!is_listed) return (struct step){""};
  }
  struct step step;
  step.name = strsep(&text, ":");
  step.first = strsep(&text, ":");
  step.second = text;
  if (has_name(step, "sleep")) usleep(atof(step.first) * 1e6);
  if (has_name(step, "exit")) exit(atoi(step.first));
  if (has_name(step, "kill")) raise(SIGKILL);
  return step;
}
