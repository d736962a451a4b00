"""floor-probe, with each machine emulated by a loopback address."""

import json

import pytest
from harness import BUILD_DIRECTORY


@pytest.fixture
def start_probe(banyan, network, tmp_path):
    def start_instance(index, host_count, *options):
        hosts_path = tmp_path / f"hosts-{index}"
        hosts_path.write_text("".join(f"127.0.0.{host + 1}\r\n\n" for host in range(host_count)))
        return banyan.start_command(
            BUILD_DIRECTORY / "bin" / "floor-probe",
            *("--index", index, "--hosts", hosts_path, "--port", 7000, *options),
            prefix=network.launch_host.prefix,
        )

    return start_instance


def run_instances(start_probe, host_count, *options):
    instances = [start_probe(index, host_count, *options) for index in reversed(range(host_count))]
    results = [instance.wait_for_exit() for instance in instances]
    assert [result.exit_status for result in results] == [0] * host_count
    return json.loads(results[-1].stdout.splitlines()[-1])


@pytest.mark.parametrize(
    ("host_count", "nodes_per_host", "spawn_round_count"),
    [(1, 1, 1), (1, 4, 3), (3, 1, 2), (19, 2, 6)],
)
def test_floor_is_the_best_sample_in_which_every_node_starts_and_receives_the_table(
    start_probe, host_count, nodes_per_host, spawn_round_count
):
    options = ("--nodes-per-host", nodes_per_host, "--ppn", 3, "--value-size", 30_001)
    report = run_instances(start_probe, host_count, *options, "--patterns", "table", "--repeats", 2)
    node_count = host_count * nodes_per_host
    samples = report["samples"]
    assert [sample["method"] for sample in samples] == ["", "splice", "write", "huge-pages"] * 2
    for sample in samples:
        expected_bytes = node_count * (node_count - 1) * 3 * 30_001 if sample["pattern"] else 0
        assert (sample["process_count"], sample["byte_count"]) == (node_count * 3, expected_bytes)
        assert 0 < sample["min_s"] <= sample["median_s"] <= sample["max_s"]
    schedule_s = spawn_round_count * 0.05
    start_s = min(sample["max_s"] for sample in samples)
    table_s = min(sample["max_s"] for sample in samples if sample["pattern"] == "table")
    assert report["launch_floor_s"] == pytest.approx(schedule_s + start_s)
    assert report["floors_s"] == {"table": pytest.approx(schedule_s + table_s)}


def test_pattern_moves_only_the_values_that_it_reads(start_probe):
    options = ("--nodes-per-host", 2, "--ppn", 1, "--value-size", 1000, "--repeats", 1)
    report = run_instances(start_probe, 8, *options, "--patterns", "run,table", "--read-count", 3)
    byte_counts = {sample["pattern"]: sample["byte_count"] for sample in report["samples"]}
    assert byte_counts["table"] == 16 * 15 * 1000
    assert 16 * 2 * 1000 <= byte_counts["run"] <= 16 * 3 * 1000  # a run may include its reader
    assert list(report["floors_s"]) == ["run", "table"]


def test_missing_instance_causes_a_timeout(start_probe):
    result = start_probe(0, 2, "--timeout", 1).wait_for_exit()
    assert result.exit_status == 1
    assert "--timeout expired" in result.stderr


def test_different_options_are_rejected(start_probe):
    instances = [start_probe(index, 2, "--ppn", index + 1, "--timeout", 5) for index in range(2)]
    results = [instance.wait_for_exit() for instance in instances]
    assert [result.exit_status for result in results] == [1, 1]
    assert any("different options" in result.stderr for result in results)


def test_tables_larger_than_memory_are_rejected(start_probe):
    result = start_probe(0, 1, "--nodes-per-host", 16384).wait_for_exit()
    assert result.exit_status == 2
    assert "memory" in result.stderr


def test_program_runs_once_per_rank_and_is_timed_until_its_exit(start_probe, tmp_path):
    program = tmp_path / "program"
    program.write_text("#!/bin/sh\necho executed\nsleep 0.2\n")
    program.chmod(0o700)
    options = ("--nodes-per-host", 2, "--ppn", 3, "--repeats", 1, "--program")
    result = start_probe(0, 1, *options, program).wait_for_exit()
    assert result.stderr == "executed\n" * 6
    assert json.loads(result.stdout.splitlines()[-1])["samples"][0]["max_s"] >= 0.2
    assert start_probe(0, 1, *options, "/bin/false").wait_for_exit().exit_status != 0
