"""Faults against real processes under load. Scenario.finish_job checks every promise and target."""

import time

import pytest
from fault_log import Kind
from injection import (
    black_out_network,
    count_dropped_packets,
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
    sleep_between_pauses,
    stop_processes,
)
from records import Event, Status
from scenario import LATE_RANK, ROOT, Scenario

# Longer than every detection timer and lease.
OBSERVATION_S = 10
RELEASE_ONLY = pytest.mark.release_only


@pytest.fixture(
    params=[
        pytest.param((2, False), id="radix2", marks=RELEASE_ONLY),
        pytest.param((2, True), id="radix2_transfer"),
        pytest.param((None, False), id="default", marks=RELEASE_ONLY),
        pytest.param((None, True), id="default_transfer", marks=RELEASE_ONLY),
    ]
)
def new_scenario(request, make_scenario):
    return make_scenario(Scenario, *request.param)


@pytest.fixture(params=["leaf", "interior", "node0"])
def node(request, scenario):
    return {"leaf": scenario.leaf, "interior": scenario.interior, "node0": 0}[request.param]


@RELEASE_ONLY
def test_rank_arrives_a_minute_late(scenario):
    with log_fault(scenario, Kind.DELAY, ranks=[LATE_RANK]) as fault:
        (scenario.directory / "hold").touch()
    scenario.wait_for_held_fence(0)
    time.sleep(60)
    (scenario.directory / "hold").unlink()
    fault.end_time = time.time()
    scenario.finish_job()


def test_rank_is_killed(scenario):
    with log_fault(scenario, Kind.CRASH, ranks=[0]):
        kill_process(scenario.ranks[0])
    scenario.finish_job([0])


def test_daemon_is_killed(scenario, node):
    crash_daemon(scenario, node)
    scenario.finish_job(scenario.get_ranks([node]))


def test_daemon_is_frozen_while_its_ranks_run(scenario, node):
    freeze_daemons(scenario, [node])
    scenario.finish_job(scenario.get_ranks([node]))


def test_watchdog_is_killed(scenario):
    watchdog = scenario.job.find_watchdog(scenario.interior)
    with log_fault(scenario, Kind.CRASH, [scenario.interior]):
        kill_process(watchdog)
    scenario.finish_job(scenario.get_ranks([scenario.interior]))


@RELEASE_ONLY
@pytest.mark.parametrize("role", ["rank", "watchdog", "launcher"])
def test_frozen_process_is_not_a_death(scenario, role):
    process = {
        "rank": lambda: scenario.ranks[0],
        "watchdog": lambda: scenario.job.find_watchdog(scenario.interior),
        "launcher": scenario.job.find_launcher,
    }[role]()
    with log_fault(scenario, Kind.DELAY) as fault:
        stop_processes([process])
    time.sleep(OBSERVATION_S)
    resume_processes([process], fault)
    scenario.finish_job()


def test_root_is_killed(scenario):
    crash_daemon(scenario, ROOT)
    scenario.finish_job(is_root_lost=True)


def test_root_is_frozen(scenario):
    freeze_daemons(scenario, [ROOT])
    scenario.finish_job(is_root_lost=True)


def test_launcher_is_killed(scenario):
    with log_fault(scenario, Kind.CRASH, [ROOT]):
        kill_process(scenario.job.find_launcher())
    scenario.finish_job(is_root_lost=True)


def test_participant_goes_silent_before_the_last_entry(scenario):
    ranks = scenario.get_ranks([scenario.leaf])
    hold_file = scenario.directory / ("hold-large" if scenario.is_in_transfer else "hold")
    hold_file.touch()
    if scenario.is_in_transfer:
        # The fault must precede the last entry, so it follows the node's own large contribution.
        scenario.is_in_transfer = False
        scenario.first_fault_delay_s = 0
        (scenario.directory / "large").touch()
        for rank in ranks:
            scenario.wait_for_large_entry(rank)
    else:
        for rank in ranks:
            scenario.wait_for_held_fence(rank)
    round_index = scenario.find_records(ranks[0], Event.FENCE_ENTER)[-1].sequence
    partition_nodes(scenario, [scenario.leaf])
    hold_file.unlink()
    scenario.finish_job(ranks)
    assert scenario.find_records(0, Event.FENCE_RETURN)[round_index].status == Status.RANKS_LOST


def test_parent_child_and_grandchild_go_silent(new_scenario):
    # At the default radix, a tree has three levels from 73 nodes on.
    new_scenario.start_job(nodes_per_host=1 if new_scenario.radix else 4)
    _, parent, child, grandchild, *_ = new_scenario.path
    freeze_daemons(new_scenario, [parent, child, grandchild])
    new_scenario.finish_job(new_scenario.get_ranks([parent, child, grandchild]))


def test_rack_with_10_percent_of_the_nodes_is_lost(new_scenario):
    new_scenario.start_job(nodes_per_host=2)
    rack = range(20, 24)
    partition_nodes(new_scenario, rack)
    new_scenario.finish_job(new_scenario.get_ranks(rack))


def test_all_nodes_but_one_are_lost(scenario):
    nodes = [node for node in range(scenario.node_count) if node != scenario.leaf]
    partition_nodes(scenario, nodes)
    scenario.finish_job(scenario.get_ranks(nodes))


@pytest.mark.parametrize("direction", ["inbound", "outbound"])
def test_one_way_partition(scenario, direction):
    partition_nodes(scenario, [scenario.interior], [direction])
    scenario.finish_job(scenario.get_ranks([scenario.interior]))


def test_further_deaths_during_a_detection(scenario):
    freeze_daemons(scenario, [scenario.interior])
    time.sleep(scenario.random.uniform(0, 2))
    crash_daemon(scenario, scenario.child)
    time.sleep(1)
    freeze_daemons(scenario, [0])
    scenario.finish_job(scenario.get_ranks([scenario.child, scenario.interior, 0]))


@pytest.mark.parametrize("role", ["root", "parent"])
def test_pause_during_a_detection(scenario, role):
    freeze_daemons(scenario, [scenario.child])
    time.sleep(scenario.random.uniform(0, 5))
    pause_daemons(scenario, [ROOT if role == "root" else scenario.interior])
    scenario.finish_job(scenario.get_ranks([scenario.child]))


@pytest.mark.parametrize("kind", [Kind.FREEZE, Kind.PARTITION])
def test_node_resumes_after_its_verdict(scenario, kind):
    if kind == Kind.PARTITION:
        fault = partition_nodes(scenario, [scenario.interior])
        scenario.wait_for_verdict()
        restore_network(scenario, fault)
    else:
        fault = freeze_daemons(scenario, [scenario.interior])
        scenario.wait_for_verdict()
        resume_processes([scenario.daemons[scenario.interior]], fault)
    scenario.finish_job(scenario.get_ranks([scenario.interior]))


def test_paused_machine_resumes_after_its_lease(scenario):
    ranks = scenario.get_ranks([scenario.leaf])
    processes = [scenario.daemons[scenario.leaf], scenario.job.find_watchdog(scenario.leaf)]
    processes += [scenario.ranks[rank] for rank in ranks]
    with log_fault(scenario, Kind.PAUSE, [scenario.leaf]) as fault:
        stop_processes(processes)
    time.sleep(OBSERVATION_S)
    resume_processes(processes, fault)
    scenario.finish_job(ranks)


def test_connections_are_reset(scenario):
    for node in [scenario.interior, ROOT, scenario.leaf] * 2:
        with log_fault(scenario, Kind.LINK, [node]) as fault:
            # The namespace contains only this job's connections.
            assert scenario.get_host(node).run_script("ss --kill -tnH state established")
        fault.end_time = fault.start_time
        time.sleep(0.7)
    time.sleep(6)
    scenario.finish_job()


@pytest.mark.parametrize("peer", ["root", "child"])
def test_link_is_blackholed(scenario, peer):
    nodes = [scenario.interior, ROOT if peer == "root" else scenario.child]
    addresses = format_addresses(scenario, nodes)
    drop_packets(scenario, Kind.LINK, nodes, [f"ip saddr {addresses} ip daddr {addresses}"])
    time.sleep(OBSERVATION_S)
    scenario.finish_job()
    assert count_dropped_packets(scenario.network.launch_host) > 0


@RELEASE_ONLY
def test_one_percent_of_the_packets_are_lost(scenario):
    drop_packets(scenario, Kind.PACKET_LOSS, [], ["ip protocol tcp numgen random mod 100 0"])
    time.sleep(1)
    freeze_daemons(scenario, [scenario.interior])
    scenario.finish_job(scenario.get_ranks([scenario.interior]))
    assert count_dropped_packets(scenario.network.launch_host) > 0


@pytest.mark.parametrize("target", ["daemon", "5_percent", "root"])
def test_repeated_pauses(new_scenario, target):
    new_scenario.start_job(nodes_per_host=2 if target == "5_percent" else 1)
    nodes = {
        "daemon": [new_scenario.interior],
        "5_percent": [0, new_scenario.child],
        "root": [ROOT],
    }[target]
    for _ in range(3):
        pause_daemons(new_scenario, nodes)
        sleep_between_pauses(new_scenario, nodes, 0.5)
    time.sleep(3)
    assert new_scenario.finish_job().report["totals"]["resent_messages"] == 0


def test_network_blackout(scenario):
    black_out_network(scenario)
    time.sleep(OBSERVATION_S)
    scenario.finish_job()
    assert count_dropped_packets(scenario.network.launch_host) > 0


@RELEASE_ONLY
@pytest.mark.cpu_count(4)
def test_ranks_spin_on_every_core(new_scenario):
    new_scenario.start_job(core_count=2)
    with log_fault(new_scenario, Kind.DELAY) as fault:
        (new_scenario.directory / "spin").touch()
    time.sleep(OBSERVATION_S)
    (new_scenario.directory / "spin").unlink()
    fault.end_time = time.time()
    new_scenario.finish_job()
