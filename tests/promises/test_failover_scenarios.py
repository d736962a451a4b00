"""The loss of a resident tree's root under load. The checks are those of every other scenario."""

import os
import time
import zlib

import pytest
from fault_log import Kind
from harness import wait_until
from injection import (
    black_out_network,
    crash_daemon,
    freeze_daemons,
    kill_process,
    log_fault,
    partition_nodes,
    pause_daemons,
    restore_network,
    resume_processes,
)
from records import Event, Status
from resident_scenario import ResidentScenario
from scenario import ROOT, has_exited

RELEASE_ONLY = pytest.mark.release_only


@pytest.fixture(
    params=[
        pytest.param((2, True), id="radix2_transfer"),
        pytest.param((None, False), id="default", marks=RELEASE_ONLY),
    ]
)
def new_scenario(request, network, banyan, mock_ssh, tmp_path):
    seed = zlib.crc32(request.node.name.encode()) + int(os.getenv("PROMISE_SEED", "0"))
    return ResidentScenario(banyan, network, mock_ssh, tmp_path, *request.param, seed)


@pytest.fixture
def scenario(new_scenario):
    new_scenario.start_job()
    return new_scenario


def wait_for_new_fence(scenario):
    rank = scenario.get_ranks([scenario.CLIENT_NODE])[0]

    def count_successes():
        records = scenario.find_records(rank, Event.FENCE_RETURN)
        return sum(record.status == Status.OK for record in records)

    expected_count = count_successes() + 3
    wait_until(lambda: count_successes() >= expected_count, "fences succeed again")


def wait_for_replaced_root_exit(scenario):
    """Until it exits, a replaced root can answer `banyan status`."""
    wait_until(lambda: has_exited(scenario.daemons[ROOT]), "the replaced root exits", timeout_s=10)


def test_root_crashes(scenario):
    crash_daemon(scenario, ROOT)
    wait_for_new_fence(scenario)
    assert scenario.find_root().parent() == scenario.daemons[0]
    scenario.finish_job()


def test_frozen_root_resumes_after_its_replacement(scenario):
    old_root = scenario.daemons[ROOT]
    fault = freeze_daemons(scenario, [ROOT])
    wait_for_new_fence(scenario)
    resume_processes([old_root], fault)
    wait_until(lambda: has_exited(old_root), "the deposed root exits", timeout_s=5)
    wait_for_new_fence(scenario)
    scenario.finish_job()


@pytest.mark.parametrize("outage", ["pause", "blackout"])
def test_short_outage_keeps_the_job(scenario, outage):
    if outage == "pause":
        pause_daemons(scenario, [ROOT])
    else:
        black_out_network(scenario)
    wait_for_new_fence(scenario)
    assert outage == "blackout" or scenario.find_root() == scenario.daemons[ROOT]
    scenario.finish_job()


@pytest.mark.parametrize("node_count", [3, 9])
def test_root_is_cut_off_with_a_minority(scenario, node_count):
    fault = partition_nodes(scenario, range(ROOT, node_count))
    scenario.wait_for_verdict(scenario.get_ranks([scenario.CLIENT_NODE])[0])
    restore_network(scenario, fault)
    wait_for_replaced_root_exit(scenario)
    assert scenario.find_root().parent() == scenario.daemons[node_count]
    scenario.finish_job(scenario.get_ranks(range(node_count)))


def test_even_split_goes_to_the_side_of_the_root(scenario):
    nodes = range(scenario.node_count // 2)
    partition_nodes(scenario, nodes)
    scenario.finish_job(scenario.get_ranks(nodes))


@pytest.mark.parametrize("kind", [Kind.CRASH, Kind.FREEZE])
def test_root_is_lost_during_a_detection(scenario, kind):
    freeze_daemons(scenario, [scenario.leaf])
    time.sleep(scenario.random.uniform(0, 6))
    if kind == Kind.CRASH:
        crash_daemon(scenario, ROOT)
    else:
        freeze_daemons(scenario, [ROOT])
        wait_for_new_fence(scenario)
        kill_process(scenario.daemons[ROOT])
    scenario.finish_job(scenario.get_ranks([scenario.leaf]))


def test_successor_crashes_at_once(scenario):
    crash_daemon(scenario, ROOT)
    scenario.wait_for_successor(0)
    crash_daemon(scenario, ROOT)
    wait_for_new_fence(scenario)
    scenario.finish_job()


def test_two_machines_with_the_root_are_lost_in_a_row(scenario):
    fault = partition_nodes(scenario, [ROOT, 0])
    wait_for_new_fence(scenario)
    scenario.wait_for_termination(scenario.get_ranks([0]))
    restore_network(scenario, fault)
    wait_for_replaced_root_exit(scenario)
    assert scenario.find_root().parent() == scenario.daemons[1]
    partition_nodes(scenario, [1, 2]).includes_root = True
    scenario.finish_job(scenario.get_ranks([0, 1, 2]))


def test_first_cause_outlives_the_root(scenario):
    with log_fault(scenario, Kind.CRASH, ranks=[7]):
        kill_process(scenario.ranks[7])
    scenario.wait_for_verdict()
    crash_daemon(scenario, ROOT)
    crash_daemon(scenario, 5)
    report = scenario.finish_job([7, *scenario.get_ranks([5])]).report
    assert (report["exit_status"], report["reason"][:7]) == (137, "rank 7 ")
