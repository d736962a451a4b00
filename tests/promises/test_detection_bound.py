"""The 10 s deadline under the worst combinations of faults that the fault model covers."""

import json
import shlex
import time

import pytest
from injection import (
    format_addresses,
    freeze_daemons,
    kill_process,
    partition_nodes,
    run_outage,
    sleep_until,
)
from resident_scenario import AttachedScenario, ResidentScenario
from scenario import ROOT, Scenario

OUTAGES = [pytest.param("pause", marks=pytest.mark.release_only), "blackout"]
WAVE_SIZE = 2
# A survivor that does not know of a death when this outage begins misses the deadline.
LAST_OUTAGE_OFFSET_S = 7.05

pytestmark = pytest.mark.cpu_count(4)


@pytest.fixture
def new_scenario(make_scenario):
    scenario = make_scenario(Scenario, 2, False)
    scenario.host_count = 32
    return scenario


def get_depths(node_count):
    """Returns each node's depth in a control tree of radix 2."""
    sizes = filter(None, (node_count // 2, node_count - node_count // 2))
    return [depth + 1 for size in sizes for depth in (0, *get_depths(size - 1))]


def track_probes(scenario, node):
    """Returns a function that reads and resets each node's count of probes to `node`."""
    host = scenario.network.launch_host
    match = f"ip daddr {format_addresses(scenario, [node])}"
    ruleset = f"""table bridge probes {{
        set sources {{ type ipv4_addr; flags dynamic; counter; }}
        chain prerouting {{
            type filter hook prerouting priority -1;
            {match} tcp flags == syn update @sources {{ ip saddr }}
            {match} ip protocol udp update @sources {{ ip saddr }}
        }}
    }}"""
    host.run_script("nft " + shlex.quote(ruleset))

    def count_probes():
        script = "nft --json list set bridge probes sources; nft flush set bridge probes sources"
        items = json.loads(host.run_script(script))["nftables"][1]["set"].get("elem", [])
        counts = {item["elem"]["val"]: item["elem"]["counter"]["packets"] for item in items}
        return [counts.get(host.address, 0) for host in scenario.network.hosts]

    return count_probes


@pytest.mark.parametrize("outage", OUTAGES)
def test_probers_stop_in_waves_before_an_outage(scenario, outage):
    depths = get_depths(scenario.node_count)
    count_probes = track_probes(scenario, scenario.leaf)
    start_time = partition_nodes(scenario, [scenario.leaf]).start_time
    dead_nodes = {scenario.leaf}
    for offset_s in (2.9, 4.8, 6.5):
        sleep_until(start_time + offset_s)
        counts = count_probes()
        live_nodes = sorted(set(range(scenario.node_count)) - dead_nodes)
        # Ranks' messages and fence data cause connection attempts too, from all depths.
        live_nodes.sort(key=lambda node: (counts[node] == 0, depths[node], -counts[node]))
        nodes = live_nodes[:WAVE_SIZE]
        freeze_daemons(scenario, nodes)
        dead_nodes.update(nodes)
    sleep_until(start_time + LAST_OUTAGE_OFFSET_S)
    run_outage(scenario, outage)
    scenario.finish_job(scenario.get_ranks(dead_nodes))


@pytest.mark.parametrize("outage", OUTAGES)
def test_root_is_lost_during_a_detection_and_an_outage_follows(make_scenario, outage):
    scenario = make_scenario(ResidentScenario, None, False)
    scenario.start_job()
    attached_job = scenario.start_attached_job()
    first_root = scenario.daemons[ROOT]
    start_time = freeze_daemons(scenario, [scenario.leaf]).start_time
    sleep_until(start_time + 4)
    freeze_daemons(scenario, [ROOT])
    sleep_until(start_time + 7.3)
    if outage == "pause":
        scenario.daemons[ROOT] = scenario.find_root()
    run_outage(scenario, outage)
    scenario.wait_for_full_fence(0, time.time())
    kill_process(first_root)
    scenario.finish_attached_job(attached_job)
    scenario.finish_job(scenario.get_ranks([scenario.leaf]))


@pytest.mark.parametrize("outage", OUTAGES)
def test_ancestors_go_silent_before_they_forward_a_death(scenario, outage):
    """Node 1 fails. Each ancestor of the last node stops before the previous one is bypassed."""
    ancestors = scenario.path[1:-1]
    start_time = freeze_daemons(scenario, [1]).start_time
    fault_time = start_time + scenario.random.uniform(3.8, 4.4)
    for ancestor in ancestors:
        sleep_until(fault_time)
        freeze_daemons(scenario, [ancestor])
        fault_time += 0.85
    sleep_until(start_time + LAST_OUTAGE_OFFSET_S)
    run_outage(scenario, outage)
    scenario.finish_job(scenario.get_ranks([1, *ancestors]))


@pytest.mark.parametrize("is_resident", [False, True], ids=["cold", "resident"])
def test_all_faults_occur_just_before_the_declaration(make_scenario, is_resident):
    """A resident root is lost with the first successors, and a blackout interrupts the election."""
    scenario = make_scenario(AttachedScenario if is_resident else Scenario, 2, False)
    scenario.start_job()
    first_root = scenario.daemons[ROOT]
    start_time = partition_nodes(scenario, [scenario.leaf]).start_time
    sleep_until(start_time + scenario.random.uniform(3.5, 3.9))
    freeze_daemons(scenario, [ROOT, 0, 1] if is_resident else [0, 1])
    time.sleep(scenario.random.uniform(0.3, 0.6))
    run_outage(scenario, "blackout")
    freeze_daemons(scenario, [scenario.interior])
    scenario.wait_for_full_fence(scenario.get_ranks([2])[0], time.time())
    if is_resident:
        kill_process(first_root)
    scenario.finish_job(scenario.get_ranks([0, 1, scenario.interior, scenario.leaf]))
