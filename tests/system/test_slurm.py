"""Launches inside allocations of a private Slurm cluster of three nodes."""

import subprocess

import pytest
from harness import BANYAN, BANYAN_BENCH, wait_until

NODES = ["nid01", "nid02", "nid03"]
CONFIGURATION = """
ClusterName=test
SlurmctldHost=localhost(192.0.2.1)
SlurmUser=daemon
SlurmdUser=daemon
AuthType=auth/none
CredType=cred/none
ProctrackType=proctrack/linuxproc
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU
SlurmdParameters=config_overrides
MailProg=/bin/true
StateSaveLocation={directory}
SlurmctldPidFile={directory}/slurmctld.pid
SlurmdPidFile={directory}/%n.pid
SlurmdSpoolDir={directory}/%n
NodeName=nid[01-03] NodeHostname=localhost NodeAddr=192.0.2.1 Port=[7001-7003] CPUs=4
PartitionName=all Nodes=ALL Default=YES
"""
PRINT_HOST = 'tr "\\0" "\\n" </proc/$BANYAN_DAEMON_PID/environ | sed -n "s/^SLURMD_NODENAME=//p"'
SALLOC = ["salloc", "--quiet", "--nodes=3", "--ntasks-per-node=2"]


class SlurmCluster:
    def __init__(self, network, directory):
        self.node_daemons = {}
        network.add_host()
        path = directory / "slurm.conf"
        path.write_text(CONFIGURATION.format(directory=directory))
        # As an ordinary user, slurmd runs that user's jobs and needs no privilege.
        as_user = ["unshare", "--map-user=daemon", "--map-group=daemon"]
        self.prefix = [*network.launch_host.prefix, *as_user, "env", f"SLURM_CONF={path}"]

    def run_query(self, *command):
        arguments = [*self.prefix, *command, "--noheader"]
        return subprocess.run(arguments, capture_output=True, text=True, check=False).stdout.split()

    def list_steps(self):
        return self.run_query("squeue", "--steps", "--format=%j")


@pytest.fixture
def slurm(banyan, network, tmp_path_factory):
    cluster = SlurmCluster(network, tmp_path_factory.mktemp("slurm"))
    commands = [["/usr/sbin/slurmctld", "-Di"]]
    commands += [["/usr/sbin/slurmd", "-D", "-N", node] for node in NODES]
    daemons = [banyan.start_command(*command, prefix=cluster.prefix) for command in commands]
    wait_until(
        lambda: cluster.run_query("sinfo", "--Node", "--format=%T") == ["idle"] * len(NODES),
        "all Slurm nodes are idle",
    )
    cluster.node_daemons = dict(zip(NODES, daemons[1:], strict=True))
    yield cluster
    wait_until(lambda: not cluster.run_query("squeue"), "all Slurm jobs have ended")
    for daemon in daemons:
        daemon.process.terminate()
    for daemon in daemons:
        daemon.wait_for_exit()


def test_allocation_gives_the_hosts_slots_and_spawn_method(banyan, slurm):
    result = banyan.run_job("-l", "sh", "-c", PRINT_HOST, prefix=[*slurm.prefix, *SALLOC])
    lines = result.assert_success().get_sorted_lines()
    assert lines == [f"{rank}: {NODES[rank // 2]}" for rank in range(6)]


def test_batch_script_runs_jobs_in_a_row_and_side_by_side(banyan, slurm, tmp_path):
    wireup = f"{BANYAN_BENCH} wireup --pattern all"
    (tmp_path / "script").write_text(
        f"#!/bin/sh -e\n{BANYAN} run --spawn slurm --nodes-per-host 24 --ppn 1 {wireup}\n"
        f"{BANYAN} run sh -c 'until [ -e go ]; do sleep 0.1; done' &\n"
        f"{BANYAN} run --hosts nid03 touch go\nwait $!\n"
        "while squeue --steps --format=%j | grep -q banyan; do sleep 0.1; done\ntouch finished\n"
    )
    command = ["sbatch", *SALLOC[1:], "--cpus-per-task=2", "script"]
    banyan.start_command(*command, prefix=slurm.prefix, cwd=tmp_path).wait_for_exit()
    wait_until(lambda: not slurm.run_query("squeue"), "the batch job ends", timeout_s=60)
    assert (tmp_path / "finished").exists(), (tmp_path / "slurm-1.out").read_text()


def test_one_step_lasts_for_the_job_and_survives_a_lost_node(banyan, slurm, tmp_path):
    script = "echo ready; until [ -e go ]; do sleep 0.1; done"
    job = banyan.start_job(
        "--members", 3, "sh", "-c", script, prefix=[*slurm.prefix, *SALLOC], cwd=tmp_path
    )
    job.wait_for_output("ready", 6)
    daemon = job.find_daemon(0)
    for process in (daemon.parent().parent(), daemon):
        process.kill()
    wait_until(lambda: "lost" in job.read_stderr(), "a member fails")
    assert slurm.list_steps() == ["banyan"]
    (tmp_path / "go").touch()
    assert job.wait_for_exit().assert_failure(125, "lost nid0").stderr.count("succeeded") == 2


def test_ranks_handle_the_signals_of_scancel(banyan, slurm, tmp_path):
    (tmp_path / "rank").write_text(
        "trap 'echo checkpoint' USR1\n"
        "trap 'trap \"\" TERM; sleep 2; echo saved; exit' TERM\n"
        "echo ready; while :; do sleep 0.1 & wait; done\n"
    )
    script = f"trap : TERM; {BANYAN} run sh rank; echo status $?"
    command = ["sbatch", *SALLOC[1:], "--output=log", f"--wrap={script}"]
    banyan.start_command(*command, prefix=slurm.prefix, cwd=tmp_path).wait_for_exit()

    def wait_for_lines(line, count):
        log = tmp_path / "log"
        wait_until(lambda: log.exists() and log.read_text().splitlines().count(line) == count, line)

    wait_for_lines("ready", 6)
    subprocess.run([*slurm.prefix, "scancel", "--signal=USR1", "1"], check=True)
    wait_for_lines("checkpoint", 6)
    subprocess.run([*slurm.prefix, "scancel", "1"], check=True)
    wait_for_lines("saved", 6)
    wait_for_lines("status 143", 1)


@pytest.mark.parametrize(
    ("option", "expected_status", "expected_text"),
    [
        ("--spare-nodes=1", 0, "spare host nid03 replaces nid02"),
        ("--members=3", 125, "member 1: launch failed on host nid02"),
    ],
)
def test_hung_slurmd_affects_only_its_own_host(
    banyan, slurm, option, expected_status, expected_text
):
    slurmd_pid = slurm.node_daemons["nid02"].process.pid
    script = f'kill -STOP {slurmd_pid}; "$@"; status=$?; kill -CONT {slurmd_pid}; exit $status'
    prefix = [*slurm.prefix, *SALLOC, "sh", "-c", script, "sh"]
    result = banyan.run_job(
        option, "--ppn=1", "--launch-timeout=12", "sh", "-c", PRINT_HOST, prefix=prefix
    )
    assert result.exit_status == expected_status
    assert expected_text in result.stderr
    assert result.get_sorted_lines() == ["nid01", "nid03"]


@pytest.mark.parametrize(
    ("option", "expected_status", "expected_text", "expected_hosts"),
    [
        ("--spare-nodes=1", 0, "spare host nid03 replaces nid02", ["nid01", "nid03"]),
        ("--members=3", 125, "member 1: launch failed on host nid02", ["nid01", "nid03"]),
        ("--spare-nodes=0", 125, "launch failed on host nid02", []),
    ],
)
def test_node_that_is_down_affects_only_its_own_host(
    banyan, slurm, option, expected_status, expected_text, expected_hosts
):
    script = 'scontrol update nodename=nid02 state=down reason=test && "$@"'
    prefix = [*slurm.prefix, *SALLOC, "--no-kill", "sh", "-c", script, "sh"]
    result = banyan.run_job(option, "--ppn=1", "sh", "-c", PRINT_HOST, prefix=prefix)
    assert result.exit_status == expected_status
    assert expected_text in result.stderr
    assert "Slurm has removed the node" in result.stderr
    assert result.get_sorted_lines() == expected_hosts


@pytest.mark.parametrize(
    ("step_options", "options", "expected_hosts"),
    [
        ("--nodes=2 --ntasks=4 --relative=1", "", ["nid02", "nid02", "nid03", "nid03"]),
        ("--nodes=1 --ntasks=2", "--hosts=nid[01-03]", NODES),
        ("--nodes=1 --ntasks=2 --preserve-env", "--ppn=1", NODES),
    ],
)
def test_launch_inside_a_smaller_step(banyan, slurm, step_options, options, expected_hosts):
    first_task_only = ["sh", "-c", '[ "$SLURM_PROCID" != 0 ] || exec "$@"', "sh"]
    prefix = [*slurm.prefix, *SALLOC, "srun", *step_options.split(), *first_task_only]
    result = banyan.run_job(*options.split(), "sh", "-c", PRINT_HOST, prefix=prefix)
    assert result.assert_success().get_sorted_lines() == expected_hosts


def test_failure_of_one_task_is_reported_before_the_timeout(banyan, slurm):
    """The root and two of the three daemons get a port."""
    result = banyan.run_job("--port-range", "7100-7102", "true", prefix=[*slurm.prefix, *SALLOC])
    result.assert_failure(125, "launch failed on host nid0", "7100")


def test_expired_allocation_is_reported(banyan, slurm):
    variables = {"SLURM_JOB_ID": "99", "SLURM_JOB_NODELIST": "nid[01-03]"}
    result = banyan.run_job("true", prefix=slurm.prefix, environment=variables)
    result.assert_failure(125, "srun exited", "99")
