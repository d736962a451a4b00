"""Faults while payload slots, send rings and forwarded fence values are in constant use."""

import time
from pathlib import Path

import pytest
from fault_log import Kind
from harness import wait_until
from injection import (
    PAUSE_S,
    count_dropped_packets,
    crash_daemon,
    drop_packets,
    format_addresses,
    freeze_daemons,
    kill_process,
    log_fault,
    partition_nodes,
    pause_daemons,
    resume_processes,
    stop_processes,
)
from records import Event
from scenario import Scenario
from test_failover_scenarios import wait_for_new_fence

pytestmark = pytest.mark.release_only

# Enough for more sets of nodes than get direct links.
FENCE_COUNT_FOR_FORWARDING = 24


@pytest.fixture
def new_scenario(make_scenario):
    scenario = make_scenario(Scenario, None, False)
    scenario.radix = scenario.random.choice([2, None])
    return scenario


def start_message_flood(scenario, max_message_size, message_interval_ms, mapping_name):
    """Returns once every rank uses the shared memory `mapping_name`."""
    scenario.load_options = ["--max-message-size", max_message_size]
    scenario.message_interval_ms = message_interval_ms
    scenario.start_job()
    paths = [Path(f"/proc/{process.pid}/maps") for process in scenario.ranks.values()]
    wait_until(
        lambda: all(mapping_name in path.read_text() for path in paths),
        f"every rank maps {mapping_name}",
    )


def start_subset_flood(scenario):
    """Returns once the values of fences over subsets are forwarded through other nodes."""
    scenario.load_options = ["--fence-interval-ms", 80]
    scenario.max_value_size = 64 << 10
    scenario.start_job()
    wait_until(
        lambda: len(scenario.find_records(0, Event.FENCE_RETURN)) >= FENCE_COUNT_FOR_FORWARDING,
        f"{FENCE_COUNT_FOR_FORWARDING} fences return",
    )


@pytest.fixture(
    params=[
        pytest.param("large_messages", marks=pytest.mark.cpu_count(5)),
        pytest.param("small_messages", marks=pytest.mark.cpu_count(5)),
        "subset_values",
    ]
)
def scenario(request, new_scenario):
    if request.param == "large_messages":
        start_message_flood(new_scenario, 8 << 20, 80, "banyan-payload-slots")
    elif request.param == "small_messages":
        start_message_flood(new_scenario, 16 << 10, 15, "banyan-send-ring")
    else:
        start_subset_flood(new_scenario)
    return new_scenario


def draw_nodes(scenario, count):
    """Excludes node 0, which observes the fences."""
    return scenario.random.sample(range(1, scenario.node_count), count)


def test_senders_and_receivers_are_stopped_and_killed(scenario):
    ranks = scenario.random.sample(sorted(scenario.ranks), 12)
    resumed_ranks, stopped_ranks, killed_ranks = ranks[:4], ranks[:8], ranks[4:]
    with log_fault(scenario, Kind.DELAY, ranks=stopped_ranks) as fault:
        stop_processes([scenario.ranks[rank] for rank in stopped_ranks])
    time.sleep(PAUSE_S)
    resume_processes([scenario.ranks[rank] for rank in resumed_ranks], fault)
    for group in (killed_ranks[:4], *([rank] for rank in killed_ranks[4:])):
        with log_fault(scenario, Kind.CRASH, ranks=group):
            for rank in group:
                kill_process(scenario.ranks[rank])
        time.sleep(scenario.random.uniform(0, 0.5))
    scenario.finish_job(killed_ranks)


def test_relays_pause_without_a_resend(scenario):
    pause_daemons(scenario, draw_nodes(scenario, 5))
    wait_for_new_fence(scenario, 0)
    assert scenario.finish_job().report["totals"]["resent_messages"] == 0


def test_relays_are_lost(scenario):
    nodes = draw_nodes(scenario, 5)
    partition_nodes(scenario, nodes[:1])
    freeze_daemons(scenario, nodes[1:2])
    for node in nodes[2:]:
        time.sleep(scenario.random.uniform(0, 3))
        crash_daemon(scenario, node)
    scenario.finish_job(scenario.get_ranks(nodes))


def test_links_are_reset_and_blackholed(scenario):
    # Every rank sends to the next node.
    node = scenario.random.randrange(scenario.node_count - 1)
    addresses = format_addresses(scenario, [node, node + 1])
    matches = [f"ip saddr {addresses} ip daddr {addresses}"]
    drop_packets(scenario, Kind.LINK, [node, node + 1], matches)
    for node in draw_nodes(scenario, 12):
        time.sleep(scenario.random.uniform(0, 1))
        with log_fault(scenario, Kind.LINK, [node]) as fault:
            # The namespace contains only this job's connections.
            assert scenario.get_host(node).run_script("ss --kill -tnH state established")
        fault.end_time = fault.start_time
    wait_for_new_fence(scenario, 0)
    scenario.finish_job()
    assert count_dropped_packets(scenario.network.launch_host) > 0
