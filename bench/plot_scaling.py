#!/usr/bin/env python3
"""Plot launch and wireup time against node count or read count. Needs python3-matplotlib.

    bench/plot_scaling.py --output scaling.svg wireup-*.json floor-*.json
    bench/plot_scaling.py --output reads.svg --against reads wireup-*.json

Each input is the JSON of bench/wireup.py or floor-probe at one node count. A line shows the median
of all runs, and its error bars reach the worst run.
"""

import argparse
import collections
import json
import re
import statistics
from collections.abc import Iterator
from pathlib import Path

import matplotlib  # type: ignore[import]
from matplotlib.figure import Figure  # type: ignore[import]
from wireup import find_result_s

LAUNCH_FLOOR_LABEL = "launch floor"
FLOOR_PREFIX = "floor, "

# Seconds by node count or read count. None stands for a failed launch.
Series = dict[int, list[float | None]]


def read_samples(path: Path, axis_name: str) -> Iterator[tuple[str, int, float | None]]:
    """Yields the label, the count of `axis_name` and the time of each run."""
    results = json.loads(path.read_text())
    if "floors_s" in results:
        if axis_name != "nodes":
            raise ValueError("a floor can be plotted only against nodes")
        yield LAUNCH_FLOOR_LABEL, results["node_count"], results["launch_floor_s"]
        for pattern, floor_s in results["floors_s"].items():
            yield FLOOR_PREFIX + pattern, results["node_count"], floor_s
        return
    reports = [launch["report"] for launch in results["launches"] if launch["report"]]
    if not reports:
        raise ValueError("every launch failed, so the node count is unknown")
    for launch in results["launches"]:
        time_s = None if launch["error"] else find_result_s(launch["phases_s"])
        label = f"{launch['build']}, {launch['pattern']}"
        if axis_name == "nodes":
            yield label, reports[0]["node_count"], time_s
        elif option := re.search(r" --read-count[ =](\d+)", label):
            yield label.replace(option[0], ""), int(option[1]), time_s


def write_plot(
    series_by_label: dict[str, Series], axis_name: str, title: str, output_path: Path
) -> None:
    matplotlib.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "deterministic"})
    figure = Figure(figsize=(8, 4.5), layout="constrained")
    axes = figure.subplots()
    for label, series in series_by_label.items():
        node_counts, medians_s, excesses_s = [], [], []
        for node_count, samples in sorted(series.items()):
            if times_s := [time_s for time_s in samples if time_s is not None]:
                node_counts.append(node_count)
                medians_s.append(statistics.median(times_s))
                excesses_s.append(max(times_s) - medians_s[-1])
        failed_count = sum(samples.count(None) for samples in series.values())
        line_format = ".--" if label.startswith(FLOOR_PREFIX) else "o-"
        axes.errorbar(
            node_counts,
            medians_s,
            yerr=([0] * len(excesses_s), excesses_s),
            fmt="k.:" if label == LAUNCH_FLOOR_LABEL else line_format,
            capsize=3,
            label=f"{label} ({failed_count} failed)" if failed_count else label,
        )
    ticks = sorted({node_count for series in series_by_label.values() for node_count in series})
    axes.set(xscale="log", xlabel=axis_name, ylabel="seconds", ylim=(0, None), title=title)
    axes.set_xticks(ticks, [f"{tick:,}" for tick in ticks])
    axes.minorticks_off()
    axes.grid(alpha=0.3)
    axes.legend()
    figure.savefig(output_path, metadata={"Date": None})


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("inputs", type=Path, nargs="+", metavar="JSON_FILE")
    parser.add_argument("--output", type=Path, required=True, metavar="SVG_FILE")
    parser.add_argument("--against", choices=("nodes", "reads"), default="nodes")
    parser.add_argument("--title", default="Cold launch and wireup")
    arguments = parser.parse_args()
    series_by_label: dict[str, Series] = collections.defaultdict(dict)
    for path in arguments.inputs:
        try:
            for label, node_count, time_s in read_samples(path, arguments.against):
                series_by_label[label].setdefault(node_count, []).append(time_s)
        except (OSError, ValueError) as error:
            parser.error(f"{path}: {error}")
        except (KeyError, TypeError):
            parser.error(f"{path} is not the JSON of bench/wireup.py or floor-probe")
    write_plot(series_by_label, arguments.against, arguments.title, arguments.output)


if __name__ == "__main__":
    main()
