"""Runs each bug's reproducer. Those with the line KNOWN_ISSUE_MARKER are expected to fail."""

import os
import re
import subprocess
import tempfile
from pathlib import Path

import pytest
from harness.paths import BUILD_DIRECTORY, PROJECT_DIRECTORY

CPUS_PER_SCRIPT = 4
TIMEOUT_S = 400
SKIP_STATUS = 77
KNOWN_ISSUE_MARKER = "\n# Known issue:"
LONGEST_SCRIPTS = {
    "blackhole_and_outage_kills_node",
    "pmix_fence_omits_commit",
    "slurm_root_loss_ends_tree",
    "stop_with_full_queue_leaves_tree",
}
SCRIPTS = sorted(
    str(path.relative_to(PROJECT_DIRECTORY))
    for path in Path(__file__).resolve().parent.glob("*/*.*")
    if os.access(path, os.X_OK) and path.parent.name != "support"
)
OPEN_BUGS = {
    script for script in SCRIPTS if KNOWN_ISSUE_MARKER in (PROJECT_DIRECTORY / script).read_text()
}
# The kernel removes the processes and shared memory that a bug leaves. Process 1 reaps orphans.
ISOLATION_PREFIX = (
    *("unshare", "--net", "--pid", "--mount", "--fork", "--mount-proc", "--kill-child"),
    *("bash", "-c", 'ip link set lo up && mount -t tmpfs tmpfs /dev/shm && "$0"; exit $?'),
)

pytestmark = pytest.mark.release_only


@pytest.fixture(scope="module")
def prefix():
    with tempfile.TemporaryDirectory() as directory:
        os.chmod(directory, 0o755)  # Some scripts run as other users.
        command = ["cmake", "--install", BUILD_DIRECTORY, "--prefix", directory]
        subprocess.run(command, stdout=subprocess.DEVNULL, check=True)
        yield directory


def get_worker_cpus():
    cpus = sorted(os.sched_getaffinity(0))
    worker_index = int(os.getenv("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    first_index = worker_index % (len(cpus) // CPUS_PER_SCRIPT) * CPUS_PER_SCRIPT
    return ",".join(map(str, cpus[first_index : first_index + CPUS_PER_SCRIPT]))


def make_parameter(script):
    # Not strict, because many of the bugs are races.
    marks = [pytest.mark.xfail(reason="a known issue")] if script in OPEN_BUGS else []
    if Path(script).stem in LONGEST_SCRIPTS:
        marks.append(pytest.mark.longest)
    return pytest.param(script, marks=marks, id=Path(script).stem)


def test_known_issues_link_to_the_marked_scripts():
    page = (PROJECT_DIRECTORY / "docs/known-issues.md").read_text()
    assert set(re.findall(r"\(\.\./(tests/reproducers/\w+/[\w.]+)\)", page)) == OPEN_BUGS


@pytest.mark.skipif(os.geteuid() != 0, reason="the scripts mount file systems and change users")
@pytest.mark.skipif(len(os.sched_getaffinity(0)) < CPUS_PER_SCRIPT, reason="needs 4 CPUs")
@pytest.mark.timeout(TIMEOUT_S + 30)
@pytest.mark.parametrize("script", map(make_parameter, SCRIPTS))
def test_reproducer(script, prefix):
    exit_status = subprocess.call(
        ["taskset", "--cpu-list", get_worker_cpus(), *ISOLATION_PREFIX, PROJECT_DIRECTORY / script],
        cwd=PROJECT_DIRECTORY,
        env={**os.environ, "BANYAN_PREFIX": prefix, "PYTHONDONTWRITEBYTECODE": "1"},
        stdin=subprocess.DEVNULL,
        timeout=TIMEOUT_S,
    )
    if exit_status == SKIP_STATUS:
        pytest.skip("the script needs another setting of the kernel")
    assert exit_status == 0, f"exit status {exit_status}; 1 shows the bug, and 2 a failed setup"
