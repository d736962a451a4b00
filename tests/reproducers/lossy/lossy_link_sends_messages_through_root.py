#!/usr/bin/env python3
"""M7: rank 0 sends 24 MiB to rank 1 while the path between their nodes loses 8% of its packets, and
over 1 MiB crosses the root. CONTROL=1 omits the loss."""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "history"))

from history_cluster import IS_CONTROL, LOGIN, PREFIX, Cluster, read_file, run_case, run_command

SOURCE = """
#include <banyan.h>
static char payload[1 << 20];
int main(void) {
  banyan_job_info_t info;
  if (banyan_init() || banyan_get_job_info(&info)) return 2;
  for (int index = 0; index < 24; index++) {
    banyan_message_t message;
    if (info.rank == 0 && banyan_send(1, index, payload, sizeof payload, NULL)) return 2;
    if (info.rank == 1 && banyan_recv(0, BANYAN_NO_TIMEOUT, &message)) return 2;
    if (info.rank == 1) banyan_free_message(&message);
  }
  return banyan_finalize();
}
"""


def find_bug():
    cluster = Cluster(2)
    paths = [f"-I{PREFIX}/include", f"-I{PREFIX}/../include", f"-L{PREFIX}/lib"]
    libraries = [f"-Wl,-rpath,{PREFIX}/lib", "-lbanyan"]
    run_command("cc", "-xc", "-", "-o", "transfer", *paths, *libraries, text=SOURCE)
    for host in cluster.hosts:
        run_command("ip", "-n", f"h{host}", "link", "set", "eth0", "gso_max_segs", "1")
    if not IS_CONTROL:
        cluster.drop_packets([0], [1], condition="numgen random mod 100 < 8")
    options = [*cluster.host_options, "--ppn", 1, "--report", "report"]
    launcher = cluster.start_banyan(LOGIN, "job", "run", *options, "./transfer")
    assert launcher.wait(120) == 0, read_file("job.err")
    report = json.loads(read_file("report"))
    received_bytes = report["root"]["bytes_received"]
    print(f"the root received {received_bytes} bytes")
    return received_bytes > 1 << 20


run_case(find_bug)
