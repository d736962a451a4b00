#!/usr/bin/env python3
"""24 ranks get one streamed value of 16 MB while node 1 loses 8% of its packets. A daemon's peak
memory exceeds 55 MiB, against 43 MiB without the loss. CONTROL=1 omits the loss."""

import os
import re
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "history"))

from history_cluster import (
    IS_CONTROL,
    LOGIN,
    PREFIX,
    Cluster,
    get_time,
    read_file,
    run_case,
    run_command,
    wait_until,
)

SOURCE = """
#include <banyan.h>
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static int expected[4096000];
int main(void) {
  banyan_job_info_t info;
  for (int index = 0; index < 4096000; index++) expected[index] = mrand48();
  if (banyan_init() || banyan_get_job_info(&info) || banyan_fence(NULL, NULL)) return 2;
  creat("ready", 0600);
  while (access("start", F_OK)) usleep(50000);
  if (info.rank == 9 && banyan_put("key", expected, sizeof expected)) return 2;
  const void* value;
  size_t size;
  if (banyan_fence(NULL, NULL) || banyan_get(9, "key", &value, &size)) return 2;
  if (size != sizeof expected || memcmp(value, expected, size)) return 3;
  return banyan_fence(NULL, NULL) || banyan_finalize();
}
"""


def find_bug():
    cluster = Cluster(24)
    paths = [f"-I{PREFIX}/include", f"-I{PREFIX}/../include", f"-L{PREFIX}/lib"]
    libraries = [f"-Wl,-rpath,{PREFIX}/lib", "-lbanyan"]
    run_command("cc", "-xc", "-", "-o", "reader", *paths, *libraries, text=SOURCE)
    for host in cluster.hosts:
        run_command("ip", "-n", f"h{host}", "link", "set", "eth0", "gso_max_segs", "1")
    options = [*cluster.host_options, "--ppn", 1, "--fence-data", "stream"]
    launcher = cluster.start_banyan(LOGIN, "job", "run", *options, "./reader")
    assert wait_until(lambda: os.path.exists("ready"), 30), read_file("job.err")
    daemons = cluster.find_processes("daemon")
    if not IS_CONTROL:
        cluster.drop_packets([1], cluster.hosts, condition="numgen random mod 100 < 8")
    open("start", "w").close()
    peak_mib = {}
    deadline = get_time() + 70
    while launcher.poll() is None and get_time() < deadline:
        for pid, node in daemons.items():
            if match := re.search(r"VmHWM:\s*(\d+)", read_file(f"/proc/{pid}/status")):
                peak_mib[node] = int(match[1]) >> 10
        time.sleep(0.1)
    largest = sorted(peak_mib.items(), key=lambda entry: -entry[1])[:4]
    print(f"status {launcher.poll()}; largest (node, MiB): {largest}; {read_file('job.err')}")
    if largest[0][1] > 55:
        return True
    assert launcher.poll() in (0, None), "the job failed"
    return False


run_case(find_bug)
