"""The promise checker at 2,000 nodes. `make test` omits it: it needs 32 idle cores."""

import os
import time

import pytest
from coverage_checks import is_within_wireup
from harness import BANYAN, wait_until
from injection import freeze_daemons, partition_nodes, pause_daemons, restore_network
from records import Event
from resident_scenario import ResidentScenario
from scenario import PROMISE_LOAD, ROOT, Scenario
from test_launch_scenarios import WireupScenario

HOST_COUNT = 100
NODES_PER_HOST = int(os.getenv("PROMISE_NODES_PER_HOST", "20"))
NODE_COUNT = HOST_COUNT * NODES_PER_HOST
TABLE_SIZE = 2000 * 2048
RACK_NODES = range(NODE_COUNT // 2, NODE_COUNT // 2 + NODE_COUNT // 20)

pytestmark = pytest.mark.timeout(600)


class ResidentWireupScenario(WireupScenario, ResidentScenario):
    pass


@pytest.fixture
def start_scenario(make_scenario):
    def start_ranks(scenario_class):
        scenario = make_scenario(scenario_class, None, False)
        scenario.host_count = HOST_COUNT
        scenario.has_rate_limit = isinstance(scenario, WireupScenario)
        scenario.load_options = [
            *("--light", "--large-period", 0),
            *("--wireup-value-size", TABLE_SIZE // NODE_COUNT),
        ]
        scenario.start_ranks(NODES_PER_HOST)
        return scenario

    return start_ranks


def finish_job(scenario, dead_nodes=()):
    scenario.wait_for_termination(scenario.get_ranks(dead_nodes))
    for _ in range(3):
        scenario.wait_for_full_fence(0, time.time())
    return scenario.finish_job(scenario.get_ranks(dead_nodes))


@pytest.mark.parametrize("scenario_class", [WireupScenario, ResidentWireupScenario])
def test_rack_is_lost_within_the_wireup_fence(start_scenario, scenario_class):
    scenario = start_scenario(scenario_class)
    fault = partition_nodes(scenario, RACK_NODES)
    assert is_within_wireup(finish_job(scenario, RACK_NODES), fault)


@pytest.mark.parametrize("scenario_class", [Scenario, ResidentScenario])
def test_nodes_are_lost_during_the_gets(start_scenario, scenario_class):
    scenario = start_scenario(scenario_class)
    nodes = scenario.random.sample(range(NODE_COUNT // 2, NODE_COUNT), NODE_COUNT // 100)
    scenario.first_fault_delay_s = 0
    scenario.wait_for_full_fence(0, time.time())
    freeze_daemons(scenario, nodes)
    finish_job(scenario, nodes)


@pytest.mark.parametrize("scenario_class", [Scenario, ResidentScenario])
def test_pauses_then_rack_is_cut_off_and_reconnected(start_scenario, scenario_class):
    scenario = start_scenario(scenario_class)
    wait_until(lambda: scenario.find_records(0, Event.FENCE_RETURN), "the wireup ends", 60)
    for nodes in ([ROOT], scenario.random.sample(range(NODE_COUNT), NODE_COUNT // 20)):
        pause_daemons(scenario, nodes)
        scenario.wait_for_full_fence(0, time.time())
    fault = partition_nodes(scenario, RACK_NODES)
    scenario.wait_for_verdict()
    time.sleep(1)
    restore_network(scenario, fault)
    finish_job(scenario, RACK_NODES)


@pytest.mark.parametrize("command", ["run", "start"])
def test_launch_with_a_dead_host(banyan, network, mock_ssh, tmp_path, command):
    hosts = [network.add_host() for _ in range(HOST_COUNT)]
    for host in hosts:
        mock_ssh.set_namespace(host.address, host)
    dead_host = hosts[HOST_COUNT * 2 // 3]
    network.set_connected(dead_host, False)
    arguments = {
        "run": (PROMISE_LOAD, "--directory", tmp_path / "records"),
        "start": ("--tree", tmp_path / "tree"),
    }[command]
    banyan.start_command(
        *(BANYAN, command, "--ssh-command", mock_ssh.path, "--launch-timeout", 20, "--ppn", 1),
        *("--hosts", ",".join(host.address for host in hosts)),
        *("--nodes-per-host", NODES_PER_HOST, *arguments),
        prefix=network.launch_host.prefix,
    ).wait_for_exit().assert_failure(125, dead_host.address)
    banyan.assert_no_strays()
    assert not (tmp_path / "records").exists()
