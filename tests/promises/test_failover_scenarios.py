"""The loss of a resident tree's root under load. The checks are those of every other scenario."""

import time

import pytest
from deadline_checks import CRASH_TARGET_S, SILENCE_TARGET_S
from fault_log import Kind
from harness import wait_until
from injection import (
    black_out_network,
    crash_daemon,
    drop_packets,
    format_addresses,
    freeze_daemons,
    kill_process,
    log_fault,
    partition_nodes,
    pause_daemons,
    restore_network,
    resume_processes,
    shrink_partition,
    sleep_until,
)
from records import Event, Status
from resident_scenario import AttachedScenario, ResidentScenario, assert_single_root
from scenario import LATE_RANK, ROOT, has_exited

RELEASE_ONLY = pytest.mark.release_only


@pytest.fixture(
    params=[
        pytest.param((2, True), id="radix2_transfer"),
        pytest.param((None, False), id="default", marks=RELEASE_ONLY),
    ]
)
def new_scenario(request, make_scenario):
    return make_scenario(ResidentScenario, *request.param)


def wait_for_new_fence(scenario, node=ResidentScenario.CLIENT_NODE):
    rank = scenario.get_ranks([node])[0]

    def count_successes():
        records = scenario.find_records(rank, Event.FENCE_RETURN)
        return sum(record.status == Status.OK for record in records)

    expected_count = count_successes() + 3
    wait_until(lambda: count_successes() >= expected_count, "fences succeed again")


@pytest.mark.cpu_count(4)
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
    assert_single_root(scenario.tree, scenario.daemons[ROOT])
    scenario.finish_job()


@pytest.mark.parametrize("node_count", [3, 9])
def test_root_is_cut_off_with_a_minority(scenario, node_count):
    """The nodes may die in several views. Each one is reconnected right after its own verdict."""
    fault = partition_nodes(scenario, range(ROOT, node_count))
    live_nodes = set(range(node_count))
    while live_nodes := live_nodes - scenario.wait_for_dead_nodes(live_nodes, scenario.CLIENT_NODE):
        print(f"nodes {sorted(live_nodes)} have no verdict yet")
        shrink_partition(scenario, sorted(live_nodes))
    restore_network(scenario, fault)
    assert scenario.find_root().parent() == scenario.daemons[node_count]
    scenario.finish_job(scenario.get_ranks(range(node_count)))


def test_replaced_root_gives_no_status(scenario):
    """The client's host reaches the old root throughout, and no other host does."""
    client_host = scenario.network.add_host()
    other_addresses = format_addresses(scenario, range(scenario.node_count))
    root_address = format_addresses(scenario, [ROOT])
    match = f"ip saddr {other_addresses} ip daddr {root_address}"
    drop_packets(scenario, Kind.PARTITION, [ROOT], [match])
    wait_for_new_fence(scenario)
    scenario.tree.set_prefix(client_host.prefix)
    assert scenario.find_root().parent() == scenario.daemons[0]
    scenario.finish_job()


def test_root_is_cut_off_before_the_last_confirmation(make_scenario):
    scenario = make_scenario(ResidentScenario, 2, False)
    scenario.CLIENT_NODE = 30
    scenario.start_job(nodes_per_host=2)
    scenario.first_fault_delay_s = 0
    (scenario.directory / "hold").touch()
    for rank in set(scenario.ranks) - {LATE_RANK}:
        scenario.wait_for_held_fence(rank)
    # Node 3 is a leaf. It has entered, and confirms only after the partition.
    leaf_pause = freeze_daemons(scenario, [3])
    (scenario.directory / "hold").unlink()
    time.sleep(0.5)
    partition_nodes(scenario, range(ROOT, 18))
    resume_processes([scenario.daemons[3]], leaf_pause)
    scenario.finish_job(range(18))


@pytest.mark.parametrize("freeze_delay_s", [0.6, pytest.param(1.0, marks=RELEASE_ONLY)])
@pytest.mark.cpu_count(4)
def test_root_and_further_nodes_fail_at_a_verdict(make_scenario, freeze_delay_s):
    scenario = make_scenario(ResidentScenario, 2, False)
    scenario.start_job(nodes_per_host=2)
    freeze_daemons(scenario, [20])
    scenario.wait_for_verdict()
    freeze_daemons(scenario, [ROOT])
    crash_daemon(scenario, 21)
    time.sleep(freeze_delay_s)
    freeze_daemons(scenario, [3])
    wait_for_new_fence(scenario)
    kill_process(scenario.daemons[ROOT])
    scenario.finish_job([20, 21, 3])


@pytest.mark.parametrize("first_loss_delay_s", [0, 4.3], ids=["at_once", "before_verdict"])
@pytest.mark.cpu_count(4)
def test_two_roots_freeze_during_one_detection(scenario, first_loss_delay_s):
    first_root = scenario.daemons[ROOT]
    fault = freeze_daemons(scenario, [scenario.leaf])
    time.sleep(first_loss_delay_s)
    freeze_daemons(scenario, [ROOT])
    scenario.wait_for_successor(0)
    # Shortly before the successor's verdict.
    sleep_until(max(fault.start_time + 4.4, time.time() + 0.5))
    freeze_daemons(scenario, [ROOT])
    wait_for_new_fence(scenario)
    kill_process(first_root)
    kill_process(scenario.daemons[ROOT])
    scenario.finish_job(scenario.get_ranks([scenario.leaf]))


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


@pytest.mark.cpu_count(4)
def test_two_machines_with_the_root_are_lost_in_a_row(scenario):
    fault = partition_nodes(scenario, [ROOT, 0])
    wait_for_new_fence(scenario)
    scenario.wait_for_termination(scenario.get_ranks([0]))
    restore_network(scenario, fault)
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


@RELEASE_ONLY
@pytest.mark.parametrize("action", ["drop", "reject"])
def test_targets_hold_behind_a_firewall_that_passes_only_tcp(make_scenario, action):
    """finish_job requires 1 s for the crash and 7 s for the silent death, which do not overlap."""
    scenario = make_scenario(AttachedScenario, 2, False)
    scenario.host_setup_script = (
        "nft 'add table ip filter;"
        "add chain ip filter input { type filter hook input priority 0; };"
        f"add rule ip filter input ip protocol != {{ tcp, icmp }} {action}'"
    )
    scenario.start_job()
    crash_daemon(scenario, 1)
    time.sleep(CRASH_TARGET_S + 0.2)
    partition_nodes(scenario, [scenario.interior])
    time.sleep(SILENCE_TARGET_S + 0.2)
    pause_daemons(scenario, [ROOT, scenario.child])
    wait_for_new_fence(scenario)
    scenario.finish_job(scenario.get_ranks([1, scenario.interior]))
