"""Node failures on a resident tree that is draining a long queue."""

import time

from harness import BUILD_DIRECTORY, IS_SANITIZER_BUILD, ResidentTree, wait_until

OBSERVER = BUILD_DIRECTORY / "tests/programs/failure_observer"
NODE_COUNT = 64
MEMBER_COUNT = 6000
FROZEN_NODES = [17, 8, 32, 48]
MAX_ROOT_MEMORY_BYTES = 256 << 20


def test_successive_freezes_delay_no_death_and_keep_the_root_small(banyan, tmp_path):
    with ResidentTree(banyan, tmp_path, "--local-nodes", NODE_COUNT, "--ppn", 2) as tree:
        daemons, root = tree.find_daemons(), tree.find_root()
        all_nodes = ["-n", NODE_COUNT, "--ppn", 1]
        observers = tree.start_command("run", *all_nodes, "--on-failure", "continue", OBSERVER)
        observers.wait_for_output("ready", NODE_COUNT)
        blocker_id = tree.start_detached_job(*all_nodes, "--output", "/dev/null", "sleep", 600)
        members = ["-n", MEMBER_COUNT, "--members", MEMBER_COUNT]
        tree.start_detached_job("--no-wait", "--output", "/dev/null", *members, "true")
        tree.run_command("kill", blocker_id).assert_success()

        def find_report_times(dead_count):
            """Returns the time at which each rank first knew of dead_count deaths."""
            assert IS_SANITIZER_BUILD or root.memory_info().rss < MAX_ROOT_MEMORY_BYTES
            lines = observers.read_stdout().split("\n")[:-1]
            rows = [line.split()[1:] for line in reversed(lines) if line.startswith("dead")]
            return {int(rank): float(t) for rank, t, count in rows if int(count) >= dead_count}

        failure_times = []
        for node in FROZEN_NODES:
            failure_times.append(time.monotonic())
            daemons[node].suspend()
            time.sleep(1)  # so that each failure causes views of its own
        survivors = set(range(NODE_COUNT)) - set(FROZEN_NODES)
        wait_until(
            lambda: survivors <= set(find_report_times(len(FROZEN_NODES))),
            "every survivor knows of all deaths",
            timeout_s=10,
        )
        for index, failure_time in enumerate(failure_times):
            report_times = find_report_times(index + 1)
            assert max(report_times[rank] for rank in survivors) - failure_time < 10
