"""`banyan agent` and `--spawn agent`, inside private network namespaces."""

import shutil

import psutil
import pytest
from harness import BANYAN, wait_until

PORT = 7100
KEY = b"0123456789abcdef0123456789abcdef"


def write_key_file(path, contents=KEY, mode=0o600):
    path.write_bytes(contents)
    path.chmod(mode)
    return path


@pytest.fixture
def start_agent(banyan, network, tmp_path):
    key_file = write_key_file(tmp_path / "agent.key")
    agents = []

    def start_in_namespace(namespace, *options, executable=BANYAN):
        command = [executable, "agent", "--port", PORT, "--key-file", key_file, *options]
        agents.append(banyan.start_command(*command, prefix=namespace.prefix))
        wait_until(lambda: f":{PORT}" in namespace.run_script("ss -ltn"), "the agent listens")
        return agents[-1]

    yield start_in_namespace
    for agent in agents:
        agent.process.terminate()
        agent.wait_for_exit().assert_success()


@pytest.fixture
def start_job(banyan, network, tmp_path):
    def start_through_agents(hosts, *arguments, key=KEY):
        key_file = write_key_file(tmp_path / "client.key", key)
        options = ["--spawn", "agent", "--agent-port", PORT, "--key-file", key_file, "--ppn", 1]
        return banyan.start_job(
            *options, "--hosts", hosts, *arguments, prefix=network.launch_host.prefix
        )

    return start_through_agents


def test_each_agent_hosts_many_nodes_and_reaps_them(network, start_agent, start_job):
    hosts = [network.add_host() for _ in range(3)]
    agents = [start_agent(host) for host in hosts]
    program = ["sh", "-c", "echo $BANYAN_RANK $(readlink /proc/self/ns/net)"]
    job = start_job(",".join(host.address for host in hosts), "--nodes-per-host", 8, *program)
    namespaces = [host.run_script("readlink /proc/self/ns/net").strip() for host in hosts]
    expected_lines = sorted(f"{rank} {namespaces[rank // 8]}" for rank in range(24))
    assert job.wait_for_exit().assert_success().get_sorted_lines() == expected_lines
    processes = [psutil.Process(agent.process.pid) for agent in agents]
    wait_until(lambda: not any(process.children() for process in processes), "agents reap")


@pytest.mark.parametrize("receiver_name", ["agent", "parent"])
def test_launch_does_not_wait_for_a_lost_connect(network, start_agent, start_job, receiver_name):
    host = network.add_host()
    start_agent(host)
    receiver = host if receiver_name == "agent" else network.launch_host
    # Drops every packet of the first connection, so the kernel's retransmissions fail too.
    receiver.run_script(
        "nft 'add table ip filter;"
        "add set ip filter ports { type inet_service; flags dynamic; };"
        "add chain ip filter input { type filter hook input priority 0; };"
        "add rule ip filter input tcp flags == syn numgen inc mod 1000000 == 0"
        " add @ports { tcp sport };"
        "add rule ip filter input tcp sport @ports tcp flags == syn drop'"
    )
    start_job(host.address, "true").wait_for_exit().assert_success()
    assert "elements" in receiver.run_script("nft list set ip filter ports")


def test_agent_survives_a_move_of_its_executable(network, start_agent, start_job, tmp_path):
    executable = tmp_path / "first/bin/banyan"
    executable.parent.mkdir(parents=True)
    shutil.copy(BANYAN, executable)
    start_agent(network.launch_host, executable=executable)
    (tmp_path / "first").rename(tmp_path / "second")
    assert start_job("127.0.0.1", "echo", "ran").wait_for_exit().assert_success().stdout == "ran\n"


def test_wrong_key_is_refused_and_the_agent_keeps_serving(network, start_agent, start_job):
    agent = start_agent(network.launch_host)
    result = start_job("127.0.0.1", "echo", "ran", key=KEY[::-1]).wait_for_exit()
    assert result.assert_failure(125, "host 127.0.0.1", "key").stdout == ""
    assert len(agent.find_processes()) == 1
    start_job("127.0.0.1", "true").wait_for_exit().assert_success()


@pytest.mark.parametrize("line_ending", [b"\n", b"\r\n", b"\n\n"])
def test_line_ending_is_not_part_of_the_key(network, start_agent, start_job, line_ending):
    start_agent(network.launch_host)
    start_job("localhost", "true", key=KEY + line_ending).wait_for_exit().assert_success()


@pytest.mark.parametrize(
    ("contents", "mode", "cause"),
    [
        pytest.param(KEY, 0o640, "permissions 0640", id="group"),
        pytest.param(KEY, 0o604, "permissions 0604", id="others"),
        pytest.param(b"short" + b"\n" * 20, 0o600, "too short", id="short"),
        pytest.param(b"", 0o600, "too short", id="empty"),
        pytest.param(KEY * 4096, 0o600, "too long", id="long"),
    ],
)
def test_unsafe_key_file_is_refused(banyan, network, tmp_path, contents, mode, cause):
    key_file = write_key_file(tmp_path / "key", contents, mode)
    command = [BANYAN, "agent", "--port", PORT, "--key-file", key_file]
    result = banyan.start_command(*command, prefix=network.launch_host.prefix).wait_for_exit()
    assert result.exit_status != 0
    assert f"{key_file}: {cause}" in result.stderr


def test_missing_agent_names_the_host(network, start_agent, start_job):
    hosts = [network.add_host() for _ in range(2)]
    start_agent(hosts[0])
    job = start_job(",".join(host.address for host in hosts), "--nodes-per-host", 4, "true")
    job.wait_for_exit().assert_failure(125, f"host {hosts[1].address}", f"port {PORT}", "refused")


def test_unknown_host_name_is_reported(start_job):
    start_job("unknown.invalid", "true").wait_for_exit().assert_failure(
        125, "host unknown.invalid", "resolve"
    )


def test_status_and_stderr_of_the_starter_are_reported(network, start_agent, start_job):
    host = network.add_host()
    start_agent(host)
    result = start_job(host.address, "--interface", "bridge0", "true").wait_for_exit()
    result.assert_failure(125, f"host {host.address}", "status 125", "bridge0")


def test_interface_option_restricts_the_agent(network, start_agent, start_job):
    host = network.add_host()
    start_agent(host, "--interface", "lo")
    start_job(host.address, "true").wait_for_exit().assert_failure(125, "refused")


def test_job_outlives_the_agent_and_the_port_is_reusable(network, start_agent, start_job, tmp_path):
    agent = start_agent(network.launch_host)
    script = 'echo started; until [ -e "$0" ]; do sleep 0.02; done'
    job = start_job("127.0.0.1", "--nodes-per-host", 2, "sh", "-c", script, tmp_path / "finish")
    job.wait_for_output("started", 2)
    agent.process.terminate()
    agent.wait_for_exit().assert_success()
    start_agent(network.launch_host)
    (tmp_path / "finish").touch()
    job.wait_for_exit().assert_success()
