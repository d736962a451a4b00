#!/usr/bin/env python3
"""During a job, node 0's port starts to drop packets of over 1,100 bytes, or of over
MAX_PACKET_BYTES. Node 3 crashes, and every survivor must learn of that within 10 s.
CONTROL=1 drops only packets of over 1,260 bytes. An argument sets the observation time in s."""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from cluster import IS_CONTROL, Cluster, get_time, run_case, run_command, send_signal


def find_bug():
    cluster = Cluster(4)
    for host in cluster.hosts:  # The filter must see single segments.
        run_command("ip", "-n", f"h{host}", "link", "set", "eth0", "gso_max_segs", "1")
    launcher = cluster.start_job("--radix", 2, rank_arguments=[2048, 100])
    max_packet_size = 1260 if IS_CONTROL else int(os.getenv("MAX_PACKET_BYTES", "1100"))
    cluster.drop_packets(cluster.hosts, [0], condition=f"ip length > {max_packet_size}")
    time.sleep(2)
    crash_time = get_time()
    send_signal(cluster.find_processes("daemon", [3]))
    cluster.wait_for_death_events(3, int(sys.argv[1]) if sys.argv[1:] else 12)
    delays = {
        rank: round(event_time - crash_time, 1)
        for event_time, rank, dead_ranks in reversed(cluster.read_events("dead"))
        if 3 in dead_ranks
    }
    cluster.print_log(4)
    print(f"launcher status {launcher.poll()}; delays in s by rank: {delays}; expected at most 10")
    survivors = {0, 1, 2} - set(cluster.get_dead_ranks())  # A fix may declare node 0 dead.
    return any(rank not in delays or delays[rank] > 10 for rank in survivors)


run_case(find_bug)
