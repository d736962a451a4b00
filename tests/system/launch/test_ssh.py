"""Launches through OpenSSH, with an sshd that each test starts on loopback."""

import os
import shutil
import socket
import subprocess
from pathlib import Path

import pytest
from harness import BANYAN, wait_until
from harness.processes import MARKER_VARIABLE

PRINT_RANK = ["sh", "-c", "echo $BANYAN_RANK"]


class SshServer:
    """One sshd, and a client configuration that maps every host name to it."""

    def __init__(self, banyan, directory):
        self.banyan = banyan
        self.directory = directory
        self.server = None
        for name in ("host_key", "user_key"):
            subprocess.run(
                ["ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", directory / name], check=True
            )
        (directory / "known_hosts").write_text("server " + (directory / "host_key.pub").read_text())

    def start_server(self, *settings):
        with socket.create_server(("127.0.0.1", 0)) as listener:
            port = listener.getsockname()[1]
        server_settings = [
            *settings,
            f"ListenAddress 127.0.0.1:{port}",
            f"HostKey {self.directory}/host_key",
            f"AuthorizedKeysFile {self.directory}/user_key.pub",
            f"AcceptEnv {MARKER_VARIABLE}",
            f"SetEnv HOME={self.directory}",  # excludes the user's shell start-up files
            "AuthenticationMethods publickey",
            "KexAlgorithms curve25519-sha256",
            "PidFile none",
            "StrictModes no",
        ]
        client_settings = [
            "HostName 127.0.0.1",
            f"Port {port}",
            "HostKeyAlias server",
            f"UserKnownHostsFile {self.directory}/known_hosts",
            f"IdentityFile {self.directory}/user_key",
            "IdentitiesOnly yes",
            f"SendEnv {MARKER_VARIABLE}",
            "RequestTTY force",  # would corrupt the ticket unless banyan overrides it
        ]
        (self.directory / "sshd_config").write_text("\n".join(server_settings))
        (self.directory / "ssh_config").write_text("\n".join(client_settings))
        if os.geteuid() == 0:
            Path("/run/sshd").mkdir(mode=0o755, exist_ok=True)  # for privilege separation
        self.server = self.banyan.start_command(
            "/usr/sbin/sshd", "-De", "-f", self.directory / "sshd_config"
        )
        wait_until(lambda: "Server listening" in self.server.read_stderr(), "sshd listens")

    def get_options(self, hosts):
        command = f"ssh -F {self.directory}/ssh_config"
        return ["--ssh-command", command, "--interface", "lo", "--hosts", hosts, "--ppn", 1]

    def count_logins(self):
        return self.server.read_stderr().count("Accepted publickey")


@pytest.fixture
def ssh(banyan, tmp_path, monkeypatch):
    monkeypatch.delenv("SSH_AUTH_SOCK", raising=False)
    ssh_server = SshServer(banyan, tmp_path)
    yield ssh_server
    ssh_server.server.process.terminate()


def assert_ranks_ran(result, rank_count):
    assert sorted(map(int, result.assert_success().stdout.splitlines())) == list(range(rank_count))
    assert result.stderr == ""


def test_daemons_spawn_further_daemons(banyan, ssh):
    ssh.start_server()
    result = banyan.run_job(*ssh.get_options("n[1-7]"), "--spawn-concurrency", 1, *PRINT_RANK)
    assert_ranks_ran(result, 7)
    assert ssh.count_logins() == 7


def test_ssh_ends_while_the_job_runs(banyan, ssh):
    ssh.start_server()
    job = banyan.start_job(*ssh.get_options("a,b"), "sleep", 600)
    wait_until(lambda: len(job.find_ranks()) == 2, "the ranks start")
    wait_until(lambda: not job.find_root().children(), "ssh exits", timeout_s=5)
    assert len(job.find_ranks()) == 2
    job.process.terminate()


def test_many_nodes_per_host_stay_below_max_startups(banyan, ssh):
    ssh.start_server()
    assert_ranks_ran(banyan.run_job(*ssh.get_options("a"), "--nodes-per-host", 40, *PRINT_RANK), 40)
    assert "MaxStartups" not in ssh.server.read_stderr()


def test_connections_dropped_by_max_startups_are_retried(banyan, ssh):
    ssh.start_server("MaxStartups 2")
    assert_ranks_ran(banyan.run_job(*ssh.get_options("n[1-16]"), *PRINT_RANK), 16)
    assert "MaxStartups" in ssh.server.read_stderr()


def test_banners_do_not_reach_the_output(banyan, ssh, tmp_path):
    (tmp_path / "banner").write_text("Authorized use only\n" * 100)
    ssh.start_server(
        f"Banner {tmp_path}/banner",
        'ForceCommand seq 50000; seq 50000 >&2; eval "$SSH_ORIGINAL_COMMAND"',
    )
    assert_ranks_ran(banyan.run_job(*ssh.get_options("a,b"), *PRINT_RANK), 2)


def test_unknown_host_key_fails_without_a_prompt(banyan, ssh, tmp_path):
    ssh.start_server()
    (tmp_path / "known_hosts").write_text("")
    askpass = tmp_path / "askpass"
    askpass.write_text("#!/bin/sh\necho yes\n")
    askpass.chmod(0o755)
    environment = {"SSH_ASKPASS": str(askpass), "SSH_ASKPASS_REQUIRE": "force"}
    result = banyan.run_job(*ssh.get_options("new"), "true", environment=environment)
    result.assert_failure(125, "host new", "Host key verification failed")


def test_falls_back_to_the_root_when_only_it_has_the_key(banyan, ssh, tmp_path):
    ssh.start_server()
    agent_socket = tmp_path / "socket"
    environment = {"SSH_AUTH_SOCK": str(agent_socket)}
    ssh_agent = banyan.start_command("ssh-agent", "-D", "-a", agent_socket)
    ssh_agent.wait_for_output("SSH_AUTH_SOCK")
    ssh_add = banyan.start_command("ssh-add", tmp_path / "user_key", environment=environment)
    ssh_add.wait_for_exit().assert_success()
    (tmp_path / "user_key").unlink()
    options = [*ssh.get_options("n[1-7]"), "--spawn-concurrency", 1]
    try:
        assert_ranks_ran(banyan.run_job(*options, *PRINT_RANK, environment=environment), 7)
    finally:
        ssh_agent.process.terminate()
    assert "closed by authenticating user" in ssh.server.read_stderr()


def test_daemon_path_is_not_interpreted_by_the_remote_shell(banyan, ssh, tmp_path):
    ssh.start_server()
    directory = tmp_path / 'it\'s "$(false)" `false`; \\ ! * $HOME'
    directory.mkdir()
    executable = shutil.copy(BANYAN, directory)
    job = banyan.start_command(executable, "run", *ssh.get_options("a"), *PRINT_RANK)
    assert_ranks_ran(job.wait_for_exit(), 1)
