#!/usr/bin/env python3
"""Record one machine's CPU time, traffic and rank phases during launches, for summarize.py.

    bench/timeline/record_host.py --timing-file /tmp/timing --output HOST.json.gz &

Start it on every machine, run bench/wireup.py with WIREUP_TIMING_FILE=/tmp/timing, and then send it
SIGTERM. The machines' clocks must agree. Under load, run it with `nice -n -20`.
"""

import argparse
import collections
import contextlib
import gzip
import json
import os
import signal
import struct
import time
from collections.abc import Iterator
from pathlib import Path

SAMPLE_INTERVAL_S = 0.1
RECORD_FORMAT = struct.Struct("=Q4Q144I")  # RankTiming::Record
PHASE_COUNT = 4
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
DAEMON_NAMES = {"banyan", "banyan-backup", "banyan-hwloc", "banyan-pmix", "banyan-watchdog"}
COLUMNS = [
    *("time_ms", "daemons_ms", "tunnel_ms"),
    *("tasks_ms", "idle_ms", "disk_ms", "interrupts_ms", "stolen_ms", "received_kib", "sent_kib"),
    *("packet_count", "context_switch_count"),
]


class ProcessGroup:
    """The CPU time of the processes with certain names, up to their last sample."""

    def __init__(self, names: set[str]) -> None:
        self.names = names
        self.cpu_times_ns: dict[int, int] = {}
        self.total_time_ns = 0

    def update_times(self, new_names: dict[int, str]) -> None:
        known_pids = list(self.cpu_times_ns)
        new_pids = [pid for pid, name in new_names.items() if name in self.names]
        for pid in known_pids + new_pids:
            previous_time_ns = self.cpu_times_ns.pop(pid, 0)
            # A daemon's child has its name until it executes a rank.
            if get_process_name(pid) in self.names:
                with contextlib.suppress(OSError):
                    self.cpu_times_ns[pid] = time.clock_gettime_ns(~pid << 3 | 2)
                    self.total_time_ns += self.cpu_times_ns[pid] - previous_time_ns


def get_process_name(pid: int) -> str:
    try:
        with open(f"/proc/{pid}/comm", "rb", buffering=0) as file:
            return file.read(32).decode(errors="replace").strip()
    except OSError:
        return ""


def read_cpu_times_ms() -> list[int]:
    with open("/proc/stat") as file:
        ticks = map(int, file.readline().split()[1:9])
    user, nice, system, idle, iowait, irq, softirq, steal = ticks
    columns = (user + nice + system, idle, iowait, irq + softirq, steal)
    return [count * 1000 // TICKS_PER_SECOND for count in columns]


def read_traffic_kib(interface: str) -> list[int]:
    directory = Path("/sys/class/net", interface, "statistics")
    return [int((directory / name).read_text()) // 1024 for name in ("rx_bytes", "tx_bytes")]


def read_event_counts(interface: str) -> list[int]:
    directory = Path("/sys/class/net", interface, "statistics")
    packet_count = sum(int((directory / name).read_text()) for name in ("rx_packets", "tx_packets"))
    return [packet_count, int(Path("/proc/stat").read_text().partition("ctxt ")[2].split()[0])]


def generate_samples(arguments: argparse.Namespace) -> Iterator[list[int]]:
    """Yields cumulative values of COLUMNS until SIGTERM."""
    daemons = ProcessGroup(DAEMON_NAMES)
    tunnels = ProcessGroup(set(arguments.tunnel_process))
    previous_pids: set[int] = set()
    is_last_sample = False
    while True:
        pids = {int(name) for name in os.listdir("/proc") if name.isdigit()}
        new_names = {pid: get_process_name(pid) for pid in pids - previous_pids}
        previous_pids = pids
        daemons.update_times(new_names)
        tunnels.update_times(new_names)
        yield [
            time.time_ns() // 10**6,
            *(group.total_time_ns // 10**6 for group in (daemons, tunnels)),
            *read_cpu_times_ms(),
            *read_traffic_kib(arguments.interface),
            *read_event_counts(arguments.interface),
        ]
        if is_last_sample:
            return
        is_last_sample = signal.sigtimedwait([signal.SIGTERM], SAMPLE_INTERVAL_S) is not None


def merge_rank_records(path: Path) -> dict[int, object]:
    """Returns, by seed, when the machine's last rank ended each phase, and its gets' histogram."""
    records = collections.defaultdict(list)
    for seed, *fields in RECORD_FORMAT.iter_unpack(path.read_bytes()):
        records[seed].append(fields)
    launches: dict[int, object] = {}
    for seed, ranks in records.items():
        columns = list(zip(*ranks, strict=True))
        launches[seed] = {
            "rank_count": len(ranks),
            "first_start_ms": min(columns[0]) // 10**6,
            "phase_times_ms": [max(column) // 10**6 for column in columns[:PHASE_COUNT]],
            "get_counts": [sum(column) for column in columns[PHASE_COUNT:]],
        }
    return launches


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--timing-file", type=Path, required=True, help="is created empty")
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--interface", default="lo", help="whose bytes are counted; default: lo")
    parser.add_argument(
        "--tunnel-process",
        action="append",
        default=[],
        metavar="NAME",
        help="a process whose CPU time counts as the network's; repeatable",
    )
    arguments = parser.parse_args()
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    arguments.timing_file.write_bytes(b"")
    samples = list(generate_samples(arguments))
    with gzip.open(arguments.output, "wt") as file:
        host = {
            "samples": dict(zip(COLUMNS, zip(*samples, strict=True), strict=True)),
            "launches": merge_rank_records(arguments.timing_file),
        }
        json.dump(host, file, separators=(",", ":"))


if __name__ == "__main__":
    main()
