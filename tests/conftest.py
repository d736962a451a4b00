import contextlib
import signal

import pytest

pytest.register_assert_rewrite("harness")

from harness import MockSsh, Network, Runner  # noqa: E402
from harness.mpi import MpiSandbox  # noqa: E402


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
def mpi(banyan, tmp_path_factory):
    with contextlib.closing(MpiSandbox(banyan, tmp_path_factory.mktemp("tmpdir"))) as sandbox:
        yield sandbox


def pytest_configure():
    """Children would inherit the signals that `&` and nohup ignore, and the tests send them."""
    for signal_number in (signal.SIGHUP, signal.SIGINT, signal.SIGQUIT):
        if signal.getsignal(signal_number) == signal.SIG_IGN:
            signal.signal(signal_number, signal.SIG_DFL)


def pytest_runtest_makereport(item, call):
    if call.when == "call":
        item.has_passed = call.excinfo is None


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(items):
    """Spreads the long tests among the shorter ones: xdist gives a worker consecutive tests."""
    longest = [item for item in items if item.get_closest_marker("longest")]
    scenarios = [item for item in items if "new_scenario" in item.fixturenames]
    others = [item for item in items if item not in scenarios]
    positions = {}
    for group, span in ((others, 1), (scenarios, 0.9), (longest, 0.25)):
        positions |= {item: span * index / len(group) for index, item in enumerate(group)}
    items.sort(key=positions.get)
