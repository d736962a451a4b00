"""The queue through node failures, joins and resumes, and a tree that uses up its node indexes."""

import collections
import contextlib
import itertools
import os
import signal
import time
from pathlib import Path

import psutil
from feature_run import Run, read_stderr, require_condition, wait_for_exit, wait_until
from fence_scenarios import run_fence_jobs
from mpi_scenarios import check_mpi_records, get_program

NODE_COUNT = 7
TREE_OPTIONS = ("--local-nodes", NODE_COUNT, "--ppn", 2)
NODE_INDEX_LIMIT = 65536
# The label of an attempt's ranks is NAME@JOB_ID, and that of their children begins with it.
MPI_SCRIPT = 'exec "$0" "$1" "$2@$BANYAN_JOB_ID" 2 2'
TICK_SCRIPT = '"$0" tick "$1@$BANYAN_JOB_ID" "$2"'
STEP_SCRIPT = '"$3" run -n 2 "$0" tick "$1@$BANYAN_JOB_ID/0" "$2"'


def submit_job(run: Run, name: str, *options: object) -> str:
    kind = run.generator.choice(["tick"] * 5 + ["step", "world", "spawn"])
    if kind in ("tick", "step"):
        size = ["--reserve", 3] if kind == "step" else ["-n", run.generator.randint(1, 4)]
        script = STEP_SCRIPT if kind == "step" else TICK_SCRIPT
        command = [
            script,
            get_program(run, "mpich"),
            name,
            run.generator.choice([1, 5, 40]),
            run.banyan,
        ]
    else:
        size = ["-n", 2]
        libraries = (
            ["mpich5", "intel", "openmpi5"] if kind == "spawn" else ["mpich", "openmpi", "openmpi4"]
        )
        command = [MPI_SCRIPT, get_program(run, run.generator.choice(libraries)), kind, name]
    options = ("--detach", "--no-wait", "--retries", 20, "--output", "/dev/null", *options)
    return run.run_command("run", *options, *size, "sh", "-c", *command).strip()


def cut_power() -> None:
    """Stops and then kills all processes that have inherited this run's RECORD_PATH."""
    for signal_number in (signal.SIGSTOP, signal.SIGSTOP, signal.SIGKILL):
        for process in psutil.process_iter():
            with contextlib.suppress(psutil.Error):
                if process.environ().get("RECORD_PATH") == str(Path.cwd() / "record"):
                    process.send_signal(signal_number)


def continue_frozen_processes(run: Run) -> None:
    for fault in run.faults:
        with contextlib.suppress(ProcessLookupError):
            os.kill(fault.pid, signal.SIGCONT)


def resume_queue(run: Run, kind: str) -> None:
    if kind == "power_loss":
        cut_power()
    else:
        continue_frozen_processes(run)
        run.run_command("stop", "--keep-queue")
    process = run.start_command("start", "--resume", *TREE_OPTIONS)
    run.check_promise(
        "queue.resumes", wait_for_exit(process) == 0, f"{kind}: {read_stderr(process)}"
    )


def check_attempts(run: Run, job_ids: dict[str, str], dependencies: dict[str, str]) -> None:
    attempts = collections.defaultdict(lambda: collections.defaultdict(list))
    for event in run.read_events():
        name, _, attempt = event.job.partition("/")[0].partition("@")
        attempts[name][attempt].append(event)
    for name in job_ids:
        runs = sorted(sorted(events) for events in attempts[name].values())
        for earlier, later in itertools.pairwise(runs):
            run.check_promise(
                "queue.never_runs_twice_at_once",
                earlier[-1].time < later[0].time,
                (earlier[-1], later[0]),
            )
        counts = collections.Counter(event.name for event in runs[-1]) if runs else {}
        is_complete = runs and counts["start"] == counts["end"] >= runs[-1][0].fields[2]
        run.check_promise("queue.success_covers_all_ranks", is_complete, f"{name}: {counts}")
        if name in dependencies and runs:
            end_time = max(
                event.time for events in attempts[dependencies[name]].values() for event in events
            )
            run.check_promise("queue.dependency_order", end_time < runs[0][0].time, name)


def check_priority_order(run: Run) -> None:
    """Each of these jobs needs the whole resumed tree."""
    status = run.get_status()
    run.run_command("nodes add", "--local-nodes", max(1, NODE_COUNT - len(status["live_nodes"])))
    run.run_command("nodes drain", "localhost")
    priorities = [run.generator.randint(-2, 2) for _ in range(12)]
    job_ids = []
    for index, priority in enumerate(priorities):
        options = (
            "--detach",
            "--no-wait",
            f"--priority={priority}",
            "-n",
            2 * NODE_COUNT,
            "--output",
            "/dev/null",
        )
        script = f'[ "$BANYAN_RANK" != 0 ] || echo {index} >> order'
        job_ids.append(run.run_command("run", *options, "sh", "-c", script).strip())
        if index == 6:
            run.inject_fault("kill_root")
    resume_queue(run, run.generator.choice(["power_loss", "stop"]))
    run.run_command("wait", *job_ids)
    order = list(map(int, Path("order").read_text().split()))
    expected_order = sorted(range(len(priorities)), key=lambda index: -priorities[index])
    run.check_promise("queue.priority_order", order == expected_order, f"{order} for {priorities}")


def run_queue(run: Run) -> None:
    run.start_tree(*TREE_OPTIONS[1:])
    job_ids: dict[str, str] = {}
    dependencies: dict[str, str] = {}
    kinds = [
        "kill_daemon",
        "freeze_daemon",
        "kill_root",
        "freeze_root",
        "pause_daemon",
        "kill_rank",
        "power_loss",
        "stop",
    ]
    for kind in run.generator.sample(kinds, len(kinds)):
        for _ in range(8):
            name = f"job{len(job_ids)}"
            options = [f"--priority={run.generator.randint(-1, 1)}"]
            if job_ids and run.generator.random() < 0.3:
                dependencies[name] = run.generator.choice(list(job_ids)[-10:])
                options += ["--after", job_ids[dependencies[name]]]
            job_ids[name] = submit_job(run, name, *options)
        time.sleep(run.generator.choice([0, 0.1, 0.5]))
        if kind in ("power_loss", "stop"):
            resume_queue(run, kind)
            continue
        require_condition("rank", lambda: run.read_events("start"))
        run.inject_fault(kind, run.generator.choice(run.read_events("start")[-6:]))
        run.inject_fault("add_node")
        continue_frozen_processes(run)
    for name, job_id in job_ids.items():
        process = run.start_command("wait", job_id)
        run.check_promise(
            "queue.confirmed_job_succeeds",
            wait_for_exit(process, 60) == 0,
            f"{name}: {read_stderr(process)}",
        )
    run.check_no_rank_remains()
    check_priority_order(run)
    run.run_command("stop")
    process = run.start_command("wait", *job_ids.values())
    run.check_promise(
        "queue.results_outlive_tree", wait_for_exit(process) == 0, read_stderr(process)
    )
    check_attempts(run, job_ids, dependencies)
    check_mpi_records(run)


def kill_daemons(run: Run, pids: list[int], survivor_count: int) -> None:
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    require_condition("death", lambda: len(run.get_status()["live_nodes"]) == survivor_count)


def list_daemons_since(previous_pids: set[int]) -> list[int]:
    """Faster than a job on all nodes. A daemon is the child of its watchdog."""
    pids = []
    for pid in set(psutil.pids()) - previous_pids:
        with contextlib.suppress(OSError):
            if Path(f"/proc/{pid}/comm").read_text() == "banyan-watchdog\n":
                pids += map(int, Path(f"/proc/{pid}/task/{pid}/children").read_text().split())
    return pids


def run_interrupted_joins(run: Run) -> None:
    """Each join meets a fault within its first 80 ms. Every daemon must become a node or exit."""
    run.start_tree(*TREE_OPTIONS[1:])
    for _ in range(10):
        root_pid = run.get_status()["root_pid"]
        old_daemons = run.list_daemon_pids()
        previous_pids = set(psutil.pids())
        processes = [
            run.start_command("nodes add", "--local-nodes", 2)
            for _ in range(run.generator.randint(1, 2))
        ]
        time.sleep(run.generator.uniform(0, 0.08))
        new_daemons = list_daemons_since(previous_pids)
        targets = {
            "root": [root_pid],
            "node": old_daemons,
            "joiner": new_daemons,
            "command": [processes[0].pid],
        }
        target = run.generator.choice([name for name, pids in targets.items() if pids])
        action = run.generator.choice(["kill", "kill", "kill", "pause"])
        run.send_fault(f"{action}_{target}", run.generator.choice(targets[target]))
        for process in processes:
            may_fail = action == "kill" and target in ("joiner", "command")
            exit_status = wait_for_exit(process)
            detail = f"{action} {target}: status {exit_status}: {read_stderr(process)}"
            run.check_promise(
                "join.completes", exit_status == 0 or (may_fail and exit_status is not None), detail
            )

        def has_only_live_daemons() -> bool:
            status = run.get_status()
            daemon_count = len(list_daemons_since(set()))
            return not status["joining_nodes"] and daemon_count == len(status["live_nodes"])

        run.check_promise(
            "join.no_stray_daemon", wait_until(has_only_live_daemons), f"{action} {target}"
        )
    run.check_promise(
        "join.nodes_take_jobs", set(run.list_daemon_pids()) == set(list_daemons_since(set())), ""
    )


def run_interrupted_resumes(run: Run) -> None:
    """After a power loss, resumes are cut off by further ones, and then two race."""
    run.start_tree(*TREE_OPTIONS[1:])
    job_ids = {f"job{index}": submit_job(run, f"job{index}") for index in range(24)}
    for _ in range(6):
        cut_power()
        run.start_command("start", "--resume", *TREE_OPTIONS)
        time.sleep(0.3 * run.generator.random() ** 2)
    cut_power()
    processes = [run.start_command("start", "--resume", *TREE_OPTIONS) for _ in range(2)]
    success_count = [wait_for_exit(process) for process in processes].count(0)
    run.check_promise("queue.resumes", success_count == 1, list(map(read_stderr, processes)))
    process = run.start_command("wait", *job_ids.values())
    run.check_promise(
        "queue.confirmed_job_succeeds", wait_for_exit(process, 60) == 0, read_stderr(process)
    )
    check_attempts(run, job_ids, {})
    check_mpi_records(run)
    run.check_no_rank_remains()


def run_index_limit(run: Run, batch_text: str = "256") -> None:
    """Uses all but 16 node indexes, runs fences with faults, and then reaches the limit."""
    batch_size = int(batch_text)
    node_count = batch_size + 8
    run.start_tree(node_count, "--ppn", 6)
    used_count = node_count
    while (count := min(batch_size, NODE_INDEX_LIMIT - 16 - used_count)) > 0:
        previous_pids = set(psutil.pids())
        run.run_command("nodes add", "--local-nodes", count)
        run.check_promise("join.completes", True, "")
        used_count += count
        # At last the oldest nodes die, one of which hosts the root.
        is_late = used_count + 3 * batch_size > NODE_INDEX_LIMIT
        targets = run.list_daemon_pids()[:count] if is_late else list_daemons_since(previous_pids)
        kill_daemons(run, targets, node_count)
    run_fence_jobs(run, "auto", 9)
    continue_frozen_processes(run)
    wait_until(lambda: not run.get_status()["suspect_nodes"])
    free_count = NODE_INDEX_LIMIT - 1 - max(run.get_status()["live_nodes"])
    process = run.start_command("nodes add", "--local-nodes", free_count + 1)
    is_refused = wait_for_exit(process) == 125 and "restart it" in read_stderr(process)
    run.check_promise("join.refused_past_65536", is_refused, read_stderr(process))
    run.run_command("nodes add", "--local-nodes", free_count)
    pids = run.list_daemon_pids()
    while len(pids) > 3:  # The last indexes then host the root.
        count = len(pids) // 3
        kill_daemons(run, pids[:count], len(pids) - count)
        pids = pids[count:]
    run.check_promise("join.last_index_works", run.list_daemon_pids() == pids, pids)
    job_id = run.run_command(
        "run", "--detach", "--retries", 1, "-n", 6, "--output", "/dev/null", "sleep", 1
    )
    resume_queue(run, "stop")
    run.check_promise(
        "queue.confirmed_job_succeeds",
        wait_for_exit(run.start_command("wait", job_id.strip())) == 0,
        job_id,
    )
