"""One run of promise_load on hosts that are network namespaces."""

import contextlib
import os
import random
import time
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path

import psutil
from check_promises import find_violations, format_result, read_evidence
from evidence import Evidence
from fault_log import Fault, write_fault_log
from harness import (
    BUILD_DIRECTORY,
    Job,
    MockSsh,
    Namespace,
    Network,
    Runner,
    scale_timeout,
    wait_until,
)
from rank_sets import parse_ranges
from records import (
    LARGE,
    SUBSET,
    Event,
    Record,
    RecordFollower,
    Status,
    find_record_files,
    read_history,
)
from summary import summarize_machine, write_summary

PROMISE_LOAD = BUILD_DIRECTORY / "tests" / "programs" / "promise_load"
ROOT = -1  # Stands for the root where a node index is expected.
DEFAULT_RADIX = 8
LARGE_SIZE = 2 << 20
LATE_RANK = 2
TERMINATION_TIMEOUT_S = 30
# Stretches a large fence's transfer, so that a fault can be placed within it.
RATE_LIMIT = "tbf rate 24mbit burst 64k limit 8m"
# The first fault starts when a host has received this much of a large fence, on average.
FAULT_WINDOW = range(LARGE_SIZE // 4, LARGE_SIZE // 2)


def get_deepest_path(node_count: int, radix: int) -> list[int]:
    """Returns the path from the root to the last node. A subtree is a range of node indexes."""
    path = [ROOT]
    while descendant_count := node_count - 1 - path[-1]:
        child_count = min(radix, descendant_count)
        path.append(path[-1] + 1 + descendant_count * (child_count - 1) // child_count)
    return path


def has_exited(process: psutil.Process) -> bool:
    with contextlib.suppress(psutil.NoSuchProcess):
        if process.is_running():
            return process.status() == psutil.STATUS_ZOMBIE and process.num_threads() == 1
    return True


def is_stopped(process: psutil.Process) -> bool:
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.status() == psutil.STATUS_STOPPED
    return False


def read_heartbeat_wait_s(daemon: psutil.Process) -> float:
    """Returns the longest total wait for a CPU among the threads other than the main one."""
    wait_times_ns = [0]
    with contextlib.suppress(OSError, psutil.NoSuchProcess):
        for thread in daemon.threads():
            if thread.id != daemon.pid:
                fields = Path(f"/proc/{daemon.pid}/task/{thread.id}/schedstat").read_text().split()
                wait_times_ns.append(int(fields[1]))
    return max(wait_times_ns) / 1e9


class Scenario:
    has_failover = False

    def __init__(
        self,
        runner: Runner,
        network: Network,
        ssh: MockSsh,
        directory: Path,
        radix: int | None,
        is_in_transfer: bool,
        seed: int,
    ) -> None:
        """A `radix` of None is the launcher's default."""
        self._runner, self._ssh = runner, ssh
        self.network = network
        self.directory = directory
        self.radix = radix
        self.is_in_transfer = is_in_transfer
        self.has_rate_limit = is_in_transfer
        self.seed = seed
        self.random = random.Random(seed)
        # Varies the fault's phase within the heartbeat interval.
        self.first_fault_delay_s = self.random.random()
        self.faults: list[Fault] = []
        self.host_count = 20
        # Shell commands that run in each namespace before the launch.
        self.host_setup_script = ""
        self.launcher_options: list[object] = []
        self.load_options: list[object] = []
        self.large_size = LARGE_SIZE
        self.message_interval_ms = 400
        self.max_value_size = 2048

    def start_job(self, nodes_per_host: int = 1, core_count: int | None = None) -> None:
        """Returns once every rank has completed a few fences."""
        self.start_ranks(nodes_per_host, core_count)
        wait_until(lambda: self.find_records(0, Event.FENCE_RETURN)[2:], "three fences return")
        child_address = self.get_host(self.child).address
        assert child_address in self.get_host(self.interior).run_script("ss -tnH"), (
            "the control tree differs from get_deepest_path"
        )

    def start_ranks(self, nodes_per_host: int, core_count: int | None = None) -> None:
        self.nodes_per_host = nodes_per_host
        self.node_count = self.host_count * nodes_per_host
        self.ranks_per_node = 2 if nodes_per_host == 1 else 1
        self.path = get_deepest_path(self.node_count, self.radix or DEFAULT_RADIX)
        self.interior, self.child, self.leaf = self.path[1], self.path[2], self.path[-1]
        self._create_hosts()
        prefix = list(self.network.launch_host.prefix)
        if core_count:
            cores = self.random.choices(sorted(os.sched_getaffinity(0)), k=core_count)
            prefix += ["taskset", "--cpu-list", ",".join(map(str, cores))]
        self.job = self._launch_job(prefix)
        self._find_processes()

    def _create_hosts(self) -> None:
        for _ in range(self.host_count):
            host = self.network.add_host()
            self._ssh.set_namespace(host.address, host)
            if self.has_rate_limit:
                host.run_script(f"tc qdisc add dev eth0 root {RATE_LIMIT}")
        if self.has_rate_limit:
            self.network.launch_host.run_script(f"tc qdisc add dev bridge0 root {RATE_LIMIT}")
        if self.host_setup_script:
            for host in (self.network.launch_host, *self.network.hosts):
                host.run_script(self.host_setup_script)

    def _launch_job(self, prefix: list[str]) -> Job:
        """Returns the command that ends with the job and writes its report."""
        report_options = ("--report", self.directory / "report.json")
        arguments = (*self._make_tree_options(), *report_options, *self._make_job_arguments())
        return self._runner.start_job(*arguments, prefix=prefix)

    def find_root(self) -> psutil.Process:
        return self.job.find_root()

    def _stop_tree(self) -> None:
        """A cold tree ends with its job."""

    def _make_tree_options(self) -> list[object]:
        return [
            *("--ssh-command", self._ssh.path),
            *("--hosts", ",".join(host.address for host in self.network.hosts)),
            *("--nodes-per-host", self.nodes_per_host),
            *(("--radix", self.radix) if self.radix else ()),
        ]

    def _make_job_arguments(self) -> list[object]:
        return [
            *("--ppn", self.ranks_per_node),
            *self.launcher_options,
            *(PROMISE_LOAD, "--directory", self.directory, "--seed", self.seed),
            *self.load_options,
            *("--large-size", self.large_size, "--late-rank", LATE_RANK),
            *("--message-interval-ms", self.message_interval_ms * self.nodes_per_host),
            *("--max-value-size", self.max_value_size // self.nodes_per_host),
        ]

    def _find_processes(self) -> None:
        def has_started() -> bool:
            assert self.job.process.poll() is None, self.job.read_stderr()
            return len(find_record_files(self.directory)) >= self.node_count * self.ranks_per_node

        wait_until(has_started, "every rank starts", scale_timeout(60))
        histories = {path: read_history(path) for path in find_record_files(self.directory)}
        self._followers = {
            history.rank: RecordFollower(path) for path, history in histories.items()
        }
        self.ranks = {history.rank: psutil.Process(history.pid) for history in histories.values()}
        self.daemons = {ROOT: self.find_root()}
        for rank, process in self.ranks.items():
            daemon_pid = int(process.environ()["BANYAN_DAEMON_PID"])
            self.daemons[rank // self.ranks_per_node] = psutil.Process(daemon_pid)

    def get_host(self, node: int) -> Namespace:
        return (
            self.network.launch_host
            if node == ROOT
            else self.network.hosts[node // self.nodes_per_host]
        )

    def get_ranks(self, nodes: Iterable[int]) -> list[int]:
        count = self.ranks_per_node
        return [node * count + offset for node in nodes for offset in range(count)]

    def find_records(self, rank: int, event: Event) -> list[Record]:
        return self._followers[rank].find_records(event)

    def _get_received_size(self) -> int:
        """Returns the mean number of bytes that the bridge has sent to a host."""
        lines = Path(f"/proc/{self.network.launch_host.pid}/net/dev").read_text().splitlines()
        return sum(int(line.split()[9]) for line in lines if "port" in line) // self.host_count

    def _is_in_large_fence(self, rank: int) -> bool:
        return bool(self.find_records(rank, Event.FENCE_ENTER)[-1].flags & LARGE)

    def _count_large_entries(self) -> int:
        return sum(map(self._is_in_large_fence, self.ranks))

    def wait_for_large_entry(self, rank: int) -> None:
        wait_until(lambda: self._is_in_large_fence(rank), f"rank {rank} enters the large fence")

    def wait_for_first_fault(self) -> None:
        """With `is_in_transfer`, requests large fences until one is seen in FAULT_WINDOW."""
        if self.faults:
            return
        time.sleep(self.first_fault_delay_s)
        if self.is_in_transfer:
            wait_until(self._try_reach_fault_window, "a large fence is seen in FAULT_WINDOW")

    def _try_reach_fault_window(self) -> bool:
        """Returns False if a rank enters, or this process is scheduled, only after the window."""
        wait_until(lambda: self._count_large_entries() == 0, "the previous large fence ends")
        start_size = self._get_received_size()
        (self.directory / "large").touch()

        def get_progress_size() -> int | None:
            nonlocal start_size
            received_size = self._get_received_size()
            entry_count = self._count_large_entries()
            if entry_count == 0:
                start_size = received_size
            if entry_count < len(self.ranks):
                return None
            size = self._get_received_size() - start_size
            return size if size >= FAULT_WINDOW.start else None

        size = wait_until(get_progress_size, "the large fence's transfer starts")
        print(f"transfer seen at {size / LARGE_SIZE:.0%}")
        return size in FAULT_WINDOW

    def wait_for_held_fence(self, rank: int) -> None:
        """Waits until `rank` has been in a fence for 0.5 s that LATE_RANK has not entered."""

        def is_held() -> bool:
            entry = self.find_records(rank, Event.FENCE_ENTER)[-1]
            late_entry = self.find_records(LATE_RANK, Event.FENCE_ENTER)[-1]
            return entry.sequence > late_entry.sequence and time.time() > entry.time + 0.5

        wait_until(is_held, f"rank {rank} waits for rank {LATE_RANK}")

    def wait_for_full_fence(self, rank: int, earliest_entry_time: float) -> None:
        """Returns as soon as `rank` has passed a fence of all survivors that it entered later."""

        def has_passed() -> bool:
            assert self.job.process.poll() is None, self.job.read_stderr()
            returns = self.find_records(rank, Event.FENCE_RETURN)
            return any(
                entry.time > earliest_entry_time
                and not entry.flags & SUBSET
                and result.status == Status.OK
                for entry, result in zip(
                    self.find_records(rank, Event.FENCE_ENTER), returns, strict=False
                )
            )

        wait_until(has_passed, f"rank {rank} passes a fence of all survivors")

    def wait_for_verdict(self, observer_rank: int = 0) -> None:
        wait_until(lambda: self.find_records(observer_rank, Event.VIEW), "the dead set grows")

    def wait_for_dead_nodes(self, nodes: set[int], observer_node: int) -> set[int]:
        """Returns those of `nodes` that `observer_node` knows to be dead, once there is one."""
        observer_rank = self.get_ranks([observer_node])[0]

        def find_dead_nodes() -> set[int]:
            views = self.find_records(observer_rank, Event.VIEW)
            dead_ranges = parse_ranges(views[-1].ranks) if views else []
            return nodes & {rank // self.ranks_per_node for ranks in dead_ranges for rank in ranks}

        return wait_until(find_dead_nodes, f"one of the nodes {sorted(nodes)} is in the dead set")

    def wait_for_termination(self, ranks: Iterable[int]) -> dict[int, float]:
        """Returns when each process last existed; a blocked rank records nothing.

        The fault model defers the kill of a stopped rank by its daemon's wait for a CPU. That wait
        is subtracted, but only from the time after the rank was last seen running.
        """
        last_times: dict[int, float] = {}
        deferrals_s: defaultdict[int, float] = defaultdict(float)
        running_ranks = list(ranks)
        end_time = time.time() + TERMINATION_TIMEOUT_S
        while running_ranks and (poll_time := time.time()) < end_time:
            running_ranks = [rank for rank in running_ranks if not has_exited(self.ranks[rank])]
            for rank in running_ranks:
                # The deferral persists: SIGKILL ends the stopped state, and the daemon may be gone.
                if is_stopped(self.ranks[rank]):
                    wait_s = read_heartbeat_wait_s(self.daemons[rank // self.ranks_per_node])
                    deferrals_s[rank] = max(wait_s, deferrals_s[rank])
                last_times[rank] = max(poll_time - deferrals_s[rank], last_times.get(rank, 0))
            time.sleep(0.05)
        return last_times

    def find_violations(self, evidence: Evidence) -> dict[str, list[str]]:
        return find_violations(evidence)

    def finish_job(self, dead_ranks: Iterable[int] = (), is_root_lost: bool = False) -> Evidence:
        """Stops the load, checks its records, and asserts that exactly `dead_ranks` died."""
        last_times = self.wait_for_termination(self.ranks if is_root_lost else dead_ranks)
        if dead_ranks:
            time.sleep(1)
        write_fault_log(self.faults, self.directory / "faults.json")
        (self.directory / "stop").touch()
        try:
            self.job.wait_for_exit()
            self._stop_tree()
            self._runner.assert_no_strays()
        finally:
            summary = summarize_machine(map(read_history, find_record_files(self.directory)))
            write_summary(summary, self.directory / "machine.pack")
            evidence = read_evidence(
                [self.directory],
                self.directory / "faults.json",
                self.directory / "report.json",
                has_failover=self.has_failover and not is_root_lost,
            )
            for rank, record_time in evidence.unfinished_ranks.items():
                evidence.unfinished_ranks[rank] = max(record_time, last_times.get(rank, 0))
            violations = self.find_violations(evidence)
            print(
                f"records: {self.directory}",
                format_result(evidence, violations),
                self.job.read_stderr(),
                sep="\n",
            )
        assert not violations, sorted(violations)
        assert evidence.dead_ranks == set(dead_ranks), f"dead ranks: {evidence.dead_ranks}"
        assert not self.is_in_transfer or is_within_large_fence(evidence, self.faults[0]), (
            "the first fault missed the transfer"
        )
        return evidence


def is_within_large_fence(evidence: Evidence, fault: Fault) -> bool:
    """Tests whether `fault` began after every entry to a large fence, and before most returns."""
    for node_groups in evidence.fences.values():
        groups = [group for _, group in node_groups if group.flags & LARGE]
        if groups and all(group.last_entry_time < fault.start_time for group in groups):
            pending_count = sum(group.first_return_time > fault.start_time for group in groups)
            if 2 * pending_count > len(groups):
                return True
    return False
