"""bench/timeline: from the ranks' and machines' records to the table of phases."""

import gzip
import json
import signal
import sys

from harness import BUILD_DIRECTORY, wait_until
from harness.paths import PROJECT_DIRECTORY

BENCH_DIRECTORY = PROJECT_DIRECTORY / "bench"


def summarize_launches(banyan, launches_path, host_paths):
    result = banyan.start_command(
        *(sys.executable, BENCH_DIRECTORY / "timeline/summarize.py"),
        *("--launches", launches_path, *host_paths),
    ).wait_for_exit()
    return result.assert_success().stdout


def test_records_cover_every_rank_and_get(banyan, tmp_path):
    timing_path, host_path = tmp_path / "timing", tmp_path / "host.json.gz"
    launches_path = tmp_path / "launches.json"
    recorder = banyan.start_command(
        *(sys.executable, BENCH_DIRECTORY / "timeline/record_host.py"),
        *("--timing-file", timing_path, "--output", host_path),
    )
    wait_until(timing_path.exists, "the timing file")
    banyan.start_command(
        *("env", f"WIREUP_TIMING_FILE={timing_path}"),
        *(sys.executable, BENCH_DIRECTORY / "wireup.py", "--build", f"new={BUILD_DIRECTORY}"),
        *("--pattern", "all", "--launches", 1, "--pause", 0, "--json", launches_path),
        *("--", "--local-nodes", 3, "--ppn", 2),
    ).wait_for_exit().assert_success()
    recorder.process.send_signal(signal.SIGTERM)
    recorder.wait_for_exit().assert_success()

    summary = summarize_launches(banyan, launches_path, [host_path])
    assert "records of 6 ranks on 1 machines" in summary
    assert "\n30 gets: median" in summary
    (last_row,) = (line for line in summary.splitlines() if line.startswith("| wired up"))
    (launch,) = json.loads(launches_path.read_text())["launches"]
    assert 0 < float(last_row.split("|")[4]) <= round(launch["wall_time_s"], 2)


def test_table_separates_the_last_tenth(banyan, tmp_path):
    host_paths = [tmp_path / f"{index}.json.gz" for index in range(10)]
    for index, path in enumerate(host_paths):
        columns = ("daemons", "tunnel", "tasks", "idle", "disk", "interrupts", "stolen")
        samples = {f"{column}_ms": [0, 0] for column in columns}
        samples |= {"time_ms": [1000, 21000], "received_kib": [0, 0], "tasks_ms": [0, 15000]}
        samples |= {"packet_count": [0, 2000], "context_switch_count": [0, 200]}
        samples["stolen_ms" if index == 9 else "idle_ms"] = [0, 5000]
        ranks = {
            "rank_count": 1,
            "first_start_ms": 1500,
            "phase_times_ms": [0, 0, 0, 2000 + 1000 * index],
            "get_counts": [],
        }
        host = {"samples": samples, "launches": {7: ranks}}
        path.write_bytes(gzip.compress(json.dumps(host).encode()))
    launch = {"build": "new", "pattern": "all", "seed": 7, "start_time_s": 1, "error": None}
    launches_path = tmp_path / "launches.json"
    launches_path.write_text(json.dumps({"launches": [launch]}))
    assert summarize_launches(banyan, launches_path, host_paths).splitlines()[-1] == (
        "| wired up | 5.00 | 9.00 | 10.00 | 4.50 | 75 / 0 / 0 / 0 / 0 / 25 | 0 / 450 / 45 "
        "| 9.50 | 75 / 0 / 0 / 0 / 25 / 0 | 0 / 950 / 95 |"
    )
