"""Scenarios on a resident tree."""

import contextlib

import psutil
from harness import Job, ResidentTree, wait_until
from scenario import ROOT, Scenario, has_exited


def assert_single_root(tree: ResidentTree, first_root: psutil.Process) -> None:
    """An outage may replace `first_root`. Every root or candidate but one must then exit."""

    def find_roots() -> set[psutil.Process]:
        roots = {first_root}
        for process in tree.find_processes():
            with contextlib.suppress(psutil.NoSuchProcess):
                if process.cmdline()[1:] == ["root"]:
                    roots.add(process)
        return {root for root in roots if not has_exited(root)}

    wait_until(lambda: find_roots() == {tree.find_root()}, "one root remains", timeout_s=10)


class ResidentScenario(Scenario):
    """The tree starts from the launch host. Later commands run on a host that never fails."""

    has_failover = True
    CLIENT_NODE = 15

    def _launch_job(self, prefix: list[str]) -> Job:
        self.tree = ResidentTree(
            self._runner, self.directory, *self._make_tree_options(), prefix=prefix
        )
        self.tree.set_prefix(self.get_host(self.CLIENT_NODE).prefix)
        return self._submit_job()

    def _submit_job(self) -> Job:
        job_id = self.tree.start_detached_job(*self._make_job_arguments())
        return self.tree.start_command("wait", "--report", self.directory / "report.json", job_id)

    def find_root(self) -> psutil.Process:
        return self.tree.find_root()

    def _stop_tree(self) -> None:
        """The new root must also run new jobs."""
        self.tree.run_command("run", "--ppn", 1, "true").assert_success()
        self.tree.run_command("stop").assert_success()

    def start_attached_job(self) -> Job:
        """Starts a second job, on nodes 0 and 1, which runs until finish_attached_job."""
        script = "echo ready; until [ -e release ]; do sleep 0.1; done; echo done"
        job = self.tree.start_command("run", "-n", 2, "sh", "-c", script)
        job.wait_for_output("ready", 2)
        return job

    def finish_attached_job(self, job: Job) -> None:
        (self.directory / "release").touch()
        assert job.wait_for_exit().assert_success().stdout == "ready\nready\ndone\ndone\n"

    def wait_for_successor(self, node: int) -> None:
        """Returns as soon as `node` has started a root, which need not be elected yet."""

        def find_successor() -> psutil.Process | None:
            children = self.daemons[node].children()
            roots = (
                child
                for child in children
                if child != self.daemons[ROOT] and child.cmdline()[1:] == ["root"]
            )
            return next(roots, None)

        self.daemons[ROOT] = wait_until(find_successor, f"node {node} starts a root")


class AttachedScenario(ResidentScenario):
    """The job is attached, and its launcher is not on the root's host."""

    def _submit_job(self) -> Job:
        report_options = ("--report", self.directory / "report.json")
        return self.tree.start_command("run", *report_options, *self._make_job_arguments())
