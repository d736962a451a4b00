"""The fault log, a JSON list of Fault objects, and the outcome that each fault must have."""

import enum
import json
import math
from dataclasses import dataclass, field
from pathlib import Path

# The promised 3 s, plus the overshoot of an injector that aims for 3 s.
MAX_TOLERATED_OUTAGE_S = 3.25
MIN_FATAL_OUTAGE_S = 6


class Kind(enum.StrEnum):
    CRASH = "crash"  # SIGKILL of `ranks`, of the daemons of `nodes`, or of the root
    FREEZE = "freeze"  # daemons are stopped while their ranks run
    PAUSE = "pause"  # every process of the nodes is stopped
    PARTITION = "partition"  # `nodes` are cut off from the rest, in one direction or both
    MACHINE_LOSS = "machine_loss"  # silent and permanent; the records are missing or ignored
    PACKET_LOSS = "packet_loss"
    LINK = "link"  # connections between healthy nodes are reset or blackholed
    DELAY = "delay"  # a rank, a watchdog or the launcher is stopped, late or short of CPU


OUTAGE_KINDS = {Kind.FREEZE, Kind.PAUSE, Kind.PARTITION}


@dataclass
class Fault:
    """Times are Unix times in seconds, each exact to within `uncertainty_s` either way."""

    kind: Kind
    start_time: float
    end_time: float | None = None
    uncertainty_s: float = 0
    nodes: list[int] = field(default_factory=list)
    ranks: list[int] = field(default_factory=list)
    includes_root: bool = False

    @property
    def duration_s(self) -> float:
        return math.inf if self.end_time is None else self.end_time - self.start_time

    @property
    def earliest_start_time(self) -> float:
        return self.start_time - self.uncertainty_s

    @property
    def latest_start_time(self) -> float:
        return self.start_time + self.uncertainty_s

    @property
    def latest_end_time(self) -> float:
        return self.latest_start_time + self.duration_s

    @property
    def must_be_fatal(self) -> bool:
        if self.kind in OUTAGE_KINDS:
            return self.duration_s - 2 * self.uncertainty_s > MIN_FATAL_OUTAGE_S
        return self.kind in (Kind.CRASH, Kind.MACHINE_LOSS)

    @property
    def may_be_fatal(self) -> bool:
        if self.kind in OUTAGE_KINDS:
            return self.duration_s > MAX_TOLERATED_OUTAGE_S
        return self.must_be_fatal


def read_fault_log(path: Path) -> list[Fault]:
    entries = json.loads(path.read_text())
    return [Fault(**entry | {"kind": Kind(entry["kind"])}) for entry in entries]


def write_fault_log(faults: list[Fault], path: Path) -> None:
    path.write_text(json.dumps([vars(fault) for fault in faults], indent=1))
