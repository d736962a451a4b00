"""Detection deadlines and tolerated outages with real processes and real TCP."""

import contextlib
import itertools
import os
import signal
import time
from pathlib import Path

import psutil
import pytest
from harness import BUILD_DIRECTORY, ResidentTree, scale_timeout, wait_for_idle_threads, wait_until

OBSERVER = BUILD_DIRECTORY / "tests/programs/failure_observer"
SPINNING_RANK = BUILD_DIRECTORY / "tests/programs/spinning_rank"
SURVIVORS = BUILD_DIRECTORY / "examples/survivors"
DAEMON_COUNT = 8
# Longer than a lease, so that any verdict or expiry has happened.
SETTLE_TIME_S = 9
MAX_PACKET_RATE_PER_NODE = 100


class ObservedJob:
    """One failure_observer rank per node, at radix 2: nodes 0, 2 and 3 are three generations."""

    def __init__(self, banyan, *options, prefix=()):
        self.job = banyan.start_job(*options, "--ppn=1", "--radix=2", OBSERVER, prefix=prefix)
        self.job.wait_for_output("ready", DAEMON_COUNT)
        self.ranks = self.job.find_ranks()
        self.daemons = [self.ranks[node].parent() for node in range(DAEMON_COUNT)]

    def read_detection_times(self, dead_rank_count):
        records = [line.split() for line in self.job.read_stdout().split("\n")[DAEMON_COUNT:-1]]
        assert all(int(record[3]) <= dead_rank_count for record in records)
        return {
            int(rank): float(at) for _, rank, at, count in records if int(count) == dead_rank_count
        }

    def assert_deaths(self, nodes, deadline):
        survivors = set(range(DAEMON_COUNT)) - set(nodes)
        wait_until(
            lambda: survivors == self.read_detection_times(len(nodes)).keys(),
            "every survivor knows of the deaths",
        )
        assert max(self.read_detection_times(len(nodes)).values()) < deadline

    def wait_for_ranks_to_end(self, nodes):
        wait_until(lambda: self.job.find_ranks().keys().isdisjoint(nodes), "the ranks end", 10)

    def assert_no_death(self):
        time.sleep(SETTLE_TIME_S)
        assert "dead" not in self.job.read_stdout()
        assert len(self.job.find_ranks()) == DAEMON_COUNT

    def end_job(self):
        self.job.process.terminate()
        self.job.wait_for_exit()


@pytest.fixture
def local_job(banyan):
    observed = ObservedJob(banyan, "--local-nodes", DAEMON_COUNT)
    yield observed
    observed.end_job()


@pytest.fixture
def networked_job(network, banyan, mock_ssh):
    names = [f"host{node}" for node in range(DAEMON_COUNT)]
    for name in names:
        pid = network.add_host().pid
        mock_ssh.set_login_script(name, f'exec nsenter --target={pid} --net sh -c "exec $*"')
    options = ["--ssh-command", mock_ssh.path, "--hosts", ",".join(names)]
    observed = ObservedJob(banyan, *options, prefix=network.launch_host.prefix)
    yield observed
    observed.end_job()


@pytest.mark.parametrize("nodes", [[0], [7], [0, 2, 3], [0, 1, 2, 4, 5, 6, 7]], ids=str)
def test_crash_is_known_within_1_s(local_job, nodes):
    failure_time = time.monotonic()
    for node in nodes:
        local_job.daemons[node].kill()
    local_job.assert_deaths(nodes, failure_time + 1)


def test_frozen_generations_are_known_within_7_s_and_end_when_they_resume(local_job):
    nodes = [0, 2, 3]
    failure_time = time.monotonic()
    for node in nodes:
        local_job.daemons[node].suspend()
    local_job.assert_deaths(nodes, failure_time + 7)
    for node in nodes:
        local_job.daemons[node].resume()
    local_job.wait_for_ranks_to_end(nodes)


def test_pauses_of_3_s_cause_no_death(local_job):
    for process in (local_job.daemons[0], local_job.job.find_root(), local_job.daemons[0]):
        process.suspend()
        time.sleep(3)
        process.resume()
        wait_for_idle_threads(process)
        time.sleep(0.3)
    local_job.assert_no_death()


def count_loopback_packets(namespace):
    lines = Path(f"/proc/{namespace.pid}/net/dev").read_text().splitlines()
    return next(int(line.split()[2]) for line in lines if line.split()[0] == "lo:")


def measure_pause_traffic(banyan, namespace, directory, node_count, is_resident):
    """Returns the packets per node in each second of a pause of the root, and in the next one."""
    options = ["--local-nodes", node_count, "--ppn=1"]
    with contextlib.ExitStack() as stack:
        if is_resident:
            tree = ResidentTree(banyan, directory, *options, prefix=namespace.prefix)
            job = stack.enter_context(tree).start_command("run", OBSERVER)
        else:
            job = banyan.start_job(*options, OBSERVER, prefix=namespace.prefix)
        job.wait_for_output("ready", node_count)
        root = (tree if is_resident else job).find_root()
        time.sleep(1)
        root.suspend()
        counts = [count_loopback_packets(namespace)]
        for second in range(4):
            if second == 3:
                root.resume()
            time.sleep(1)
            counts.append(count_loopback_packets(namespace))
        job.process.terminate()
        assert "dead" not in job.wait_for_exit().assert_failure(143).stdout
    return [(end - start) / node_count for start, end in itertools.pairwise(counts)]


@pytest.mark.release_only
@pytest.mark.parametrize("is_resident", [False, True], ids=["cold", "resident"])
def test_traffic_per_node_is_fixed_while_the_root_pauses(banyan, network, tmp_path, is_resident):
    small_rates, large_rates = (
        measure_pause_traffic(banyan, network.launch_host, tmp_path, node_count, is_resident)
        for node_count in (16, 128)
    )
    print(f"packets per node and second: {small_rates} on 16 nodes, {large_rates} on 128")
    assert max(*small_rates, *large_rates) < MAX_PACKET_RATE_PER_NODE
    assert sum(large_rates) < 1.5 * sum(small_rates)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_loss_of_the_root_ends_all_ranks(local_job, signal_number):
    root = local_job.job.find_root()
    root.send_signal(signal_number)
    local_job.wait_for_ranks_to_end(range(DAEMON_COUNT))
    if signal_number == signal.SIGSTOP and root.is_running():
        root.kill()


def test_disconnected_node_is_known_within_7_s_and_ends_itself(network, networked_job):
    failure_time = time.monotonic()
    network.set_connected(network.hosts[0], False)
    networked_job.assert_deaths([0], failure_time + 7)
    networked_job.wait_for_ranks_to_end([0])


def test_blackout_of_3_s_causes_no_death(network, networked_job):
    ports = " ".join(f"port{node}" for node in range(DAEMON_COUNT))
    network.launch_host.run_script(
        f"for port in {ports}; do ip link set $port nomaster; done; sleep 3;"
        f"for port in {ports}; do ip link set $port master bridge0; done"
    )
    networked_job.assert_no_death()


def test_blackholed_link_to_the_root_causes_no_death(network, networked_job):
    root_host, node_host = network.launch_host, network.hosts[0]
    for host, peer, device in ((root_host, node_host, "bridge0"), (node_host, root_host, "eth0")):
        # No interface has this MAC address.
        host.run_script(
            f"ip neighbour replace {peer.address} lladdr 02:00:00:00:00:ff dev {device}"
        )
    networked_job.assert_no_death()
    failure_time = time.monotonic()
    networked_job.daemons[3].kill()
    networked_job.assert_deaths([3], failure_time + 10)


@pytest.mark.parametrize("answer", ["tcp reset", "icmp type port-unreachable"])
def test_rejected_links_cause_no_death(network, networked_job, answer):
    root_host, hosts = network.launch_host, network.hosts
    for first, second in ((root_host, hosts[0]), (hosts[2], hosts[3])):
        for host, peer in ((first, second), (second, first)):
            host.run_script(
                "nft 'add table ip filter;"
                "add chain ip filter input { type filter hook input priority 0; };"
                f"add rule ip filter input ip saddr {peer.address}"
                f" tcp flags & rst == 0 reject with {answer}'"
            )
    networked_job.assert_no_death()
    failure_time = time.monotonic()
    networked_job.daemons[3].kill()
    networked_job.assert_deaths([3], failure_time + 10)


@pytest.mark.cpu_count(4)
def test_512_ranks_that_spin_on_one_core_during_a_large_fence_cause_no_death(banyan):
    core = max(os.sched_getaffinity(0))
    arguments = ["--local-nodes=8", "--ppn=64", SPINNING_RANK, 15, 2**16]
    job = banyan.start_job(*arguments, prefix=["taskset", "-c", core])
    job.wait_for_exit(scale_timeout(110)).assert_success()


def test_launch_timeout_names_a_daemon_that_is_frozen_at_the_commit(
    network, banyan, mock_ssh, tmp_path
):
    started_path, release_path = tmp_path / "started", tmp_path / "release"
    mock_ssh.set_login_script("frozen", f'FROZEN=1 sh -c "exec $*" && touch {started_path}; exit')
    mock_ssh.set_login_script(
        "late", f'until [ -e {release_path} ]; do sleep 0.02; done; exec sh -c "exec $*"'
    )
    options = ["--ssh-command", mock_ssh.path, "--hosts=frozen,late", "--launch-timeout=4s"]
    job = banyan.start_job(*options, "--ppn=1", "true", prefix=network.launch_host.prefix)
    wait_until(started_path.exists, "the first daemon calls back")
    time.sleep(0.3)  # for its report that it has nothing to spawn
    frozen_processes = job.suspend_processes("FROZEN")
    release_path.touch()
    wait_until(job.read_stderr, "the launch fails")
    for process in frozen_processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.kill()
    job.wait_for_exit().assert_failure(125, "the launch timeout expired", "frozen (node 0)")


def test_example_survives_the_death_of_a_node(banyan, tmp_path):
    script = f'echo $BANYAN_DAEMON_PID >{tmp_path}/$BANYAN_RANK; exec "$0"'
    job = banyan.start_job("--local-nodes=4", "--ppn=2", "--", "sh", "-c", script, SURVIVORS)
    job.wait_for_output("step 1: 8 ranks")
    os.kill(int((tmp_path / "0").read_text()), signal.SIGKILL)
    result = job.wait_for_exit().assert_failure(125, "node 0")
    assert result.stdout.endswith("step 20: 6 ranks\n")


@pytest.mark.parametrize(
    ("node_count", "ranks_per_node", "expected_increment"), [(8, 4, 0), (9, 4, 7), (1, 33, 15)]
)
def test_oversubscribed_ranks_of_a_node_share_the_weight_of_one_thread(
    banyan, node_count, ranks_per_node, expected_increment
):
    prefix = ["taskset", "-c", max(os.sched_getaffinity(0))]
    options = ("--local-nodes", node_count, "--ppn", ranks_per_node)
    output = banyan.run_job(*options, "nice", prefix=prefix).assert_success().stdout
    assert set(map(int, output.split())) == {min(os.nice(0) + expected_increment, 19)}
