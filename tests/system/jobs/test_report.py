"""The JSON file of --report."""

import json
import os

STATISTICS = {
    "bytes_sent",
    "bytes_received",
    "connections_opened",
    "resent_messages",
    "peak_memory_bytes",
}


def test_report_of_a_successful_job(banyan, tmp_path):
    path = tmp_path / "report.json"
    options = ["--local-nodes", 3, "--ppn", 2, "--report", path]
    banyan.run_job(*options, "sleep", 0.2).assert_success()
    report = json.loads(path.read_text())
    expected = {"exit_status": 0, "reason": "", "node_count": 3, "rank_count": 6, "dead_ranks": []}
    assert {name: report[name] for name in expected} == expected
    times = [
        report["phases"][name] for name in ("tree_committed", "prepared", "started", "finished")
    ]
    assert times == sorted(times)
    assert times[0] > 0
    assert 0.2 < times[-1] < 60
    assert set(report["totals"]) == set(report["root"]) == STATISTICS
    for name in ("bytes_sent", "peak_memory_bytes"):
        assert 0 < report["root"][name] < report["totals"][name]
        assert 0 < report["daemon_maximum"][name] < report["totals"][name]


def test_report_names_dead_ranks(banyan, tmp_path):
    path = tmp_path / "report.json"
    options = ["--local-nodes", 2, "-n", 4, "--on-failure", "continue", "--report", path]
    result = banyan.run_job(*options, "sh", "-c", "exit $((BANYAN_RANK % 2 * 9))")
    report = json.loads(path.read_text())
    assert result.assert_failure(9).stderr == f"banyan: {report['reason']}\n"
    assert (report["exit_status"], report["dead_ranks"]) == (9, [1, 3])


def test_report_of_a_failed_launch_is_valid_json(banyan, tmp_path):
    path = tmp_path / "report.json"
    banyan.run_job("--report", path, os.fsdecode(b'missing"\xff')).assert_failure(127)
    report = json.loads(path.read_text())
    assert report["exit_status"] == 127
    assert "missing" in report["reason"]
    assert "started" not in report["phases"]


def test_report_after_the_loss_of_the_root(banyan, tmp_path):
    path = tmp_path / "report.json"
    job = banyan.start_job("--report", path, "sleep", 600)
    job.find_root().kill()
    job.wait_for_exit().assert_failure(125, "root")
    assert json.loads(path.read_text())["exit_status"] == 125


def test_failure_to_write_the_report_is_not_a_success(banyan):
    banyan.run_job("--report", "/dev/full", "true").assert_failure(125, "/dev/full")
