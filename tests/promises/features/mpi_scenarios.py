"""Spawns and connections of real MPI libraries."""

import collections
import itertools
import sys
import time
from pathlib import Path

from feature_run import (
    FATAL_FAULTS,
    HARMLESS_FAULTS,
    Run,
    list_ranks,
    read_stderr,
    require_condition,
    wait_for_exit,
    wait_until,
)

JOB_END_DEADLINE_S = 15
# What a rank of the child does in place of MPI_Init.
CHILD_FAILURES = {
    "exit_0": "exit 0",
    "exit_3": "exit 3",
    "crash": "kill -KILL $$",
    "node_crash": "kill -KILL $BANYAN_DAEMON_PID; sleep 60",
    "node_freeze": "kill -STOP $BANYAN_DAEMON_PID; sleep 60",
    "requester_crash": "kill -KILL $(awk '$2 $3 $4 == \"parent1start\" {print $5}' record)",
    "requester_node_crash": "kill -KILL $(awk '$2 $3 $4 == \"parent1start\" {print $6}' record)",
}


def get_program(run: Run, library: str) -> Path:
    return run.program_directory / library / "mpi_load"


def check_mpi_records(run: Run) -> None:
    for event in run.read_events("sum"):
        size, total = event.fields
        run.check_promise("mpi.correct_sum", total == size * (size + 1) // 2, event)
    starts = collections.Counter((event.job, event.rank) for event in run.read_events("start"))
    sizes = {event.job: event.fields[2] for event in run.read_events("start")}
    for (job, rank), count in starts.items():
        run.check_promise(
            "child.starts_once" if "/" in job else "launch.starts_once", count == 1, (job, rank)
        )
    outcomes = collections.defaultdict(set)
    for event in run.read_events("spawned"):
        outcomes[f"{event.job}/{event.fields[0]}"].add(event.fields[1])
    for child, values in outcomes.items():
        # A fatal fault during the libraries' own handshake may reach only some ranks.
        if not any(fault.kind in FATAL_FAULTS for fault in run.faults):
            run.check_promise("child.same_outcome", len(values) == 1, child)
        if 1 in values:
            is_whole = all((child, rank) in starts for rank in range(sizes.get(child, 1)))
            run.check_promise("child.starts_whole", is_whole, child)


def run_spawns(run: Run, library: str) -> None:
    """Harmless faults in a loop of spawns, and in half of the runs a fatal one."""
    is_resident = run.generator.random() < 0.7
    if is_resident:
        run.start_tree(5, "--ppn", 2)
    options = (
        ["--ppn", 1] if is_resident else ["--local-nodes", 5, "--ppn", 1, "--universe-size", 5]
    )
    job = run.start_command(
        "run", *options, "-n", 2, get_program(run, library), "spawn", "parent", 10000, 3
    )
    require_condition("first spawn", lambda: run.read_events("spawned"))
    for _ in range(2):
        time.sleep(run.generator.uniform(0, 1))
        kind = run.generator.choice(HARMLESS_FAULTS) if is_resident else "pause_daemon"
        run.inject_fault(kind, run.generator.choice(run.read_events("start")[-5:]))
        count = len(run.read_events("spawned"))
        require_condition(
            "further spawn",
            lambda count=count: (
                job.poll() is not None or len(run.read_events("spawned")) > count + 2
            ),
        )
        run.check_promise(
            "child.survives_harmless_fault", job.poll() is None, f"{kind}: {read_stderr(job)}"
        )
    target = None
    if run.generator.random() < 0.6:
        time.sleep(run.generator.uniform(0, 1))
        live_ranks = list_ranks()
        target = run.generator.choice(
            [event for event in run.read_events("start") if event.fields[0] in live_ranks]
        )
        run.inject_fault(run.generator.choice(FATAL_FAULTS), target)
    fault_time = time.monotonic()
    Path("stop").touch()
    exit_status = wait_for_exit(job)
    detail = f"status {exit_status}, {run.faults[-1:]}, {target}: {read_stderr(job)}"
    if target is None:
        run.check_promise("child.survives_harmless_fault", exit_status == 0, detail)
    else:
        run.check_delay(
            "child.death_ends_parent_in_15_s",
            time.monotonic() - fault_time,
            JOB_END_DEADLINE_S,
            detail,
        )
    if exit_status == 0:
        ends = {(event.job, event.rank) for event in run.read_events("end")}
        lines = collections.Counter(job.stdout_path.read_text().splitlines())
        failed_children = {
            f"parent/{event.fields[0]}"
            for event in run.read_events("spawned")
            if not event.fields[1]
        }
        run.check_promise(
            "child.spawn_error_has_cause", not failed_children or target is not None, detail
        )
        for event in run.read_events("start"):
            if event.job not in failed_children:
                run.check_promise(
                    "child.success_covers_all_ranks",
                    (event.job, event.rank) in ends,
                    f"{event} {detail}",
                )
            if event.job not in {*failed_children, "parent"}:
                run.check_promise(
                    "child.output_once", lines[f"{event.job} {event.rank}"] == 1, event
                )
    check_mpi_records(run)
    run.check_no_rank_remains()


def run_failing_spawn(run: Run, library: str, policy: str, failure: str, rank: str) -> None:
    """Rank `rank` of the child's two, or all, fails before MPI_Init. No side may wait for ever."""
    program = get_program(run, library)
    delay_s = run.generator.choice([0, 0.7])
    pattern = "*" if rank == "all" else rank
    wrapper = Path.cwd() / "wrapper"
    wrapper.write_text(
        f"#!/bin/bash\ncase $BANYAN_RANK in {pattern})\n"
        f"  sleep {delay_s}; {CHILD_FAILURES[failure]} ;;\nesac\n"
        f'exec {program} "$@"\n'
    )
    wrapper.chmod(0o700)
    options = ["--local-nodes", 4, "--ppn", 1, "--universe-size", 4, "-n", 2]
    options.append("--with-ft=ulfm" if policy == "ulfm" else f"--on-failure={policy}")
    job = run.start_command("run", *options, program, "spawn", "parent", 1, 2, wrapper)
    require_condition("spawn", lambda: run.read_events("spawn"))
    if failure.startswith("requester") and policy == "tolerate":
        # The parent's other rank waits for the dead one within its library, which is a known issue.
        (requester,) = (
            event for event in run.read_events("start") if (event.job, event.rank) == ("parent", 1)
        )
        require_condition("death of the requester", lambda: requester.fields[0] not in list_ranks())
        time.sleep(2)  # The child's ranks may not have started yet.
        has_ended = wait_until(lambda: len(list_ranks()) <= 1, JOB_END_DEADLINE_S)
        run.check_promise("child.failed_spawn_leaves_no_waiter", has_ended, read_stderr(job))
        return
    exit_status = wait_for_exit(job, JOB_END_DEADLINE_S + 5)
    results = [(event.rank, event.fields[1]) for event in run.read_events("spawned")]
    detail = f"delay {delay_s} s, status {exit_status}, results {results}: {read_stderr(job)}"
    print(detail)
    run.check_promise("child.failed_spawn_leaves_no_waiter", exit_status is not None, detail)
    is_child_death = not failure.startswith(("exit_0", "requester"))
    if library == "openmpi5" and policy != "auto" and is_child_death:
        run.check_promise("child.death_is_tolerated", exit_status == 0, detail)
    if exit_status is not None:
        run.check_no_rank_remains()
    check_mpi_records(run)


def run_connections(run: Run, library: str) -> None:
    """Harmless faults in a loop of connections. With Open MPI, a death then ends both jobs."""
    run.start_tree(5, "--ppn", 2)
    program = get_program(run, library)
    options = ["-n", 2, "--ppn", 1, f"--pmix-client={run.generator.choice(['auto', 'system'])}"]
    jobs = [run.start_command("run", *options, program, "server", "server", 0)]
    require_condition("published port", lambda: run.read_events("published"))
    jobs.append(run.start_command("run", *options, program, "client", "client", 0))
    require_condition("first connection", lambda: run.read_events("connected"))

    def has_ended() -> bool:
        return any(job.poll() is not None for job in jobs)

    for _ in range(2):
        time.sleep(run.generator.uniform(0, 0.5))
        kind = run.generator.choice(HARMLESS_FAULTS)
        run.inject_fault(kind, run.generator.choice(run.read_events("start")))
        count = len(run.read_events("connected"))
        require_condition(
            "further connection",
            lambda count=count: has_ended() or len(run.read_events("connected")) > count + 8,
        )
        run.check_promise(
            "connect.survives_harmless_fault", not has_ended(), [kind, *map(read_stderr, jobs)]
        )
    if library.startswith("openmpi"):
        target = run.generator.choice(run.read_events("start"))
        run.inject_fault(run.generator.choice(FATAL_FAULTS), target)
        exit_status = wait_for_exit(jobs[target.job == "client"])
        run.check_promise("connect.death_is_a_failure", exit_status not in (0, None), target)
        if target.job == "client":  # Between two connections, the server waits for another.
            Path("stop").touch()
            jobs.append(run.start_command("run", *options, program, "client", "last_client", 0))
        for job in jobs:
            detail = f"status {wait_for_exit(job)}, {run.faults[-1]}, {target}: {read_stderr(job)}"
            delay_s = time.monotonic() - run.faults[-1].end_time
            run.check_delay("connect.death_ends_both_in_15_s", delay_s, JOB_END_DEADLINE_S, detail)
    else:
        Path("stop").touch()
        for job in jobs:
            run.check_promise(
                "connect.survives_harmless_fault", wait_for_exit(job) == 0, read_stderr(job)
            )
    check_mpi_records(run)
    run.check_no_rank_remains()


def check_slots(run: Run, slot_count: int) -> None:
    """A rank holds a slot at least from its first record until its last."""
    last_times = {(event.job, event.rank): event.time for event in run.read_events()}
    changes = collections.defaultdict(list)
    for event in run.read_events("start"):
        changes[event.fields[1]] += [
            (event.time, 1),
            (last_times[event.job, event.rank] + 1e-6, -1),
        ]
    for daemon_pid, node_changes in changes.items():
        peak = max(itertools.accumulate(change for _, change in sorted(node_changes)))
        run.check_promise("child.slots_not_exceeded", peak <= slot_count, (daemon_pid, peak))


def run_concurrent_spawns(run: Run) -> None:
    """The ranks of two members compete for slots for their children, through six faults."""
    slot_count = 3
    run.start_tree(9, "--ppn", slot_count)
    command = [
        sys.executable,
        Path(__file__).with_name("spawn_load.py"),
        get_program(run, "mpich"),
        run.generator.random(),
    ]
    job = run.start_command(
        "run", "--on-failure=tolerate", "--members", 2, "-n", 6, "--ppn", 1, *command
    )
    require_condition(
        "start of all parents",
        lambda: len({(event.job, event.rank) for event in run.read_events("request")}) == 6,
    )
    kept_daemons = {
        event.fields[1]
        for event in run.read_events("start")
        if "/" not in event.job and event.rank == 2
    }
    for index in range(6):
        time.sleep(run.generator.choice([0, 0.3, 1]))
        targets = [
            event
            for event in run.read_events("start")
            if event.fields[1] not in kept_daemons and not run.find_death(event)
        ]
        kinds = FATAL_FAULTS if index % 2 == 0 else HARMLESS_FAULTS
        run.inject_fault(run.generator.choice(kinds), run.generator.choice(targets[-8:]))
    time.sleep(2)
    Path("stop").touch()
    run.check_promise(
        "job.tolerates_deaths", wait_for_exit(job) == 0, f"{job.returncode}: {read_stderr(job)}"
    )
    children = collections.defaultdict(list)
    for event in run.read_events():
        children[event.job].append(event)
    node_loss_times = [
        fault.start_time for fault in run.faults if fault.kind in ("kill_daemon", "freeze_daemon")
    ]
    request_times = {
        (event.job, event.rank, event.fields[0]): event.time for event in run.read_events("request")
    }
    for response in run.read_events("response"):
        step, size, has_started = response.fields
        events = children[f"{response.job}.{response.rank}/{step}"]
        starts = {event.rank: event for event in events if event.name == "start"}
        if has_started:
            # A rank may lose its node between its execve and its first record.
            request_time = request_times[response.job, response.rank, step]
            has_loss = any(
                request_time <= loss_time <= response.time + 0.5 for loss_time in node_loss_times
            )
            run.check_promise("child.starts_whole", len(starts) == size or has_loss, response)
        else:
            late_events = [
                event
                for event in events
                if event.time > response.time and not run.find_death(starts[event.rank])
            ]
            run.check_promise(
                "child.failed_spawn_leaves_no_rank", not late_events, (response, late_events[:1])
            )
    check_slots(run, slot_count)
    check_mpi_records(run)
    run.check_no_rank_remains()
