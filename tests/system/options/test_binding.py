"""The CPU masks that ranks really get, and their report."""

import os
import re

import pytest

CPUS = sorted(os.sched_getaffinity(0))[:2]
PRINT_MASK = [
    "sh",
    "-c",
    "echo rank $BANYAN_RANK: $(grep Cpus_allowed_list /proc/self/status | cut -f2)",
]

pytestmark = pytest.mark.skipif(len(CPUS) < 2, reason="requires two CPUs")


@pytest.fixture
def run_on_two_cpus(banyan, network):
    """CPU reservations are per network namespace."""
    prefix = [*network.launch_host.prefix, "taskset", "--cpu-list", ",".join(map(str, CPUS))]
    return lambda options: banyan.run_job(*options.split(), *PRINT_MASK, prefix=prefix)


def test_listed_cpus_repeat_for_further_ranks(run_on_two_cpus):
    result = run_on_two_cpus(f"-n 3 --cpu-bind=map_cpu:{CPUS[1]},{CPUS[0]}").assert_success()
    assert result.get_sorted_lines() == [f"rank {rank}: {CPUS[1 - rank % 2]}" for rank in range(3)]


def test_listed_cpu_outside_the_affinity_mask_starts_no_rank(run_on_two_cpus):
    result = run_on_two_cpus(f"-n 2 --cpu-bind list:{CPUS[0]}:{CPUS[1] + 1}")
    assert result.assert_failure(125, f"lists the CPUs {CPUS[1] + 1}").stdout == ""


@pytest.mark.parametrize(
    "options",
    [
        "-n 2 --cpu-bind=verbose,threads",
        "-n 2 --cpu-bind=verbose --map-by socket",
        "-n 3 --cpu-bind=verbose,threads",
        "--local-nodes 40 --cpu-bind=verbose",
    ],
)
def test_verbose_binding_prints_the_real_mask_of_each_rank(run_on_two_cpus, options):
    result = run_on_two_cpus(options).assert_success()
    assert result.stdout
    assert sorted(re.findall(r"rank \d+: [\d,-]+", result.stderr)) == result.get_sorted_lines()
