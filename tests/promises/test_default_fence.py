"""Faults just after a large fence has succeeded. Most of a streamed table is then still remote."""

import contextlib
import fcntl
import json
import os
import random
import signal
import time
from pathlib import Path

import psutil
import pytest
from harness import BUILD_DIRECTORY, wait_until
from injection import PAUSE_S

GATED_READER = BUILD_DIRECTORY / "tests/programs/gated_reader"
HOST_COUNT = 32
NODES_PER_HOST = 4
RANK_COUNT = HOST_COUNT * NODES_PER_HOST  # one per node
VALUE_SIZE = 66 << 10  # A table of up to 8 MiB would be pushed to every node.
HOLDER_STRIDE = RANK_COUNT // 16
HOLDERS_OF_HALF_THE_VALUES = [
    node for node in range(RANK_COUNT) if node % HOLDER_STRIDE < HOLDER_STRIDE // 2
]
RATE_LIMIT = "tbf rate 200mbit burst 64k limit 8m"
MAX_GET_DELAY_S = 1
MAX_READ_DURATION_S = 10
OPTIONS_BY_MODE = {
    "auto_continue": ("--on-failure", "continue"),
    "auto_abort": ("--on-failure", "abort"),
    "stream": ("--on-failure", "continue", "--fence-data", "stream"),
}

pytestmark = pytest.mark.release_only


class GatedJob:
    """A context manager. The ranks have passed the fence, and read once start_reads is called."""

    def __init__(self, banyan, network, mock_ssh, gate_path, read_count, mode, launch_host=None):
        self._log_path = gate_path.with_name("log")
        self._network = network
        self._gate = gate_path.open("w")
        fcntl.flock(self._gate, fcntl.LOCK_EX)
        start_size = self._count_received_bytes()
        self.job = banyan.start_job(
            *("--ssh-command", mock_ssh.path, *OPTIONS_BY_MODE[mode], "--ppn", 1),
            *("--hosts", ",".join(host.address for host in network.hosts[:HOST_COUNT])),
            *("--nodes-per-host", NODES_PER_HOST, "--log", self._log_path),
            *(GATED_READER, VALUE_SIZE, read_count, gate_path),
            prefix=(launch_host or network.launch_host).prefix,
        )
        self.job.wait_for_output("fenced", RANK_COUNT)
        self._daemons = {
            rank: psutil.Process(int(pid)) for rank, pid in self.read_lines("fenced").items()
        }
        self._max_received_size = start_size + HOST_COUNT * RANK_COUNT * VALUE_SIZE

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.signal_daemons(range(RANK_COUNT), signal.SIGCONT)
        self.job.process.terminate()
        self.job.wait_for_exit()

    def _count_received_bytes(self):
        lines = Path(f"/proc/{self._network.launch_host.pid}/net/dev").read_text().splitlines()
        return sum(int(line.split()[9]) for line in lines if "port" in line)

    def signal_daemons(self, nodes, signal_number):
        for node in nodes:
            with contextlib.suppress(psutil.NoSuchProcess):
                self._daemons[node].send_signal(signal_number)

    def start_reads(self, failed_nodes=(), signal_number=signal.SIGSTOP):
        # All stop first; otherwise the last ones would supply new copies after the first deaths.
        self.signal_daemons(failed_nodes, signal.SIGSTOP)
        assert self._count_received_bytes() < self._max_received_size, "the table may be complete"
        self.signal_daemons(failed_nodes, signal_number)
        self._open_time = time.monotonic()
        self._gate.close()

    def read_events(self):
        return [json.loads(line) for line in self._log_path.read_text().splitlines()]

    def read_lines(self, keyword):
        """Maps each rank that has printed `keyword` to the rest of that line."""
        rows = (line.split(maxsplit=2) for line in self.job.read_stdout().split("\n")[:-1])
        return {int(rank): rest for word, rank, rest in rows if word == keyword}

    def wait_for_reads(self, failed_nodes=()):
        """Returns the time that the slowest rank of the other nodes took."""
        ranks = set(range(RANK_COUNT)) - set(failed_nodes)

        def has_finished():
            assert ranks.isdisjoint(errors := self.read_lines("error")), errors
            assert self.job.process.poll() is None, self.job.read_stderr()
            return ranks <= self.read_lines("read").keys()

        wait_until(has_finished, "the ranks have read their values", timeout_s=60)
        end_times = self.read_lines("read")
        return max(float(end_times[rank]) for rank in ranks) - self._open_time


@pytest.fixture
def start_job(banyan, network, mock_ssh, tmp_path):
    for _ in range(HOST_COUNT):
        host = network.add_host()
        mock_ssh.set_namespace(host.address, host)
        host.run_script(f"tc qdisc add dev eth0 root {RATE_LIMIT}")
    return lambda read_count, mode="stream", launch_host=None: GatedJob(
        banyan, network, mock_ssh, tmp_path / "gate", read_count, mode, launch_host
    )


@pytest.fixture
def generator(request):
    return random.Random(request.node.name + os.getenv("PROMISE_SEED", "0"))


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["crash", "freeze"])
@pytest.mark.parametrize(
    "loss",
    [
        "contiguous_25_percent",
        "contiguous_90_percent",
        "every_fourth",
        "random_75_percent",
        "all_but_one",
    ],
)
def test_survivors_read_every_value(start_job, generator, loss, signal_number):
    first_node = generator.randrange(RANK_COUNT // 10)
    nodes = {
        "contiguous_25_percent": range(first_node, first_node + RANK_COUNT // 4),
        "contiguous_90_percent": range(first_node, first_node + RANK_COUNT * 9 // 10),
        "every_fourth": range(first_node % 4, RANK_COUNT, 4),  # all holders of these nodes' values
        "random_75_percent": generator.sample(range(RANK_COUNT), RANK_COUNT * 3 // 4),
        "all_but_one": generator.sample(range(RANK_COUNT), RANK_COUNT - 1),
    }[loss]
    for mode in ("stream", "auto_continue"):
        with start_job(RANK_COUNT, mode) as job:
            job.start_reads(nodes, signal_number)
            duration_s = job.wait_for_reads(nodes)
        print(f"{mode}: the reads took {duration_s:.2f} s")
        assert duration_s < MAX_READ_DURATION_S


def test_loss_of_every_holder_ends_a_job_without_a_backup_before_a_get_fails(start_job):
    nodes = HOLDERS_OF_HALF_THE_VALUES
    with start_job(RANK_COUNT, "auto_abort") as job:
        job.start_reads(nodes, signal.SIGKILL)
        job.job.wait_for_exit(30).assert_failure(125, "lost")
        assert job.read_lines("error").keys() <= set(nodes), job.read_lines("error")


@pytest.mark.cpu_count(4)  # A daemon without CPU time would be suspected too.
def test_backup_on_a_slow_link_delays_no_heartbeat(start_job, network):
    """The table takes 1.4 s to reach the launch host, whose queues could hold all of it."""
    launch_host = network.add_host()
    queue = "root tbf rate 50mbit burst 64k limit 16m"
    launch_host.run_script(f"tc qdisc add dev eth0 {queue}")
    network.launch_host.run_script(f"tc qdisc add dev port{HOST_COUNT} {queue}")
    lost_nodes = HOLDERS_OF_HALF_THE_VALUES
    with start_job(read_count=8, launch_host=launch_host) as job:
        job.start_reads(lost_nodes, signal.SIGKILL)
        job.wait_for_reads(lost_nodes)
    events = job.read_events()
    assert [event for event in events if event["type"] == "node_failed"]
    assert [event for event in events if event["type"] == "node_recovered"] == []


@pytest.mark.cpu_count(4)  # It compares the durations of two CPU-bound jobs.
@pytest.mark.parametrize("fault", ["frozen_machine", "paused_5_percent"])
def test_silent_nodes_delay_no_other_get_by_over_1_s(start_job, generator, fault):
    first_node = generator.randrange(HOST_COUNT) * NODES_PER_HOST
    nodes = {
        "frozen_machine": range(first_node, first_node + NODES_PER_HOST),
        "paused_5_percent": generator.sample(range(RANK_COUNT), RANK_COUNT // 20 + 1),
    }[fault]
    check_get_delay(start_job, "stream", nodes, fault)
    check_get_delay(start_job, "auto_continue", nodes, fault)
    # A frozen machine ends this job, but the reads must finish before its death is declared.
    check_get_delay(start_job, "auto_abort", nodes, fault)


def check_get_delay(start_job, mode, nodes, fault):
    with start_job(read_count=16, mode=mode) as job:
        job.start_reads()
        baseline_s = job.wait_for_reads()
    with start_job(read_count=16, mode=mode) as job:
        job.start_reads(nodes, signal.SIGSTOP)
        if fault == "paused_5_percent":
            time.sleep(PAUSE_S)
            job.signal_daemons(nodes, signal.SIGCONT)
            job.wait_for_reads()
        duration_s = job.wait_for_reads(nodes)
    print(f"the reads took {duration_s:.2f} s, and {baseline_s:.2f} s without the fault")
    assert duration_s < baseline_s + MAX_GET_DELAY_S
