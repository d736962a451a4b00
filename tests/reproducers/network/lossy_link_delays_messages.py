#!/usr/bin/env python3
# Known issue: see docs/known-issues.md.
"""The paths between 16 disjoint pairs of nodes lose 25% of their packets. Each rank sends its
partner 100 small messages per second, and one takes over 10 s, although relays have no loss.
CONTROL=1 blackholes the same paths, which banyan routes around."""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from cluster import (
    IS_CONTROL,
    LOGIN,
    PREFIX,
    Cluster,
    read_file,
    run_case,
    run_command,
    wait_until,
)

NODE_COUNT = 32
SOURCE = """
#include <banyan.h>
#include <fcntl.h>
#include <pthread.h>
#include <time.h>
#include <unistd.h>
static banyan_job_info_t info;
static void* send_messages(void* unused) {
  time_t payload[128] = {0}, start_time = time(NULL);
  for (int index = 0;; index++) {
    payload[0] = start_time + index / 100;
    while (time(NULL) < payload[0]) usleep(10000);
    if (banyan_send(info.rank ^ 1, 0, payload, sizeof payload, NULL)) _exit(2);
  }
}
int main(void) {
  if (banyan_init() || banyan_get_job_info(&info) || banyan_fence(NULL, NULL)) return 2;
  creat("ready", 0600);
  pthread_t thread;
  pthread_create(&thread, NULL, send_messages, NULL);
  for (banyan_message_t message;; banyan_free_message(&message)) {
    if (banyan_recv(info.rank ^ 1, BANYAN_NO_TIMEOUT, &message)) return 2;
    if (time(NULL) - *(const time_t*)message.data > 10) close(creat("late", 0600));
  }
}
"""


def find_bug():
    cluster = Cluster(NODE_COUNT)
    paths = [f"-I{PREFIX}/include", f"-I{PREFIX}/../include", f"-L{PREFIX}/lib"]
    libraries = [f"-Wl,-rpath,{PREFIX}/lib", "-lbanyan", "-pthread"]
    run_command("cc", "-xc", "-", "-o", "exchange", *paths, *libraries, text=SOURCE)
    for host in cluster.hosts:
        run_command("ip", "-n", f"h{host}", "link", "set", "eth0", "gso_max_segs", "1")
    options = [*cluster.host_options, "--ppn", 1]
    launcher = cluster.start_banyan(LOGIN, "job", "run", *options, "./exchange")
    assert wait_until(lambda: os.path.exists("ready"), 30), read_file("job.err")
    condition = "" if IS_CONTROL else "numgen random mod 100 < 25"
    for node in range(0, NODE_COUNT, 2):
        cluster.drop_packets([node], [node + 1], condition=condition)
    has_late_message = wait_until(lambda: os.path.exists("late"), 25)
    assert launcher.poll() is None, read_file("job.err")
    print("a message took over 10 s:", has_late_message)
    return has_late_message


run_case(find_bug)
