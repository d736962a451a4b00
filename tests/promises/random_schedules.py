"""Fault schedules whose targets and delays depend on PROMISE_SEED."""

import time

import pytest
from harness import wait_until
from injection import (
    black_out_network,
    crash_daemon,
    freeze_daemons,
    partition_nodes,
    pause_daemons,
    restore_network,
    resume_processes,
    sleep_until,
)
from resident_scenario import ResidentScenario
from scenario import ROOT, Scenario, has_exited
from test_failover_scenarios import wait_for_new_fence

CLIENT_NODE = ResidentScenario.CLIENT_NODE

pytestmark = pytest.mark.release_only

OPTIONS_BY_MODE = {
    "collect": ("--fence-data", "collect"),
    "stream": ("--fence-data", "stream"),
    "auto": ("--fence-data", "auto"),
    "large_stream": ("--fence-data", "stream"),
    # `auto` streams only in a job that any death ends, so this mode's schedules kill no node.
    "auto_abort": ("--fence-data", "auto", "--on-failure", "abort"),
}


@pytest.fixture(params=["collect", "stream", "auto", "large_stream"])
def start_scenario(request, make_scenario):
    """Starts nodes of one rank each, so that ranks and nodes have the same indexes."""

    def start_job(scenario_class):
        scenario = make_scenario(scenario_class, None, False)
        scenario.radix = scenario.random.choice([2, 3, None])
        scenario.launcher_options = list(OPTIONS_BY_MODE[request.param])
        scenario.load_options = ["--collectives", "--large-period", 4, "--busy-reader-period", 7]
        scenario.large_size = 4 << 20
        if request.param not in ("collect", "stream"):  # `auto` streams only a table of this size.
            scenario.host_count = 33
            scenario.large_size = 10 << 20
        scenario.start_job(nodes_per_host=2)
        return scenario

    return start_job


def draw_nodes(scenario, count):
    """Excludes the client's node and the first successor's."""
    return scenario.random.sample(sorted(set(range(1, scenario.node_count)) - {CLIENT_NODE}), count)


def sleep_randomly(scenario, max_duration_s):
    time.sleep(scenario.random.uniform(0, max_duration_s))


def fail_root(scenario):
    """Crashes or freezes the root. Returns a function as freeze_root does."""
    if scenario.random.random() < 0.3:
        crash_daemon(scenario, ROOT)
        return lambda: None
    return freeze_root(scenario)


def freeze_root(scenario):
    """Returns a function that resumes the root and awaits its exit."""
    root = scenario.daemons[ROOT]
    fault = freeze_daemons(scenario, [ROOT])

    def resume_root():
        resume_processes([root], fault)
        wait_until(lambda: has_exited(root), "the replaced root exits", timeout_s=5)

    return resume_root


def test_root_is_lost_around_a_verdict(start_scenario):
    scenario = start_scenario(ResidentScenario)
    nodes = draw_nodes(scenario, 4)
    freeze_daemons(scenario, nodes[:1])
    time.sleep(scenario.random.uniform(3.5, 6))
    resume_root = fail_root(scenario)
    crash_daemon(scenario, nodes[1])
    for node in nodes[2:]:
        sleep_randomly(scenario, 1.5)
        freeze_daemons(scenario, [node])
    wait_for_new_fence(scenario)
    resume_root()
    scenario.finish_job(nodes)


def test_root_is_lost_twice_during_a_detection(start_scenario):
    scenario = start_scenario(ResidentScenario)
    nodes = draw_nodes(scenario, 1)
    freeze_daemons(scenario, nodes)
    sleep_randomly(scenario, 5)
    resume_first_root = fail_root(scenario)
    scenario.wait_for_successor(0)
    sleep_randomly(scenario, 3.5)
    resume_second_root = fail_root(scenario)
    wait_for_new_fence(scenario)
    resume_first_root()
    resume_second_root()
    scenario.finish_job(nodes)


@pytest.mark.parametrize("is_submitted_late", [False, True], ids=["early", "late"])
def test_root_pause_around_a_verdict_ends_no_attached_job(start_scenario, is_submitted_late):
    scenario = start_scenario(ResidentScenario)
    nodes = [scenario.random.randrange(CLIENT_NODE + 1, scenario.node_count)]
    attached_job = None if is_submitted_late else scenario.start_attached_job()
    freeze_daemons(scenario, nodes)
    time.sleep(scenario.random.uniform(2, 7))
    attached_job = attached_job or scenario.start_attached_job()
    pause_daemons(scenario, [ROOT])
    wait_for_new_fence(scenario)
    scenario.finish_attached_job(attached_job)
    scenario.finish_job(nodes)


def test_root_with_an_attached_job_and_its_successor_are_lost(start_scenario):
    """Each root freezes about when the verdict is due."""
    scenario = start_scenario(ResidentScenario)
    nodes = [scenario.random.randrange(CLIENT_NODE + 1, scenario.node_count)]
    attached_job = scenario.start_attached_job()
    freeze_daemons(scenario, nodes)
    time.sleep(scenario.random.uniform(4.2, 5.4))
    resume_first_root = freeze_root(scenario)
    second_loss_time = time.time() + scenario.random.uniform(3, 3.7)
    sleep_until(second_loss_time)
    scenario.daemons[ROOT] = scenario.find_root()
    resume_second_root = freeze_root(scenario)
    wait_for_new_fence(scenario)
    scenario.finish_attached_job(attached_job)
    resume_first_root()
    resume_second_root()
    scenario.finish_job(nodes)


def test_minority_is_cut_off_with_the_root(start_scenario):
    scenario = start_scenario(ResidentScenario)
    host_indexes = sorted(set(range(scenario.node_count // 2)) - {CLIENT_NODE // 2})
    # Fewer nodes than a streamed value has holders.
    host_indexes = scenario.random.sample(host_indexes, scenario.random.randint(1, 7))
    nodes = [2 * index + offset for index in host_indexes for offset in range(2)]
    directions = scenario.random.choice([["inbound"], ["outbound"], ["inbound", "outbound"]])
    fault = partition_nodes(scenario, [ROOT, *nodes], directions)
    wait_for_new_fence(scenario)
    scenario.wait_for_verdict(CLIENT_NODE)
    wait_for_new_fence(scenario)
    restore_network(scenario, fault)
    scenario.finish_job(nodes)


@pytest.mark.parametrize("start_scenario", OPTIONS_BY_MODE, indirect=True)
def test_outages_fail_no_attached_or_detached_job(start_scenario):
    scenario = start_scenario(ResidentScenario)
    attached_job = scenario.start_attached_job()
    outages = [
        lambda: pause_daemons(scenario, [ROOT]),
        lambda: pause_daemons(scenario, [ROOT, 0, *draw_nodes(scenario, 2)]),
        lambda: pause_daemons(scenario, draw_nodes(scenario, 22)),
        lambda: black_out_network(scenario),
    ]
    for inject_outage in scenario.random.sample(outages, len(outages)):
        inject_outage()
        wait_for_new_fence(scenario)
        scenario.daemons[ROOT] = scenario.find_root()
        sleep_randomly(scenario, 1)
    scenario.finish_attached_job(attached_job)
    scenario.finish_job()


@pytest.mark.parametrize("scenario_class", [Scenario, ResidentScenario])
def test_relays_and_holders_pause_and_fail(start_scenario, scenario_class):
    scenario = start_scenario(scenario_class)
    nodes = draw_nodes(scenario, 10)
    paused_nodes, frozen_nodes, crashed_nodes = nodes[:4], nodes[4:7], nodes[7:]
    freeze_daemons(scenario, frozen_nodes)
    sleep_randomly(scenario, 3)
    pause_daemons(scenario, paused_nodes)
    for node in crashed_nodes:
        sleep_randomly(scenario, 1.5)
        crash_daemon(scenario, node)
    scenario.finish_job(frozen_nodes + crashed_nodes)


@pytest.mark.parametrize("scenario_class", [Scenario, ResidentScenario])
@pytest.mark.parametrize("start_scenario", ["auto_abort"], indirect=True)
def test_relays_and_holders_pause(start_scenario, scenario_class):
    scenario = start_scenario(scenario_class)
    nodes = draw_nodes(scenario, 4)
    sleep_randomly(scenario, 3)
    pause_daemons(scenario, nodes)
    wait_for_new_fence(scenario)
    scenario.finish_job()
