"""Each check must fire on a history that was altered to break its promise."""

import json
import subprocess
import sys
from pathlib import Path

import pytest
from check_promises import find_violations, format_result
from evidence import Evidence
from fault_log import Fault, Kind, write_fault_log
from records import (
    CORRUPT,
    FROM_WATCHER,
    HAS_REQUEST,
    HEADER,
    RANGE,
    SUBSET,
    Event,
    RankHistory,
    Record,
    Status,
    parse_records,
)
from summary import summarize_machine, write_summary

LOST = Status.RANKS_LOST
SURVIVORS = (0, 1)


class Run:
    """A correct run of three nodes with one rank each. With `has_death`, node 2 freezes at 10 s."""

    def __init__(self, has_death=True):
        self.histories = [RankHistory("job", rank, 100 + rank, []) for rank in range(3)]
        self.clock_skew_s = 0
        self.faults = [Fault(Kind.FREEZE, 10, None if has_death else 13, nodes=[2])]
        self.report = {
            "exit_status": 125 if has_death else 0,
            "reason": "",
            "node_count": 3,
            "rank_count": 3,
            "dead_ranks": [2] if has_death else [],
            "totals": {"resent_messages": 0},
        }
        for rank in range(3):
            self.add_record(rank, Event.INIT, 1, peer=rank, sequence=3, value=77, ranks="0,1,2")
            self.add_fence(rank, 0, "0-2", 2, 3)
            self.add_fence(rank, 1, str(rank), 4, 4.1, flags=SUBSET)
            self.add_record(rank, Event.GET, 4.2, peer=rank, sequence=1, value=1)
            self.add_message(rank, (rank + 1) % 3, 0, 5)
            self.add_message(rank, (rank + 1) % 3, 1, 6)
        if has_death:
            self.add_death()
        for rank in SURVIVORS if has_death else range(3):
            self.add_fence(rank, 3, "0-1" if has_death else "0-2", 40, 41)
            self.add_record(rank, Event.FINALIZE, 42)

    def add_death(self):
        for rank in SURVIVORS:
            self.add_record(rank, Event.VIEW, 15.5, value=1, ranks="2")
            self.add_record(rank, Event.VIEW, 15.6, flags=FROM_WATCHER, value=1, ranks="2")
            self.add_fence(rank, 2, "0-2", 11, 15.7, lost_ranks="2")
        self.add_record(2, Event.FENCE_ENTER, 9, sequence=2, ranks="0-2")
        self.add_record(1, Event.SEND, 12, peer=2, sequence=2, value=12e6)
        self.add_record(1, Event.FLUSH, 15.8, LOST, ranks="2")

    def add_record(self, rank, *arguments, **fields):
        self.histories[rank].records.append(Record(*arguments, **fields))

    def add_fence(self, rank, index, participants, entry_time, return_time, flags=0, lost_ranks=""):
        self.add_record(
            rank, Event.FENCE_ENTER, entry_time, flags=flags, sequence=index, ranks=participants
        )
        status = LOST if lost_ranks else Status.OK
        self.add_record(
            rank, Event.FENCE_RETURN, return_time, status, sequence=index, ranks=lost_ranks
        )

    def add_message(self, source, destination, sequence, time):
        fields = {"sequence": sequence, "value": time * 1e6}
        self.add_record(source, Event.SEND, time, flags=HAS_REQUEST, peer=destination, **fields)
        self.add_record(destination, Event.RECEIVE, time + 0.1, peer=source, **fields)
        self.add_record(source, Event.WAIT, time + 0.2, peer=destination, **fields)

    def alter_records(self, owners, old_time, **fields):
        for rank in owners:
            self.histories[rank].records.append(
                self.remove_record(rank, old_time)._replace(**fields)
            )

    def remove_record(self, rank, time):
        records = self.histories[rank].records
        return records.pop([record.time for record in records].index(time))

    def remove_events(self, *events):
        for history in self.histories:
            history.records = [record for record in history.records if record.event not in events]

    def alter_fault(self, **fields):
        vars(self.faults[0]).update(fields)

    def make_evidence(self):
        for history in self.histories:
            history.records.sort(key=lambda record: record.time)
        machines = [summarize_machine([history]) for history in self.histories]
        return Evidence(machines, self.faults, self.report, self.clock_skew_s)

    def find_failed_checks(self):
        return set(find_violations(self.make_evidence()))


def outlive_partition(run, start_time, last_time):
    run.alter_fault(kind=Kind.PARTITION, start_time=start_time)
    run.add_record(2, Event.PUT, last_time)


ALTERATIONS = [
    ("P1.once", lambda run: run.histories.append(RankHistory("job", 1, 999, []))),
    ("P1.once", lambda run: run.histories.pop()),
    ("P1.job_map", lambda run: run.alter_records([1], 1, value=78)),
    ("P1.job_map", lambda run: run.alter_records([1], 1, ranks="0-1,2")),
    ("P1.job_map", lambda run: run.alter_records([1], 1, peer=0)),
    ("P1.job_map", lambda run: run.report.update(rank_count=4)),
    ("P1.stray", lambda run: setattr(run.histories[2], "is_running", True)),
    ("P2.barrier", lambda run: run.alter_records([1], 2, time=3.01)),
    ("P2.barrier", lambda run: run.remove_record(1, 2)),
    ("P2.get", lambda run: run.alter_records([1], 4.2, status=Status.NOT_FOUND)),
    ("P2.get", lambda run: run.alter_records([1], 4.2, flags=CORRUPT)),
    ("P2.get", lambda run: run.alter_records([1], 4.2, value=0)),
    ("P2.agreement", lambda run: run.alter_records([0], 15.7, ranks="1-2")),
    ("P2.agreement", lambda run: run.add_record(2, Event.FENCE_RETURN, 12, sequence=2)),
    ("P2.dead_participant", lambda run: run.alter_records(SURVIVORS, 15.7, status=0, ranks="")),
    ("P2.lost_ranks", lambda run: run.alter_records(SURVIVORS, 15.7, ranks="")),
    ("P2.lost_ranks", lambda run: run.alter_records(SURVIVORS, 15.7, time=15)),
    ("P2.lost_ranks", lambda run: run.alter_records(SURVIVORS, 41, status=LOST, ranks="2")),
    ("P2.deadline", lambda run: run.alter_records([1], 15.7, time=21.1)),
    ("P3.order", lambda run: run.alter_records([1], 5.1, time=7)),
    ("P3.order", lambda run: run.remove_record(1, 5.1)),
    ("P3.order", lambda run: run.add_record(1, Event.RECEIVE, 7, peer=0, sequence=1)),
    ("P3.content", lambda run: run.alter_records([1], 5.1, flags=CORRUPT)),
    ("P3.loss", lambda run: run.remove_record(1, 6.1)),
    ("P3.loss", lambda run: run.remove_record(0, 6.1)),
    ("P3.unsent", lambda run: run.add_record(1, Event.RECEIVE, 7, peer=0, sequence=2)),
    ("P3.acknowledgement", lambda run: run.alter_records([1], 15.8, status=0, ranks="")),
    ("P3.acknowledgement", lambda run: run.add_message(2, 0, 2, 12)),
    ("P3.flush", lambda run: run.add_record(1, Event.FLUSH, 16, LOST, ranks="2")),
    ("P3.flush", lambda run: run.alter_records([1], 15.8, status=Status.OK)),
    ("P3.spurious_failure", lambda run: run.alter_records([0], 6.2, status=LOST)),
    ("P3.outcome_order", lambda run: run.alter_records([0], 5.2, status=LOST)),
    ("P4.agreement", lambda run: run.alter_records([0], 15.6, ranks="1-2")),
    ("P4.agreement", lambda run: run.alter_records(SURVIVORS, 15.5, value=0)),
    ("P4.monotonic", lambda run: run.add_record(0, Event.VIEW, 16)),
    ("P4.monotonic", lambda run: run.add_record(2, Event.VIEW, 16, value=2, ranks="1")),
    ("P4.final_set", lambda run: run.remove_events(Event.VIEW)),
    ("P4.deadline", lambda run: run.alter_records([1], 15.6, time=20.1)),
    ("P4.deadline", lambda run: run.remove_record(1, 15.6)),
    ("P4.target", lambda run: run.alter_records([1], 15.6, time=17.1)),
    ("P4.target", lambda run: run.alter_fault(kind=Kind.CRASH, start_time=14.5)),
    ("P4.undetected", lambda run: run.alter_fault(nodes=[1, 2])),
    ("P4.fenced_message", lambda run: run.add_message(2, 0, 2, 16)),
    ("P4.fenced_message", lambda run: run.add_record(0, Event.RECEIVE, 5.5, LOST, peer=2)),
    ("P4.fenced_success", lambda run: run.add_fence(2, 9, "2", 9.5, 16, flags=SUBSET)),
    ("P4.termination", lambda run: run.add_record(2, Event.PUT, 19.1)),
    ("P4.termination", lambda run: outlive_partition(run, 10, 19.6)),
    ("P4.termination", lambda run: outlive_partition(run, 9, 19.1)),
    ("P5.death", lambda run: run.alter_fault(end_time=13)),
    ("only_failed_lost", lambda run: run.alter_fault(kind=Kind.LINK)),
    ("only_failed_lost", lambda run: run.alter_fault(start_time=16)),
    ("only_failed_lost", lambda run: run.report.update(dead_ranks=[1, 2])),
    ("completion", lambda run: run.remove_record(1, 42)),
    ("api.status", lambda run: run.alter_records([1], 42, status=LOST)),
    ("api.status", lambda run: run.alter_records([1], 5.2, status=Status.TIMEOUT)),
    ("report", lambda run: run.report.update(dead_ranks=[])),
    ("report", lambda run: run.report.update(exit_status=0)),
    ("report", lambda run: run.report.clear()),
    ("vacuous", lambda run: run.histories.clear()),
    ("vacuous", lambda run: run.remove_events(Event.GET)),
    ("vacuous", lambda run: run.remove_events(Event.SEND, Event.WAIT, Event.FLUSH, Event.RECEIVE)),
    ("vacuous", lambda run: run.remove_events(Event.FENCE_ENTER)),
    ("vacuous", lambda run: run.faults.append(Fault(Kind.PAUSE, 50, 53, nodes=[0]))),
    ("vacuous", lambda run: run.faults.append(Fault(Kind.PAUSE, 0, 1, nodes=[0]))),
    ("vacuous", lambda run: run.faults.append(Fault(Kind.PAUSE, 30, 33))),
]


@pytest.mark.parametrize(("check", "alter_run"), ALTERATIONS)
def test_check_fires(check, alter_run):
    run = Run()
    alter_run(run)
    assert check in run.find_failed_checks()


@pytest.mark.parametrize("has_death", [True, False])
def test_correct_history_passes(has_death):
    assert Run(has_death).find_failed_checks() == set()


def test_resent_message_after_a_pause():
    run = Run(has_death=False)
    run.report["totals"]["resent_messages"] = 1
    assert run.find_failed_checks() == {"P5.resend"}


def test_lost_machine_needs_no_records():
    run = Run()
    run.histories.pop()
    run.alter_fault(kind=Kind.MACHINE_LOSS)
    assert run.find_failed_checks() == set()


@pytest.mark.parametrize(("time", "expected"), [(17.25, set()), (17.35, {"P4.target"})])
def test_tolerance_is_the_clock_skew_plus_the_uncertainty(time, expected):
    run = Run()
    run.clock_skew_s = 0.1
    run.alter_fault(uncertainty_s=0.2)
    run.alter_records([1], 15.6, time=time)
    assert run.find_failed_checks() == expected


@pytest.mark.parametrize(
    ("rank", "time", "expected"), [(1, 19.9, set()), (1, 22.5, set()), (0, 22.5, {"P4.deadline"})]
)
def test_outages_extend_only_the_documented_deadlines(rank, time, expected):
    run = Run()
    run.faults.append(Fault(Kind.PAUSE, 12, 15, includes_root=True))
    run.faults.append(Fault(Kind.PAUSE, 19, 22, nodes=[1]))
    run.alter_records([rank], 15.6, time=time)
    assert run.find_failed_checks() == expected


def test_one_outage_of_the_network_extends_no_deadline():
    run = Run()
    run.faults.append(Fault(Kind.PARTITION, 17.2, 20.2, nodes=[0, 1], includes_root=True))
    run.alter_records([1], 15.6, time=20.3)
    assert run.find_failed_checks() == {"P4.deadline"}


def test_worst_times_are_printed():
    text = format_result(Run().make_evidence(), {})
    assert "worst detection 5.600 s, worst fence failure 4.700 s" in text


@pytest.mark.parametrize("tail", [b"\1\0", bytes(64), HEADER.pack(Event.VIEW, 0, 0, 0, 0, 1, 0, 0)])
def test_incomplete_last_record_is_ignored(tail):
    data = HEADER.pack(Event.VIEW, 0, 0, 0, 0, 1, 2_000_000, 7) + RANGE.pack(4, 2)
    assert parse_records(data + tail) == [Record(Event.VIEW, 2, value=7, ranks="4-5")]


@pytest.mark.parametrize(("fault_count", "exit_status"), [(1, 0), (0, 1)])
def test_command_line_needs_only_the_standard_library(tmp_path, fault_count, exit_status):
    run = Run(has_death=False)
    for index, machine in enumerate(run.make_evidence().machines):
        write_summary(machine, tmp_path / f"{index}.pack")
    write_fault_log(run.faults[:fault_count], tmp_path / "faults")
    (tmp_path / "report").write_text(json.dumps(run.report))
    script = Path(__file__).with_name("check_promises.py")
    command = [sys.executable, "-S", script, ".", "--faults=faults", "--report=report"]
    result = subprocess.run(command, cwd=tmp_path, check=False, capture_output=True)
    assert (result.returncode, result.stderr) == (exit_status, b"")
