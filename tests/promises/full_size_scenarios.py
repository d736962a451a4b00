"""The promise checker at 2,000 nodes. `make test` omits it: it needs 32 idle cores."""

import fcntl
import os
import time
from collections import defaultdict
from functools import partial
from threading import Timer

import pytest
from coverage_checks import count_operations, is_within_wireup
from deadline_checks import find_failed_fence_calls, find_notifications
from evidence import PROMISED_DEADLINE_S
from fault_log import Kind
from harness import BANYAN, wait_until
from injection import (
    PAUSE_S,
    crash_daemon,
    freeze_daemons,
    log_fault,
    partition_nodes,
    pause_daemons,
    restore_network,
    stop_processes,
)
from records import Event, Status
from resident_scenario import AttachedScenario, ResidentScenario
from scenario import PROMISE_LOAD, ROOT, Scenario
from test_launch_scenarios import WireupScenario

HOST_COUNT = 100
NODES_PER_HOST = int(os.getenv("PROMISE_NODES_PER_HOST", "20"))
NODE_COUNT = HOST_COUNT * NODES_PER_HOST
TABLE_SIZE = 2000 * 2048
STREAMED_TABLE_SIZE = 10 << 20  # A table of up to 8 MiB would be pushed to every node.
SPARSE_READ_COUNT = 32
MAX_WIREUP_DURATION_S = 60
QUEUE_NODE_COUNT = 32
QUEUED_JOB_COUNT = 400
RACK_NODES = range(NODE_COUNT // 2, NODE_COUNT // 2 + NODE_COUNT // 20)

pytestmark = [
    pytest.mark.timeout(600),
    pytest.mark.filterwarnings("error::pytest.PytestUnhandledThreadExceptionWarning"),
]


class ResidentWireupScenario(WireupScenario, ResidentScenario):
    pass


@pytest.fixture
def start_scenario(make_scenario):
    def start_ranks(scenario_class):
        scenario = make_scenario(scenario_class, None, False)
        scenario.host_count = HOST_COUNT
        scenario.has_rate_limit = isinstance(scenario, WireupScenario)
        scenario.load_options = [
            *("--light", "--large-period", 0),
            *("--wireup-value-size", TABLE_SIZE // NODE_COUNT),
        ]
        scenario.start_ranks(NODES_PER_HOST)
        return scenario

    return start_ranks


def finish_job(scenario, dead_nodes=()):
    scenario.wait_for_termination(scenario.get_ranks(dead_nodes))
    for _ in range(3):
        scenario.wait_for_full_fence(0, time.time())
    return scenario.finish_job(scenario.get_ranks(dead_nodes))


@pytest.mark.parametrize("scenario_class", [WireupScenario, ResidentWireupScenario])
def test_rack_is_lost_within_the_wireup_fence(start_scenario, scenario_class):
    scenario = start_scenario(scenario_class)
    fault = partition_nodes(scenario, RACK_NODES)
    assert is_within_wireup(finish_job(scenario, RACK_NODES), fault)


@pytest.mark.parametrize("scenario_class", [Scenario, ResidentScenario])
def test_nodes_are_lost_during_the_gets(start_scenario, scenario_class):
    scenario = start_scenario(scenario_class)
    nodes = scenario.random.sample(range(NODE_COUNT // 2, NODE_COUNT), NODE_COUNT // 100)
    scenario.first_fault_delay_s = 0
    scenario.wait_for_full_fence(0, time.time())
    freeze_daemons(scenario, nodes)
    finish_job(scenario, nodes)


@pytest.mark.parametrize("scenario_class", [Scenario, ResidentScenario])
def test_pauses_then_rack_is_cut_off_and_reconnected(start_scenario, scenario_class):
    scenario = start_scenario(scenario_class)
    wait_until(lambda: scenario.find_records(0, Event.FENCE_RETURN), "the wireup ends", 60)
    for nodes in ([ROOT], scenario.random.sample(range(NODE_COUNT), NODE_COUNT // 20)):
        pause_daemons(scenario, nodes)
        scenario.wait_for_full_fence(0, time.time())
    fault = partition_nodes(scenario, RACK_NODES)
    scenario.wait_for_verdict()
    time.sleep(1)
    restore_network(scenario, fault)
    finish_job(scenario, RACK_NODES)


@pytest.mark.parametrize("command", ["run", "start"])
def test_launch_with_a_dead_host(banyan, network, mock_ssh, tmp_path, command):
    hosts = [network.add_host() for _ in range(HOST_COUNT)]
    for host in hosts:
        mock_ssh.set_namespace(host.address, host)
    dead_host = hosts[HOST_COUNT * 2 // 3]
    network.set_connected(dead_host, False)
    arguments = {
        "run": (PROMISE_LOAD, "--directory", tmp_path / "records"),
        "start": ("--tree", tmp_path / "tree"),
    }[command]
    banyan.start_command(
        *(BANYAN, command, "--ssh-command", mock_ssh.path, "--launch-timeout", 20, "--ppn", 1),
        *("--hosts", ",".join(host.address for host in hosts)),
        *("--nodes-per-host", NODES_PER_HOST, *arguments),
        prefix=network.launch_host.prefix,
    ).wait_for_exit().assert_failure(125, dead_host.address)
    banyan.assert_no_strays()
    assert not (tmp_path / "records").exists()


@pytest.mark.parametrize("cause", ["too_few_spares", "killed_launcher"])
def test_failed_launch_leaves_no_process(banyan, tmp_path, record_property, cause):
    faults, timeout_s = ("8,8,40,3s", 10) if cause == "too_few_spares" else ("4,4,40,3s", 60)
    job = banyan.start_job(
        *("--local-nodes", NODE_COUNT, "--ppn", 1, "--spare-nodes", 12),
        *("--launch-timeout", timeout_s, "--spawn-faults", faults),
        *(PROMISE_LOAD, "--light", "--directory", tmp_path / "records"),
    )
    if cause == "killed_launcher":
        wait_until((tmp_path / "records").exists, "a rank starts", 60)
        job.process.kill()
    result = job.wait_for_exit()
    exit_time = time.time()
    banyan.assert_no_strays()
    record_property("checks", ({}, {"end of a failed launch": time.time() - exit_time}, {}))
    if cause == "too_few_spares":
        assert result.exit_status == 125, result.stderr
        assert not (tmp_path / "records").exists()


class TableScenario(Scenario):
    """The ranks pass a streamed wireup fence, and read its values once `gate` is closed."""

    spare_host_count = 0

    def start_table_job(self, read_count):
        """Returns once every rank has passed the fence."""
        self.host_count = HOST_COUNT
        self.first_fault_delay_s = 0
        self.worst_times_s, self._last_times = {}, {}
        self.gate = (self.directory / "read-gate").open("w")
        fcntl.flock(self.gate, fcntl.LOCK_EX)
        self.load_options = [
            *("--light", "--large-period", 0, "--fence-interval-ms", 1000),
            *("--wireup-value-size", STREAMED_TABLE_SIZE // NODE_COUNT),
            *("--wireup-read-count", read_count),
        ]
        self.message_interval_ms = 250
        self.start_ranks(NODES_PER_HOST)
        for rank in self.ranks:
            wait_until(partial(self.find_records, rank, Event.FENCE_RETURN), "the wireup ends")
        end_time = max(self.find_records(rank, Event.FENCE_RETURN)[0].time for rank in self.ranks)
        self.worst_times_s["launch and wireup"] = end_time - self._launch_time
        assert self._get_received_size() < STREAMED_TABLE_SIZE, "the table was not streamed"

    def _launch_job(self, prefix):
        for _ in range(self.spare_host_count):
            host = self.network.add_host()
            self._ssh.set_namespace(host.address, host)
        self._launch_time = time.time()
        return super()._launch_job(prefix)

    def update_root(self):
        """On saturated CPUs, a resident tree can replace its root without a fault."""
        self.daemons[ROOT] = self.find_root()

    def find_backup(self):
        children = self.job.find_launcher().children()
        return next(child for child in children if child.name() == "banyan-backup")

    def start_reads(self):
        self._read_start_time = time.time()
        self.gate.close()

    def wait_for_reads(self, lost_nodes=()):
        """A rank's first GET record is a failure or the last of those gets."""
        ranks = self.ranks.keys() - set(lost_nodes)
        for rank in ranks:
            wait_until(partial(self.find_records, rank, Event.GET), f"rank {rank} has read")
        end_time = max(self.find_records(rank, Event.GET)[0].time for rank in ranks)
        self.worst_times_s["reads"] = end_time - self._read_start_time

    def lose_nodes(self, nodes, kind):
        """Starts the reads just after the loss."""
        daemons = [self.daemons[node] for node in nodes]
        with log_fault(self, kind, nodes):
            # All stop first; otherwise the last ones would supply copies after the first deaths.
            stop_processes(daemons)
            for daemon in daemons if kind == Kind.CRASH else ():
                daemon.kill()
        self.start_reads()

    def wait_for_termination(self, ranks):
        """Includes the results of earlier calls, because finish_job's call sees no process."""
        self._last_times |= super().wait_for_termination(ranks)
        return self._last_times

    def finish_table_job(self, lost_nodes=()):
        self.wait_for_termination(lost_nodes)
        self.wait_for_reads(lost_nodes)
        self.wait_for_full_fence(min(self.ranks.keys() - set(lost_nodes)), time.time())
        self.finish_job(lost_nodes)

    def find_violations(self, evidence):
        violations = super().find_violations(evidence)
        # The targets of 1 s and 7 s are those of small trees. The 10 s remain checked.
        violations.pop("P4.target", None)
        if (duration_s := self.worst_times_s["reads"]) > PROMISED_DEADLINE_S:
            violations["P2.read_deadline"] = [f"the reads took {duration_s:.1f} s"]
        if (duration_s := self.worst_times_s["launch and wireup"]) > MAX_WIREUP_DURATION_S:
            violations["P1.deadline"] = [f"launch and wireup took {duration_s:.1f} s"]
        # check_report omits this if the injector has taken over 3.25 s to resume every daemon.
        if not evidence.deaths and (count := evidence.report["totals"]["resent_messages"]):
            violations["P5.resend"] = [f"resent_messages is {count} in a run with only pauses"]
        # check_fences ignores a failure that only ranks which died later have seen.
        for (round_index, _), node_groups in evidence.fences.items():
            if {Status.OK, Status.RANKS_LOST} <= {group.status for _, group in node_groups}:
                text = f"fence {round_index} both succeeded and failed"
                violations.setdefault("P2.agreement", []).append(text)
        self.worst_times_s |= find_worst_times(evidence)
        self.record_property("checks", (count_operations(evidence), self.worst_times_s, violations))
        return violations


class BadHostScenario(TableScenario):
    """0.6% of the nodes refuse the spawn or hang, and 2% start up to 3 s late."""

    spare_host_count = 2

    def _make_tree_options(self):
        count = max(1, NODE_COUNT * 3 // 1000)
        return [
            *super()._make_tree_options(),
            *("--spare-nodes", self.spare_host_count * NODES_PER_HOST),
            *("--spawn-faults", f"{count},{count},{NODE_COUNT // 50},3s"),
        ]


class ResidentTableScenario(TableScenario, AttachedScenario):
    """Each node has one more slot. The default would collect a resident job with so few ranks."""

    def _make_tree_options(self):
        return [*super()._make_tree_options(), "--ppn", 2]

    def _make_job_arguments(self):
        return ["--fence-data", "stream", *super()._make_job_arguments()]

    def run_nodes_command(self, action, nodes):
        options = ("--tree", self.tree.path, "--node-indexes", f"{nodes[0]}-{nodes[-1]}")
        prefix = self.get_host(self.CLIENT_NODE).prefix
        self._runner.start_command(BANYAN, "nodes", action, *options, prefix=prefix).wait_for_exit()


def find_worst_times(evidence):
    times_s = defaultdict(list)
    for death in evidence.deaths:
        start_time = death.fault.start_time
        for _, end_time in find_notifications(evidence, death):
            times_s["death known everywhere"].append(end_time - start_time)
        for _, entry_time, end_time in find_failed_fence_calls(evidence, death):
            times_s["fence failure"].append(end_time - max(entry_time, start_time))
        for rank in death.ranks:
            end_time = evidence.unfinished_ranks.get(rank, start_time)
            times_s["end of a dead node's ranks"].append(end_time - start_time)
    return {name: max(values) for name, values in times_s.items()}


@pytest.fixture
def start_table_job(make_scenario, record_property):
    def start_job(scenario_class, read_count=SPARSE_READ_COUNT):
        scenario = make_scenario(scenario_class, None, False)
        scenario.record_property = record_property
        scenario.start_table_job(read_count)
        return scenario

    return start_job


def choose_lost_nodes(generator, loss):
    first_node = generator.randrange(NODE_COUNT * 3 // 4)
    return {
        "quarter": range(first_node, first_node + NODE_COUNT // 4),
        "every_fourth": range(first_node % 4, NODE_COUNT, 4),
        "three_quarters": generator.sample(range(NODE_COUNT), NODE_COUNT * 3 // 4),
        "all_but_one": generator.sample(range(NODE_COUNT), NODE_COUNT - 1),
    }[loss]


@pytest.mark.parametrize("loss", ["three_quarters", "every_fourth", "all_but_one", "quarter"])
def test_table_outlives_nodes(start_table_job, loss):
    """Consecutive values of PROMISE_SEED cover both a freeze and a crash of each set."""
    read_count = NODE_COUNT if loss == "all_but_one" else SPARSE_READ_COUNT
    scenario = start_table_job(BadHostScenario, read_count)
    nodes = choose_lost_nodes(scenario.random, loss)
    scenario.lose_nodes(nodes, (Kind.FREEZE, Kind.CRASH)[scenario.seed % 2])
    scenario.finish_table_job(nodes)


def test_table_outlives_nodes_while_the_backup_pauses(start_table_job):
    scenario = start_table_job(TableScenario)
    nodes = choose_lost_nodes(scenario.random, "three_quarters")
    backup = scenario.find_backup()
    backup.suspend()
    Timer(PAUSE_S, backup.resume).start()
    scenario.lose_nodes(nodes, Kind.FREEZE)
    scenario.finish_table_job(nodes)


@pytest.mark.parametrize("fault", ["crash", "long_pause"])
def test_table_outlives_a_fault_of_its_backup_and_then_nodes(start_table_job, fault):
    scenario = start_table_job(TableScenario)
    backup = scenario.find_backup()
    if fault == "crash":
        backup.kill()
    else:
        backup.suspend()
        time.sleep(4 * PAUSE_S)
        backup.resume()
    time.sleep(PAUSE_S)
    nodes = choose_lost_nodes(scenario.random, "every_fourth")
    scenario.lose_nodes(nodes, Kind.CRASH)
    scenario.finish_table_job(nodes)


@pytest.mark.parametrize("scenario_class", [TableScenario, ResidentTableScenario])
def test_table_outlives_its_backup_and_pauses(start_table_job, scenario_class):
    scenario = start_table_job(scenario_class)
    scenario.find_backup().kill()
    scenario.start_reads()
    pause_daemons(scenario, scenario.random.sample(range(NODE_COUNT), NODE_COUNT // 20))
    scenario.wait_for_full_fence(0, time.time())
    scenario.update_root()
    pause_daemons(scenario, [ROOT, *scenario.random.sample(range(NODE_COUNT), NODE_COUNT // 20)])
    scenario.finish_table_job()


def test_table_outlives_a_partition_and_the_root(start_table_job):
    """The cut-off quarter is reconnected after its verdict, while its ranks may still send."""
    scenario = start_table_job(ResidentTableScenario)
    first_node = scenario.random.randrange(HOST_COUNT // 5, HOST_COUNT * 3 // 4) * NODES_PER_HOST
    nodes = range(first_node, first_node + NODE_COUNT // 4)
    scenario.update_root()
    fault = partition_nodes(scenario, nodes)
    scenario.start_reads()
    Timer(scenario.random.uniform(0, 4), crash_daemon, (scenario, ROOT)).start()
    for node in nodes:
        scenario.wait_for_dead_nodes({node}, observer_node=0)
    restore_network(scenario, fault)
    scenario.finish_table_job(nodes)


def test_table_job_and_busy_queue_outlive_two_roots(start_table_job):
    """The queue's jobs run on the lowest nodes, and 5% of the others freeze with a root."""
    scenario = start_table_job(ResidentTableScenario)
    scenario.start_reads()
    scenario.wait_for_reads()
    scenario.run_nodes_command("drain", range(QUEUE_NODE_COUNT, NODE_COUNT))
    nodes = run_queue_through_failovers(scenario)
    # This returns 125, because it names the dead nodes.
    scenario.run_nodes_command("resume", range(QUEUE_NODE_COUNT, NODE_COUNT))
    scenario.finish_table_job(nodes)


def run_queue_through_failovers(scenario):
    """Returns the frozen nodes."""
    tree, starts_path = scenario.tree, scenario.directory / "starts"
    starts_path.touch()
    script = f"echo $BANYAN_JOB_ID >>{starts_path}; sleep 0.5"
    submission = ("run", "--detach", "--no-wait", "--output", "/dev/null")
    submission += (
        "--members",
        QUEUED_JOB_COUNT // 2,
        "-n",
        QUEUED_JOB_COUNT // 2,
        "sh",
        "-c",
        script,
    )
    job_ids = tree.run_command(*submission).assert_success().stdout.split()
    wait_until(lambda: starts_path.stat().st_size, "the queue starts a job")
    scenario.update_root()
    submitter = tree.start_command(*submission)
    time.sleep(scenario.random.uniform(0, 0.2))
    crash_daemon(scenario, ROOT)
    job_ids += submitter.wait_for_exit().assert_success().stdout.split()
    scenario.update_root()
    nodes = scenario.random.sample(range(QUEUE_NODE_COUNT, NODE_COUNT), NODE_COUNT // 20)
    assert len(starts_path.read_text().split()) < QUEUED_JOB_COUNT, "the queue is empty"
    freeze_daemons(scenario, [ROOT, *nodes])
    scenario.wait_for_termination(nodes)
    scenario.daemons[ROOT].resume()
    tree.run_command("wait", *job_ids).assert_success()
    assert len(job_ids) == QUEUED_JOB_COUNT
    assert sorted(starts_path.read_text().split()) == sorted(job_ids)
    return nodes


@pytest.mark.parametrize("scenario_class", [TableScenario, ResidentTableScenario])
def test_table_job_outlives_rolling_pauses(start_table_job, scenario_class):
    """Each 0.2 s another host pauses for 2.8 s, so the tree is overloaded. Then a node freezes."""
    scenario = start_table_job(scenario_class)
    scenario.start_reads()
    scenario.wait_for_reads()
    *hosts, lost_host = scenario.random.sample(range(1, HOST_COUNT), 51)
    lost_node = lost_host * NODES_PER_HOST
    threads = [Timer(scenario.random.uniform(4, 6), freeze_daemons, (scenario, [lost_node]))]
    for index, host in enumerate(hosts):
        nodes = range(host * NODES_PER_HOST, (host + 1) * NODES_PER_HOST)
        threads.append(Timer(0.2 * index, pause_daemons, (scenario, nodes, 2.8)))
    for thread in threads:
        thread.start()
    threads[0].join()
    scenario.wait_for_termination([lost_node])
    for thread in threads:
        thread.join()
    scenario.finish_table_job([lost_node])
