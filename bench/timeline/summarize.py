#!/usr/bin/env python3
"""Print where each launch's time went, as Markdown.

    bench/timeline/summarize.py --launches results.json HOST.json.gz...

results.json is from `bench/wireup.py --json`, and the other files are from record_host.py. A row is
one phase. It has the times at which half, 90% and all of the machines had ended the phase. It then
divides the CPU time of each machine's own interval in that phase, for the first 90% of the machines
and for the last 10%. "Ranks" is all CPU time of processes other than the daemons and tunnels,
"network" that of interrupts and tunnels, and "stolen" what a hypervisor withheld. A process's
CPU clock can include stolen time, so on such a machine the daemons' share is too high and the
ranks' too low.
"""

import argparse
import bisect
import dataclasses
import gzip
import itertools
import json
import math
import statistics
from pathlib import Path
from typing import Any

PHASE_NAMES = ["first rank started", "all started", "fence entered", "fence returned", "wired up"]
USAGE_NAMES = ["ranks", "daemons", "network", "disk", "stolen", "idle"]
BUCKETS_PER_DOUBLING = 4


@dataclasses.dataclass
class Interval:
    """One machine's part in one phase."""

    end_time_s: float
    duration_s: float
    usage_s: dict[str, float]
    received_mb: float
    packet_count: float
    context_switch_count: float


def interpolate_sample(samples: dict[str, list[int]], time_ms: float) -> dict[str, float]:
    times_ms = samples["time_ms"]
    index = min(max(bisect.bisect(times_ms, time_ms), 1), len(times_ms) - 1)
    fraction = (time_ms - times_ms[index - 1]) / (times_ms[index] - times_ms[index - 1])
    return {
        name: values[index - 1] + fraction * (values[index] - values[index - 1])
        for name, values in samples.items()
    }


def list_intervals(host: dict[str, Any], launch: dict[str, Any]) -> dict[str, Interval]:
    ranks = host["launches"][str(launch["seed"])]
    launch_time_ms = launch["start_time_s"] * 1000
    start = interpolate_sample(host["samples"], launch_time_ms)
    intervals = {}
    end_times_ms = [ranks["first_start_ms"], *ranks["phase_times_ms"]]
    for name, end_time_ms in zip(PHASE_NAMES, end_times_ms, strict=True):
        if end_time_ms == 0:  # the program does not have this phase
            continue
        end = interpolate_sample(host["samples"], end_time_ms)
        change = {column: (end[column] - start[column]) / 1000 for column in end}
        usage_s = {
            "ranks": max(0, change["tasks_ms"] - change["daemons_ms"] - change["tunnel_ms"]),
            "daemons": change["daemons_ms"],
            "network": change["interrupts_ms"] + change["tunnel_ms"],
            **{usage: change[f"{usage}_ms"] for usage in ("disk", "stolen", "idle")},
        }
        end_time_s = (end_time_ms - launch_time_ms) / 1000
        intervals[name] = Interval(
            end_time_s,
            change["time_ms"],
            usage_s,
            change["received_kib"] * 1.024,
            change["packet_count"] * 1000,
            change["context_switch_count"] * 1000,
        )
        start = end
    return intervals


def format_usage(intervals: list[Interval]) -> str:
    if not intervals:
        return "| | "
    duration_s = statistics.fmean(interval.duration_s for interval in intervals)
    usage_s = [sum(interval.usage_s[name] for interval in intervals) for name in USAGE_NAMES]
    shares = " / ".join(f"{100 * time_s / (sum(usage_s) or 1):.0f}" for time_s in usage_s)
    received_mb = statistics.fmean(interval.received_mb for interval in intervals)
    packet_count = statistics.fmean(interval.packet_count for interval in intervals)
    switch_count = statistics.fmean(interval.context_switch_count for interval in intervals)
    counts = f"{received_mb:.0f} / {packet_count:.0f} / {switch_count:.0f}"
    return f"{duration_s:.2f} | {shares} | {counts}"


def get_latency_quantile_ms(counts: list[int], quantile: float) -> float:
    """Returns the middle of the bucket that has the quantile."""
    index = bisect.bisect_left(list(itertools.accumulate(counts)), quantile * sum(counts))
    exponent, mantissa = divmod(index, BUCKETS_PER_DOUBLING)
    return math.ldexp(BUCKETS_PER_DOUBLING + mantissa + 0.5, exponent) / 1e6


def print_launch(launch: dict[str, Any], all_hosts: list[dict[str, Any]]) -> None:
    seed = str(launch["seed"])
    hosts = [host for host in all_hosts if seed in host["launches"]]
    rank_count = sum(host["launches"][seed]["rank_count"] for host in hosts)
    outcome = launch["error"] or "succeeded"
    print(f"\n{launch['build']}, {launch['pattern']}: {outcome}; ", end="")
    print(f"records of {rank_count} ranks on {len(hosts)} machines\n")
    if not hosts:
        return
    usage_header = f"s | % {' / '.join(USAGE_NAMES)} | MB received / packets / context switches"
    print(f"| Phase | Half | 90% | Last | First 90%: {usage_header} | Last 10%: {usage_header} |")
    print("|---" * 10 + "|")
    host_intervals = [list_intervals(host, launch) for host in hosts]
    body_count = math.ceil(0.9 * len(hosts))
    for name in host_intervals[0]:
        intervals = sorted((row[name] for row in host_intervals), key=lambda row: row.end_time_s)
        counts = (math.ceil(len(hosts) / 2), body_count, len(hosts))
        cells = [
            name,
            *(f"{intervals[count - 1].end_time_s:.2f}" for count in counts),
            *map(format_usage, (intervals[:body_count], intervals[body_count:])),
        ]
        print(f"| {' | '.join(cells)} |")
    histograms = [host["launches"][seed]["get_counts"] for host in hosts]
    get_counts = [sum(column) for column in zip(*histograms, strict=True)]
    if any(get_counts):
        median_ms, tail_ms = (get_latency_quantile_ms(get_counts, share) for share in (0.5, 0.99))
        print(f"\n{sum(get_counts)} gets: median {median_ms:.3g} ms, 99% within {tail_ms:.3g} ms")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--launches", type=Path, action="append", required=True, help="repeatable")
    parser.add_argument("host_paths", type=Path, nargs="+", metavar="HOST_FILE")
    arguments = parser.parse_args()
    hosts = [json.loads(gzip.decompress(path.read_bytes())) for path in arguments.host_paths]
    for path in arguments.launches:
        for launch in json.loads(path.read_text())["launches"]:
            print_launch(launch, hosts)


if __name__ == "__main__":
    main()
