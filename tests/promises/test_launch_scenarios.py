"""Faults before the first successful fence: dead hosts and the wireup fence."""

import subprocess
import sys
from pathlib import Path

import pytest
from check_failed_launch import check_failure_report, check_rank_processes
from coverage_checks import is_within_wireup
from harness import wait_until
from injection import partition_nodes
from records import Event, RankHistory
from scenario import FAULT_WINDOW, PROMISE_LOAD, Scenario
from summary import summarize_machine


def run_script(name, *arguments):
    command = [sys.executable, Path(__file__).with_name(name), *map(str, arguments)]
    subprocess.run(command, check=True)


def test_launch_with_a_dead_host(banyan, network, mock_ssh, tmp_path):
    hosts = [network.add_host() for _ in range(5)]
    for host in hosts:
        mock_ssh.set_namespace(host.address, host)
    network.set_connected(hosts[2], False)
    result = banyan.run_job(
        *("--ssh-command", mock_ssh.path, "--hosts", ",".join(host.address for host in hosts)),
        *("--nodes-per-host", 2, "--ppn", 2, "--launch-timeout", 4),
        *(PROMISE_LOAD, "--directory", tmp_path / "records"),
        prefix=network.launch_host.prefix,
    )
    banyan.assert_no_strays()
    (tmp_path / "stderr").write_text(result.stderr)
    run_script("pack_records.py", "--allow-empty", tmp_path / "records", tmp_path / "all.pack")
    run_script(
        *("check_failed_launch.py", tmp_path, "--machine-count", 1),
        *("--exit-status", result.exit_status, "--stderr", tmp_path / "stderr"),
        *("--dead-host", hosts[2].address),
    )


def test_each_check_of_a_failed_launch_fires():
    histories = [RankHistory("job", 0, 100, []), RankHistory("job", 0, 101, [], is_running=True)]
    violations = dict(check_rank_processes([summarize_machine(histories)], machine_count=2))
    assert violations.keys() == {"vacuous", "P1.once", "P1.commit", "P1.stray"}
    assert len(list(check_failure_report(0, "no response from host node12", "node1"))) == 2


class WireupScenario(Scenario):
    """The ranks wait before the wireup fence until the first fault is ready."""

    def start_ranks(self, nodes_per_host, core_count=None):
        (self.directory / "hold-wireup").touch()
        super().start_ranks(nodes_per_host, core_count)

    def wait_for_first_fault(self):
        size = self._get_received_size() + FAULT_WINDOW.start
        (self.directory / "hold-wireup").unlink()
        wait_until(
            lambda: all(self.find_records(rank, Event.FENCE_ENTER) for rank in self.ranks),
            "every rank enters the wireup fence",
        )
        wait_until(lambda: self._get_received_size() >= size, "the wireup's transfer starts")


@pytest.mark.release_only
@pytest.mark.parametrize("fence_data", ["collect", "stream"])
def test_machine_is_lost_within_the_wireup_fence(banyan, network, mock_ssh, tmp_path, fence_data):
    scenario = WireupScenario(banyan, network, mock_ssh, tmp_path, None, False, seed=1)
    scenario.launcher_options = ["--fence-data", fence_data]
    scenario.load_options = ["--wireup-value-size", 100_000, "--large-period", 0]
    scenario.has_rate_limit = True
    scenario.start_ranks(nodes_per_host=2)
    fault = partition_nodes(scenario, [20, 21])
    assert is_within_wireup(scenario.finish_job([20, 21]), fault)
