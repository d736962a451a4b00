"""Runs each bug's reproducer. Those with the line KNOWN_ISSUE_MARKER are expected to fail."""

import os
import re
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest
from harness.paths import BUILD_DIRECTORY, PROJECT_DIRECTORY

CPUS_PER_WORKER = 4
TIMEOUT_S = 1200  # The longest scripts are CPU-bound, and take 2 minutes on a fast machine.
SKIP_STATUS = 77
KNOWN_ISSUE_MARKER = "\n# Known issue:"
SCRIPTS = sorted(
    str(path.relative_to(PROJECT_DIRECTORY))
    for path in Path(__file__).resolve().parent.glob("*/*.*")
    if os.access(path, os.X_OK) and path.parent.name != "support"
)
OPEN_BUGS = {
    script for script in SCRIPTS if KNOWN_ISSUE_MARKER in (PROJECT_DIRECTORY / script).read_text()
}
# These also run with libpmix's client, unless they name a client.
PMIX_SCRIPTS = [
    script
    for script in SCRIPTS
    if Path(script).parent.name.startswith("pmix")
    and script not in OPEN_BUGS
    and "--pmix-client" not in (PROJECT_DIRECTORY / script).read_text()
]
# The kernel removes the processes and shared memory that a bug leaves. Process 1 reaps orphans.
ISOLATION_PREFIX = (
    *("unshare", "--net", "--pid", "--mount", "--fork", "--mount-proc", "--kill-child"),
    *("bash", "-c", 'ip link set lo up && mount -t tmpfs tmpfs /dev/shm && "$0"; exit $?'),
)

pytestmark = pytest.mark.release_only
needs_root = pytest.mark.skipif(
    os.geteuid() != 0, reason="the scripts mount file systems and change users"
)


@pytest.fixture(scope="module")
def prefix():
    with tempfile.TemporaryDirectory() as directory:
        os.chmod(directory, 0o755)  # Some scripts run as other users.
        command = ["cmake", "--install", BUILD_DIRECTORY, "--prefix", directory]
        subprocess.run(command, stdout=subprocess.DEVNULL, check=True)
        yield directory


@pytest.fixture(scope="module")
def prefix_without_pmix_client(prefix):
    with tempfile.TemporaryDirectory() as directory:
        shutil.copytree(prefix, directory, symlinks=True, dirs_exist_ok=True)
        shutil.rmtree(Path(directory, "lib/banyan/preload"))
        yield directory


def get_worker_cpus():
    cpus = sorted(os.sched_getaffinity(0))
    if "PYTEST_XDIST_WORKER" in os.environ:
        worker_index = int(os.environ["PYTEST_XDIST_WORKER"].removeprefix("gw"))
        group_index = worker_index % max(1, len(cpus) // CPUS_PER_WORKER)
        cpus = cpus[group_index * CPUS_PER_WORKER :][:CPUS_PER_WORKER]
    return ",".join(map(str, cpus))


def make_parameter(script):
    marks = []
    if script in OPEN_BUGS:  # Not strict, because many of the bugs are races.
        marks += [pytest.mark.known_issue, pytest.mark.xfail(reason="a known issue")]
    if match := re.search(r"\n# CPUs: (\d+)", (PROJECT_DIRECTORY / script).read_text()):
        cpu_count = int(match[1])
        is_short_of_cpus = len(os.sched_getaffinity(0)) < cpu_count
        marks.append(pytest.mark.cpu_count(cpu_count))
        marks.append(pytest.mark.skipif(is_short_of_cpus, reason=f"needs {cpu_count} CPUs"))
    return pytest.param(script, marks=marks, id=Path(script).stem)


def test_known_issues_link_to_the_marked_scripts():
    page = (PROJECT_DIRECTORY / "docs/known-issues.md").read_text()
    assert set(re.findall(r"\(\.\./(tests/reproducers/\w+/[\w.]+)\)", page)) == OPEN_BUGS


def run_script(script, prefix):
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


@needs_root
@pytest.mark.timeout(TIMEOUT_S + 30)
@pytest.mark.parametrize("script", map(make_parameter, SCRIPTS))
def test_reproducer(script, prefix):
    run_script(script, prefix)


@needs_root
@pytest.mark.timeout(TIMEOUT_S + 30)
@pytest.mark.parametrize("script", map(make_parameter, PMIX_SCRIPTS))
def test_reproducer_with_system_pmix_client(script, prefix_without_pmix_client):
    run_script(script, prefix_without_pmix_client)
