import contextlib
import json
import signal
import time
from pathlib import Path

import pytest

pytest.register_assert_rewrite("harness")

from harness import MockSsh, Network, Runner  # noqa: E402
from harness.mpi import MpiSandbox  # noqa: E402
from harness.slurm import run_slurm_cluster  # noqa: E402


@pytest.fixture
def banyan(request, tmp_path_factory):
    """Starts commands. A test fails if it leaves a process behind, so it must stop its servers."""
    runner = Runner(tmp_path_factory.mktemp("output"))
    yield runner
    if getattr(request.node, "has_passed", False):
        runner.assert_no_strays()
    else:
        runner.kill_processes()


@pytest.fixture
def mock_ssh(tmp_path_factory):
    return MockSsh(tmp_path_factory.mktemp("ssh"))


@pytest.fixture
def network():
    """Private namespaces. Pass prefix=network.launch_host.prefix to run a command inside."""
    with contextlib.closing(Network()) as private_network:
        yield private_network


@pytest.fixture
def slurm(banyan, network, tmp_path_factory):
    with run_slurm_cluster(banyan, network, tmp_path_factory.mktemp("slurm")) as cluster:
        yield cluster


@pytest.fixture
def mpi(banyan, tmp_path_factory):
    with contextlib.closing(MpiSandbox(banyan, tmp_path_factory.mktemp("tmpdir"))) as sandbox:
        yield sandbox


@pytest.fixture(params=["auto", "system"], ids=["own_client", "system_client"])
def each_pmix_client(request, mpi):
    mpi.pmix_client = request.param


@pytest.fixture
def system_pmix_client(mpi):
    """For a test of banyan-pmix, or of libpmix's client."""
    mpi.pmix_client = "system"


def pytest_configure():
    """Children would inherit the signals that `&` and nohup ignore, and the tests send them."""
    for signal_number in (signal.SIGHUP, signal.SIGINT, signal.SIGQUIT):
        if signal.getsignal(signal_number) == signal.SIG_IGN:
            signal.signal(signal_number, signal.SIG_DFL)


def pytest_runtest_makereport(item, call):
    if call.when == "call":
        item.has_passed = call.excinfo is None


def pytest_addoption(parser):
    parser.addoption("--list-file", type=Path, help="write each test's id and scheduling needs")
    parser.addoption("--duration-file", type=Path, help="write each test's duration")


def describe_test(item):
    cpu_counts = [mark.args[0] for mark in item.iter_markers("cpu_count")]
    return {
        "min_cpu_count": max(cpu_counts, default=1),
        "uses_threads": item.get_closest_marker("uses_threads") is not None,
    }


def pytest_collection_finish(session):
    if path := session.config.getoption("list_file"):
        path.write_text(json.dumps({item.nodeid: describe_test(item) for item in session.items}))


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_protocol(item):
    start_time = time.monotonic()
    yield
    if path := item.config.getoption("duration_file"):
        with path.open("a") as duration_file:
            print(time.monotonic() - start_time, item.nodeid, file=duration_file)
