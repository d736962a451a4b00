"""--trace."""

import itertools
import json

from harness import BANYAN_BENCH, ResidentTree


def read_tracks(path):
    """Returns the spans by process name and thread name, and checks that none overlap."""
    events = json.loads(path.read_text())["traceEvents"]
    names = {
        (event["name"], event["pid"], event["tid"]): event["args"]["name"]
        for event in events
        if event["ph"] == "M"
    }
    tracks = {}
    for event in events:
        if event["ph"] == "X":
            process_name = names["process_name", event["pid"], 0]
            thread_name = names["thread_name", event["pid"], event["tid"]]
            tracks.setdefault((process_name, thread_name), {})[event["name"]] = event
    for spans in tracks.values():
        for first, second in itertools.pairwise(spans.values()):
            assert 0 <= first["ts"] <= first["ts"] + first["dur"] <= second["ts"]
    return tracks


def test_trace_has_the_phases_and_each_node(banyan, tmp_path):
    path = tmp_path / "trace.json"
    program = [BANYAN_BENCH, "wireup", "--pattern", "all"]
    banyan.run_job("--local-nodes", 3, "--trace", path, *program).assert_success()
    tracks = read_tracks(path)
    expected_phases = {"tree_committed", "prepared", "started", "fence_1_completed", "finished"}
    assert expected_phases <= tracks.pop(("job", "phases")).keys()
    assert {track: list(spans) for track, spans in tracks.items()} == {
        ("job", f"node {node}"): ["prepare", "start ranks", "run"] for node in range(3)
    }


def test_trace_shows_the_slow_member_of_a_warm_launch(banyan, tmp_path):
    with ResidentTree(banyan, tmp_path, "--local-nodes", 2) as tree:
        options = ["--members", 2, "--trace", "trace.json"]
        tree.run_command("run", *options, "sleep", "{member}").assert_success()
    tracks = read_tracks(tmp_path / "trace.json")
    slow_spans = tracks["member 1", "node 1"]
    end_us = slow_spans["run"]["ts"] + slow_spans["run"]["dur"]
    assert end_us - slow_spans["start ranks"]["ts"] >= 1_000_000
    assert tracks["member 0", "node 0"]["run"]["dur"] < slow_spans["run"]["dur"]
    finished = tracks["member 1", "phases"]["finished"]
    assert end_us <= finished["ts"] + finished["dur"]


def test_unwritable_trace_is_refused_before_the_launch(banyan):
    result = banyan.run_job("--trace", "/nonexistent/trace.json", "echo", "started")
    assert result.assert_failure(2, "--trace", "/nonexistent/trace.json").stdout == ""
