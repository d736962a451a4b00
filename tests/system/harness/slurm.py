"""A private Slurm cluster of three nodes."""

import contextlib
import subprocess

from harness.waiting import wait_until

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
GresTypes=gpu
SchedulerParameters=bf_interval=1
TaskProlog={directory}/prolog
MailProg=/bin/true
StateSaveLocation={directory}
SlurmctldPidFile={directory}/slurmctld.pid
SlurmdPidFile={directory}/%n.pid
SlurmdSpoolDir={directory}/%n
NodeName=nid[01-03] NodeHostname=localhost NodeAddr=192.0.2.1 Port=[7001-7003] CPUs=4 Gres=gpu:4
PartitionName=all Nodes=ALL Default=YES
"""
PROLOG = """#!/bin/sh
echo "export NODE_DIRECTORY=/scratch/$SLURMD_NODENAME"
echo "unset REMOVED_BY_PROLOG"
"""
GPU_FILES = ["/dev/null", "/dev/zero", "/dev/full", "/dev/urandom"]


class SlurmCluster:
    def __init__(self, network, directory):
        self.node_daemons = {}
        network.add_host()
        path = directory / "slurm.conf"
        path.write_text(CONFIGURATION.format(directory=directory))
        (directory / "gres.conf").write_text("".join(f"Name=gpu File={x}\n" for x in GPU_FILES))
        (directory / "prolog").write_text(PROLOG)
        (directory / "prolog").chmod(0o755)
        # As an ordinary user, slurmd runs that user's jobs and needs no privilege.
        as_user = ["unshare", "--map-user=daemon", "--map-group=daemon"]
        self.prefix = [*network.launch_host.prefix, *as_user, "env", f"SLURM_CONF={path}"]

    def run_query(self, *command):
        arguments = [*self.prefix, *command, "--noheader"]
        return subprocess.run(arguments, capture_output=True, text=True, check=False).stdout.split()

    def run_batch_script(self, banyan, directory, options, script):
        """Returns the sorted lines of the script's stdout and stderr."""
        (directory / "script").write_text(f"#!/bin/sh\n{script}\n")
        command = ["sbatch", "--output=log", *options.split(), "script"]
        job = banyan.start_command(*command, prefix=self.prefix, cwd=directory)
        job.wait_for_exit().assert_success()
        wait_until(lambda: not self.run_query("squeue"), "the batch job ends", timeout_s=60)
        return sorted((directory / "log").read_text().splitlines())

    def list_steps(self):
        return self.run_query("squeue", "--steps", "--format=%j")


@contextlib.contextmanager
def run_slurm_cluster(banyan, network, directory):
    cluster = SlurmCluster(network, directory)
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
