"""Outages of 3 s that repeat as soon as one fence of the whole job has succeeded."""

import time

import pytest
from injection import pause_daemons, run_outage
from resident_scenario import AttachedScenario, ResidentScenario
from scenario import ROOT, Scenario

OUTAGE_COUNT = 4
RELEASE_ONLY = pytest.mark.release_only

pytestmark = pytest.mark.cpu_count(4)


@pytest.fixture(
    params=[
        pytest.param(Scenario, id="cold", marks=RELEASE_ONLY),
        pytest.param(AttachedScenario, id="attached"),
        pytest.param(ResidentScenario, id="detached", marks=RELEASE_ONLY),
    ]
)
def new_scenario(request, make_scenario):
    scenario = make_scenario(request.param, 2, False)
    scenario.host_count = 16
    scenario.load_options = ["--fence-interval-ms", 4, "--put-period", 16, "--large-period", 0]
    return scenario


@pytest.mark.parametrize("outage", ["pause", "blackout"])
def test_outages_of_the_root_or_the_network_end_no_job(scenario, outage):
    for _ in range(OUTAGE_COUNT):
        run_outage(scenario, outage)
        end_time = time.time()
        if outage == "pause":
            scenario.daemons[ROOT] = scenario.find_root()
        scenario.wait_for_full_fence(0, end_time)
    scenario.finish_job()


@RELEASE_ONLY
def test_pauses_of_daemons_end_no_job(scenario):
    for _ in range(OUTAGE_COUNT):
        pause_daemons(scenario, [scenario.interior, scenario.leaf])
        scenario.wait_for_full_fence(0, time.time())
    scenario.finish_job()


@pytest.mark.parametrize("new_scenario", [AttachedScenario], ids=["attached"], indirect=True)
def test_root_pauses_with_the_second_pause_of_a_daemon(scenario):
    """A successor must know that the daemon has run in between."""
    for _ in range(2):
        pause_daemons(scenario, [scenario.leaf])
        scenario.wait_for_full_fence(0, time.time())
        pause_daemons(scenario, [ROOT, scenario.leaf])
        scenario.wait_for_full_fence(0, time.time())
        scenario.daemons[ROOT] = scenario.find_root()
    scenario.finish_job()
