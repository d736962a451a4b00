"""The error output of bench/wireup.py, and the plot of its results."""

import sys

from harness import BUILD_DIRECTORY
from harness.paths import PROJECT_DIRECTORY


def run_script(banyan, name, *arguments):
    return banyan.start_command(
        sys.executable, PROJECT_DIRECTORY / "bench" / name, *arguments
    ).wait_for_exit()


def test_similar_error_lines_are_printed_once(banyan, tmp_path):
    launcher = tmp_path / "bin" / "banyan"
    launcher.parent.mkdir()
    launcher.write_text(
        "#!/bin/sh\nexec >&2; seq -f 'rank %g failed' 5000; echo banyan: cause; exit 1"
    )
    launcher.chmod(0o755)
    result = run_script(
        banyan,
        *("wireup.py", "--build", f"mock={tmp_path}", "--pattern", "all"),
        *("--launches", 1, "--pause", 0),
    )
    assert result.stderr.splitlines()[:-1] == [
        "banyan: cause",
        "rank 1 failed (and 4999 similar lines)",
    ]


def test_plot_shows_launches_and_floors(banyan, network, tmp_path):
    wireup_path, floor_path = tmp_path / "wireup.json", tmp_path / "floor.json"
    run_script(
        banyan,
        *("wireup.py", "--build", f"new={BUILD_DIRECTORY}", "--pattern", "table"),
        *(
            "--launches",
            2,
            "--pause",
            0,
            "--json",
            wireup_path,
            "--",
            "--local-nodes",
            3,
            "--ppn",
            1,
        ),
    )
    (tmp_path / "hosts").write_text("127.0.0.1")
    banyan.start_command(
        *(BUILD_DIRECTORY / "bin" / "floor-probe", "--index", 0, "--hosts", tmp_path / "hosts"),
        *("--port", 7000, "--nodes-per-host", 7, "--ppn", 1, "--json", floor_path),
        prefix=network.launch_host.prefix,
    ).wait_for_exit()
    plot_path = tmp_path / "plot.svg"
    result = run_script(banyan, "plot_scaling.py", "--output", plot_path, wireup_path, floor_path)
    assert result.exit_status == 0, result.stderr
    for label in ("new, table", "floor, sparse", "floor, table", "launch floor", "3", "7"):
        assert f">{label}</text>" in plot_path.read_text()
