"""Faults during streamed fences, non-blocking fences, broadcasts, allreduces and shrinks."""

import time
import zlib

import pytest
from injection import crash_daemon, freeze_daemons, partition_nodes, pause_daemons
from scenario import Scenario

# With this size the fences' data is pulled, not pushed to every node.
LARGE_SIZE = 4 << 20


@pytest.fixture
def scenario(request, network, banyan, mock_ssh, tmp_path):
    seed = zlib.crc32(request.node.name.encode())
    scenario = Scenario(banyan, network, mock_ssh, tmp_path, 2, False, seed)
    scenario.launcher_options = ["--fence-data", "stream"]
    scenario.load_options = ["--collectives", "--large-period", 5]
    scenario.load_options += getattr(request, "param", [])
    scenario.large_size = LARGE_SIZE
    scenario.start_job(nodes_per_host=2)
    return scenario


def test_daemon_is_killed(scenario):
    crash_daemon(scenario, scenario.interior)
    scenario.finish_job(scenario.get_ranks([scenario.interior]))


def test_rack_of_holders_is_lost(scenario):
    rack = range(20, 34)  # whole hosts, and fewer nodes than a value has holders
    partition_nodes(scenario, rack)
    scenario.finish_job(scenario.get_ranks(rack))


def test_node_is_lost_during_a_shrink(scenario):
    freeze_daemons(scenario, [scenario.leaf])
    crash_daemon(scenario, 0)
    scenario.finish_job(scenario.get_ranks([0, scenario.leaf]))


def test_holder_is_paused(scenario):
    pause_daemons(scenario, [scenario.interior])
    time.sleep(3)
    scenario.finish_job()


@pytest.mark.parametrize(
    "scenario",
    [["--busy-reader-period", period] for period in (1, 17)],
    ids=["all", "few"],
    indirect=True,
)
def test_relays_fail_beside_busy_readers(scenario):
    pause_daemons(scenario, [4])
    crash_daemon(scenario, 6)
    scenario.finish_job(scenario.get_ranks([6]))
