"""Takeovers and leases of a resident tree, beside launches and floods."""

import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest
from injection import (
    black_out_network,
    crash_daemon,
    freeze_daemons,
    partition_nodes,
    pause_daemons,
    sleep_between_pauses,
)
from random_schedules import CLIENT_NODE, draw_nodes, fail_root, freeze_root, sleep_randomly
from resident_scenario import ResidentScenario, assert_single_root
from scenario import DEFAULT_RADIX, ROOT
from test_failover_scenarios import wait_for_new_fence
from test_flood_scenarios import start_message_flood

LAUNCH_RANK_COUNT = 12
LAUNCH_FAILURE_STATUS = 125

pytestmark = pytest.mark.release_only


@pytest.fixture
def new_scenario(make_scenario):
    scenario = make_scenario(ResidentScenario, None, False)
    scenario.radix = scenario.random.choice([2, 3, None])
    return scenario


def launch_job(scenario, index):
    """Checks that no rank starts twice, and that success means all ranks. Returns the status."""
    path = scenario.directory / f"launch-{index}.log"
    path.touch()
    command = ("-n", LAUNCH_RANK_COUNT, "sh", "-c", f"echo $BANYAN_RANK >>{path}")
    result = scenario.tree.start_command("run", *command).wait_for_exit(45)
    ranks = sorted(map(int, path.read_text().split()))
    assert len(ranks) == len(set(ranks))
    assert result.exit_status in (0, LAUNCH_FAILURE_STATUS), result.stderr
    # Only the loss of one of its own nodes may fail a job, and never that of the root.
    assert result.exit_status == 0 or "banyan: lost " in result.stderr, result.stderr
    assert result.exit_status != 0 or ranks == list(range(LAUNCH_RANK_COUNT))
    return result.exit_status


@contextlib.contextmanager
def launch_repeatedly(scenario):
    """Yields the growing list of exit statuses."""
    statuses = []
    is_stopping = threading.Event()
    interval_s = scenario.random.choice([0.02, 0.3, 1])

    def launch_jobs():
        while not is_stopping.wait(interval_s):
            statuses.append(launch_job(scenario, len(statuses)))

    with ThreadPoolExecutor() as executor:
        future = executor.submit(launch_jobs)
        try:
            yield statuses
        finally:
            is_stopping.set()
        future.result()
    print(f"{len(statuses)} launches, {statuses.count(LAUNCH_FAILURE_STATUS)} failed")
    assert 0 in statuses


@pytest.mark.parametrize("is_root_lost", [True, False], ids=["lost", "paused"])
def test_root_fails_during_launches_and_a_detection(scenario, is_root_lost):
    nodes = draw_nodes(scenario, 2)
    with launch_repeatedly(scenario):
        time.sleep(2)
        freeze_daemons(scenario, nodes[:1])
        sleep_randomly(scenario, 6)
        resume_root = fail_root(scenario) if is_root_lost else pause_daemons(scenario, [ROOT])
        crash_daemon(scenario, nodes[1])
        wait_for_new_fence(scenario)
        if resume_root:
            resume_root()
    scenario.finish_job(scenario.get_ranks(nodes))


def test_outages_fail_no_launch(scenario):
    outages = [
        lambda: pause_daemons(scenario, [ROOT]),
        lambda: pause_daemons(scenario, [0, *draw_nodes(scenario, 5)]),
        lambda: black_out_network(scenario),
    ]
    with launch_repeatedly(scenario) as statuses:
        for inject_outage in scenario.random.sample(outages, len(outages)):
            time.sleep(scenario.random.uniform(1, 3))
            inject_outage()
            wait_for_new_fence(scenario)
            scenario.daemons[ROOT] = scenario.find_root()
    assert set(statuses) == {0}
    scenario.finish_job()


@pytest.mark.parametrize(
    "flood",
    [(8 << 20, 80, "banyan-payload-slots"), (16 << 10, 15, "banyan-send-ring")],
    ids=["large_messages", "small_messages"],
)
def test_root_and_relays_are_lost_during_a_flood(new_scenario, flood):
    scenario = new_scenario
    start_message_flood(scenario, *flood)
    nodes = draw_nodes(scenario, 3)
    freeze_daemons(scenario, nodes[:1])
    sleep_randomly(scenario, 6)
    resume_root = fail_root(scenario)
    for node in nodes[1:]:
        sleep_randomly(scenario, 2)
        crash_daemon(scenario, node)
    scenario.wait_for_verdict(scenario.get_ranks([CLIENT_NODE])[0])
    wait_for_new_fence(scenario)
    resume_root()
    scenario.finish_job(scenario.get_ranks(nodes))


def get_root_children(scenario):
    child_count = scenario.radix or DEFAULT_RADIX
    return [scenario.node_count * index // child_count for index in range(child_count)]


@pytest.fixture
def deep_scenario(new_scenario):
    """CLIENT_NODE is no child of the root."""
    new_scenario.radix = new_scenario.random.choice([2, 3])
    new_scenario.start_job()
    return new_scenario


def start_job_on_all_nodes(scenario):
    script = "echo ready; until [ -e release ]; do sleep 0.5; done; echo done"
    options = ("--ppn", 1, "--on-failure", "continue")
    job = scenario.tree.start_command("run", *options, "sh", "-c", script)
    job.wait_for_output("ready", scenario.node_count)
    return job


@pytest.mark.parametrize("outage", ["pause", "blackout"])
def test_outage_behind_silent_children_ends_no_attached_job(deep_scenario, outage):
    scenario = deep_scenario
    attached_job = start_job_on_all_nodes(scenario)
    nodes = get_root_children(scenario)
    freeze_daemons(scenario, nodes)
    sleep_randomly(scenario, 2.5)
    if outage == "pause":
        pause_daemons(scenario, [ROOT])
    else:
        black_out_network(scenario)
    wait_for_new_fence(scenario)
    (scenario.directory / "release").touch()
    assert attached_job.wait_for_exit().stdout.count("done") == scenario.node_count - len(nodes)
    assert_single_root(scenario.tree, scenario.daemons[ROOT])
    scenario.finish_job(scenario.get_ranks(nodes))


def test_root_is_lost_with_its_children_during_a_detection(deep_scenario):
    scenario = deep_scenario
    attached_job = start_job_on_all_nodes(scenario)
    children = get_root_children(scenario)
    freeze_daemons(scenario, [scenario.leaf])
    sleep_randomly(scenario, 5.6)
    resume_root = freeze_root(scenario)
    freeze_daemons(scenario, children)
    wait_for_new_fence(scenario)
    (scenario.directory / "release").touch()
    survivor_count = scenario.node_count - len(children) - 1
    assert attached_job.wait_for_exit().stdout.count("done") == survivor_count
    resume_root()
    scenario.finish_job(scenario.get_ranks([*children, scenario.leaf]))


def test_dead_nodes_that_return_to_the_replaced_root_end_in_time(scenario):
    nodes = draw_nodes(scenario, 2)
    freeze_daemons(scenario, nodes)
    time.sleep(scenario.random.uniform(1, 4))
    partition_nodes(scenario, [ROOT, *nodes])
    scenario.wait_for_verdict(scenario.get_ranks([CLIENT_NODE])[0])
    verdict_time = time.time()
    for node in nodes:
        with contextlib.suppress(psutil.NoSuchProcess):
            scenario.daemons[node].resume()
    last_times = scenario.wait_for_termination(scenario.get_ranks(nodes))
    assert max(last_times.values(), default=0) < verdict_time + 4
    wait_for_new_fence(scenario)
    scenario.finish_job(scenario.get_ranks(nodes))


def test_repeated_pauses_outlast_no_lease(scenario):
    """The lease of an unreached node is shorter than two pauses."""
    nodes = draw_nodes(scenario, 4)
    for _ in range(4):
        pause_daemons(scenario, nodes)
        sleep_between_pauses(scenario, nodes, scenario.random.uniform(0.1, 0.3))
    pause_daemons(scenario, [ROOT])
    wait_for_new_fence(scenario)
    assert scenario.finish_job().report["totals"]["resent_messages"] == 0
