"""Fences, gets and death events through PMIx, within and across jobs, and through PMI-1."""

import collections
import math
import os
import time
from pathlib import Path

from feature_run import (
    DEATH_DEADLINE_S,
    FATAL_FAULTS,
    HARMLESS_FAULTS,
    Event,
    Run,
    read_stderr,
    require_condition,
    wait_for_exit,
)

STEP_COUNT = 6000
RANKS_PER_NODE = 2
Member = tuple[int, int]  # the job's index and the rank
Range = tuple[int, int, int]  # the job's index, the first rank and the end rank


def draw_ranges(run: Run, sizes: list[int]) -> list[Range]:
    """Whole jobs, parts of them, or a few ranks, of which the low ones are far busier."""
    jobs = sorted(run.generator.sample(range(len(sizes)), run.generator.randint(1, len(sizes))))
    shape = run.generator.choice(["whole", "part", "few", "few"])
    ranges = []
    for job in jobs:
        first_rank = int(sizes[job] * run.generator.random() ** 2)
        end_rank = {
            "few": first_rank + 1,
            "part": run.generator.randint(first_rank + 1, sizes[job]),
        }
        ranges.append(
            (job, 0, sizes[job]) if shape == "whole" else (job, first_rank, end_rank[shape])
        )
    return ranges


def write_schedule(run: Run, sizes: list[int], client: str) -> list[list[Range]]:
    all_ranges = [(job, 0, size) for job, size in enumerate(sizes)]
    steps = [
        all_ranges if index == 0 or client == "pmi1" else draw_ranges(run, sizes)
        for index in range(STEP_COUNT)
    ]
    with Path("schedule").open("w") as schedule:
        for ranges in steps:
            operation = run.generator.choice("ffffffcg")
            value_size = run.generator.choice(
                [40, 40, 200] if client == "system" else [40, 200, 2048, 4000]
            )
            numbers = [number for triple in ranges for number in triple]
            print(operation, value_size, len(ranges), *numbers, file=schedule)
    return steps


def get_member(event: Event) -> Member:
    return int(event.job), event.rank


def check_fences(
    run: Run, steps: list[list[Range]], starts: dict[Member, Event], area: str
) -> None:
    deaths = {member: fault for member, start in starts.items() if (fault := run.find_death(start))}
    end_times = {get_member(event): event.time for event in run.read_events("end")}
    calls = {name: collections.defaultdict(dict) for name in ("enter", "leave")}
    for name, by_step in calls.items():
        for event in run.read_events(name):
            by_step[event.fields[0]][get_member(event)] = event
    for step, entries in calls["enter"].items():
        members = [(job, rank) for job, first, end in steps[step] for rank in range(first, end)]
        prefix = "group" if len(steps[step]) > 1 else area
        results = calls["leave"][step]
        detail = f"step {step} of {steps[step]}"
        outcomes = {event.fields[1] == 0 for event in results.values()}
        run.check_promise(f"{prefix}.fence_same_outcome", len(outcomes) <= 1, detail)
        death_time = min(
            (deaths[member].end_time for member in members if member in deaths), default=math.inf
        )
        if True in outcomes:
            entry_time = max(
                entries[member].time if member in entries else math.inf for member in members
            )
            success_time = min(event.time for event in results.values() if event.fields[1] == 0)
            run.check_promise(
                f"{prefix}.fence_after_all_entries", entry_time <= success_time, detail
            )
            # A daemon may still run for a moment after kill() has returned.
            run.check_promise(
                f"{prefix}.fence_fails_after_death", death_time > entry_time - 0.05, detail
            )
        if False in outcomes:
            cause_time = min(
                deaths[member].start_time if member in deaths else end_times.get(member, math.inf)
                for member in members
            )
            error = min(event for event in results.values() if event.fields[1] != 0)
            run.check_promise(
                f"{prefix}.fence_error_has_cause", cause_time <= error.time, f"{detail}: {error}"
            )
        for member in entries.keys() - deaths.keys():
            run.check_promise(f"{prefix}.fence_returns", member in results, f"{detail}: {member}")
            if member in results and results[member].fields[1] != 0 and death_time < math.inf:
                delay_s = results[member].time - max(death_time, entries[member].time)
                run.check_delay(
                    f"{prefix}.fence_error_in_10_s",
                    delay_s,
                    DEATH_DEADLINE_S,
                    f"{detail}: {member}",
                )
    for event in run.read_events("get"):
        _, job, _, status, _, is_correct = event.fields
        # The get of a rank whose node is lost may fail, but must not return a wrong value.
        if status == 0 or get_member(event) not in deaths:
            run.check_promise(
                f"{area if job == int(event.job) else 'group'}.fenced_value_readable",
                is_correct,
                event,
            )


def check_death_events(run: Run, starts: dict[Member, Event]) -> None:
    deaths = {member: fault for member, start in starts.items() if (fault := run.find_death(start))}
    notices = collections.defaultdict(list)
    for event in run.read_events("death"):
        notices[get_member(event), event.fields].append(event.time)
        run.check_promise("pmix.no_false_death", event.fields in deaths, event)
    for member in starts.keys() - deaths.keys():
        for target, fault in deaths.items():
            prefix = "pmix" if target[0] == member[0] else "group"
            times = notices[member, target]
            run.check_promise(
                f"{prefix}.death_event_once", len(times) == 1, f"{member} of {target}: {times}"
            )
            if times:
                delay_s = times[0] - fault.end_time
                run.check_delay(
                    f"{prefix}.death_event_in_10_s",
                    delay_s,
                    DEATH_DEADLINE_S,
                    f"{member} of {target}",
                )


def run_fence_jobs(run: Run, client: str, node_count: int) -> None:
    """client is pmi1, or a value of --pmix-client. A harmless fault overlaps the fatal ones."""
    is_large = node_count > 100
    job_count = 1 if client == "pmi1" else 3
    size_range = (node_count // 6, node_count // 4) if is_large else (3, node_count)
    sizes = [
        run.generator.randint(*size_range) * (2 if client == "pmi1" else 1)
        for _ in range(job_count)
    ]
    steps = write_schedule(run, sizes, client)
    jobs = []
    for job, size in enumerate(sizes):
        options = ["-n", size, "--on-failure=tolerate", "--ppn", 1 if is_large else RANKS_PER_NODE]
        options += [f"--fence-data={run.generator.choice(['auto', 'collect', 'stream'])}"]
        options += ["--pmix-client=system"] if client == "system" else []
        # libpmix's client does not see a replaced value.
        arguments = [
            "pmi1" if client == "pmi1" else "pmix",
            job,
            job_count,
            STEP_COUNT if client == "system" else 8,
        ]
        jobs.append(
            run.start_command(
                "run", *options, run.program_directory / "fence_load", *arguments, "schedule"
            )
        )
    require_condition(
        "first fence",
        lambda: sum(event.fields == (0, 0) for event in run.read_events("leave")) == sum(sizes),
    )
    starts = {get_member(event): event for event in run.read_events("start")}
    # Each job keeps its last rank, whose node may host the root only if it is node 0.
    kept_daemons = {starts[job, size - 1].fields[1] for job, size in enumerate(sizes)}
    targets = [start for start in starts.values() if start.fields[1] not in kept_daemons]
    if not is_large:
        time.sleep(run.generator.uniform(0.2, 1))
        run.inject_fault(
            run.generator.choice(HARMLESS_FAULTS), run.generator.choice(list(starts.values()))
        )
    time.sleep(run.generator.uniform(1.5, 2.5))
    for start in run.generator.sample(
        targets, min(len(targets), 12 if is_large else run.generator.randint(1, 2))
    ):
        run.inject_fault(run.generator.choice(FATAL_FAULTS), start)
        time.sleep(run.generator.choice([0, 0.01, 0.1]))
    last_fault_time = time.monotonic()
    time.sleep(run.generator.choice([0, 0.05, 1, 4.2]))
    run.inject_fault(run.generator.choice(["kill_root", "freeze_root", "pause_root", "add_node"]))
    time.sleep(max(1, last_fault_time + DEATH_DEADLINE_S + 1 - time.monotonic()))
    if is_large:
        run.inject_fault("add_node")
    Path("stop").touch()
    for job in jobs:
        run.check_promise(
            "job.tolerates_deaths", wait_for_exit(job) == 0, f"{job.returncode}: {read_stderr(job)}"
        )
    area = "pmi1" if client == "pmi1" else "pmix"
    check_fences(run, steps, starts, area)
    if area == "pmix":
        check_death_events(run, starts)
    for event in run.read_events("lookup"):
        run.check_promise("names.lookup_finds_value", event.fields[0] == event.fields[1], event)
    run.check_no_rank_remains()


def run_fences(run: Run, client: str, node_count: str = "9", backoff_ms: str = "") -> None:
    """A rank sleeps for backoff_ms after a failed fence. With 0, a large run saturates 11 CPUs."""
    os.environ["FAILURE_BACKOFF_MS"] = backoff_ms or ("0" if int(node_count) < 100 else "900")
    radix = run.generator.choice([2, 16]) if int(node_count) < 100 else 16
    run.start_tree(int(node_count), "--ppn", 3 * RANKS_PER_NODE, "--radix", radix)
    run_fence_jobs(run, client, int(node_count))
