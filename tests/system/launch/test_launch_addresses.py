"""Addresses, port ranges and host names."""

import contextlib
import json
import socket

import psutil
import pytest
from harness import BANYAN_BENCH, ResidentTree, wait_until

WAIT_FOR_FILE = ["sh", "-c", 'echo started; until [ -e "$0" ]; do sleep 0.05; done']


def route_logins(mock_ssh, host, namespace):
    """For a launcher that already runs in the network's user namespace."""
    mock_ssh.set_login_script(host, f'exec nsenter --target={namespace.pid} --net sh -c "$*"')


def test_unreachable_first_address_is_skipped(banyan, mock_ssh, network):
    hosts = [network.add_host() for _ in range(3)]
    for index, namespace in enumerate([network.launch_host, *hosts]):
        # Packets to the other hosts' first addresses go to a MAC address that nobody has.
        device = "eth0" if index else "bridge0"
        namespace.run_script(
            f"ip address flush dev {device};"
            f"ip address add 198.51.100.{index + 1}/32 dev {device};"
            f"ip address add {namespace.address}/24 dev {device};"
            f"ip neighbour add 192.0.2.254 lladdr 02:00:00:00:00:fe dev {device};"
            "ip route add 198.51.100.0/24 via 192.0.2.254"
        )
        route_logins(mock_ssh, f"n{index}", namespace)
    options = ["--ssh-command", mock_ssh.path, "--hosts", "n[1-3]", "--spawn-concurrency", 1]
    result = banyan.run_job(*options, "--ppn", 1, "echo", "ran", prefix=network.launch_host.prefix)
    assert result.assert_success().stdout == "ran\n" * 3


def add_second_network(network, includes_launch_host):
    """Gives host N the address 198.51.100.N on ib0, which it lists after eth0."""
    network.launch_host.run_script("ip link add fabric type bridge; ip link set fabric up")
    if includes_launch_host:
        network.launch_host.run_script("ip address add 198.51.100.254/24 dev fabric")
    for number, host in enumerate(network.hosts, start=1):
        network.launch_host.run_script(
            f"ip link add fabric{number} type veth peer name ib0 netns {host.pid};"
            f"ip link set fabric{number} master fabric up"
        )
        host.run_script(f"ip address add 198.51.100.{number}/24 dev ib0; ip link set ib0 up")


@pytest.mark.parametrize(
    ("naming", "includes_launch_host"),
    [("literal", True), ("hosts_file", True), ("hosts_file", False), ("ssh_alias", True)],
)
def test_links_use_the_network_of_the_host_names(
    banyan, mock_ssh, network, tmp_path, naming, includes_launch_host
):
    hosts = [network.add_host() for _ in range(4)]
    add_second_network(network, includes_launch_host)
    addresses = [f"198.51.100.{number}" for number in range(1, 5)]
    names = addresses if naming == "literal" else [f"n{number}-ib" for number in range(1, 5)]
    entries = [f"{address} {name}\n" for address, name in zip(addresses, names, strict=True)]
    (tmp_path / "hosts").write_text("".join(entries) if naming == "hosts_file" else "")
    for name, address, host in zip(names, addresses, hosts, strict=True):
        server_address = address if naming == "ssh_alias" else host.address
        mock_ssh.set_login_script(
            name,
            f"export SSH_CONNECTION='192.0.2.1 50000 {server_address} 22';"
            f'exec nsenter --target={host.pid} --net sh -c "$*"',
        )
    use_hosts_file = ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /etc/hosts && exec "$@"']
    script = '"$0" wireup --pattern all >&2 && ss --tcp --numeric --no-header state established'
    result = banyan.run_job(
        *("--ssh-command", mock_ssh.path, "--hosts", ",".join(names), "--radix", 2, "--ppn", 1),
        *("sh", "-c", script, BANYAN_BENCH),
        prefix=[*network.launch_host.prefix, *use_hosts_file, tmp_path / "hosts"],
    )
    peers = {
        line.split()[-1].rpartition(":")[0] for line in result.assert_success().stdout.splitlines()
    }
    assert len(peers & set(addresses)) >= 2
    assert peers - set(addresses) == {"198.51.100.254" if includes_launch_host else "192.0.2.1"}


def test_name_of_the_launch_host_need_not_resolve(banyan, mock_ssh, network):
    route_logins(mock_ssh, "a", network.add_host())
    rename_host = ["unshare", "--uts", "sh", "-c", 'hostname unknown.invalid && exec "$@"', "sh"]
    options = ["--ssh-command", mock_ssh.path, "--hosts", "a", "-n", 1]
    result = banyan.run_job(
        *options, "hostname", prefix=[*network.launch_host.prefix, *rename_host]
    )
    assert result.assert_success().stdout == "unknown.invalid\n"


def test_twenty_jobs_share_a_port_range_until_it_is_full(banyan, network, tmp_path):
    def start_job(node_count):
        options = ["--local-nodes", node_count, "--ppn", 1, "--port-range", "20000-20061"]
        return banyan.start_job(
            *options, *WAIT_FOR_FILE, tmp_path / "finish", prefix=network.launch_host.prefix
        )

    jobs = [start_job(2) for _ in range(20)]  # 3 ports each
    for job in jobs:
        job.wait_for_output("started", 2)
    start_job(2).wait_for_exit().assert_failure(125, "port", "20000-20061")
    (tmp_path / "finish").touch()
    for job in jobs:
        job.wait_for_exit().assert_success()
    start_job(61).wait_for_exit().assert_success()


def test_junk_connections_do_not_disturb_a_launch(banyan, mock_ssh, tmp_path):
    mock_ssh.set_login_script("b", f"until [ -e {tmp_path}/resume ]; do sleep 0.05; done")
    job = banyan.start_job(*mock_ssh.get_options("a,b"), "--ppn", 1, "echo", "ran")
    root = job.find_root()
    listeners = wait_until(
        lambda: [entry for entry in root.connections() if entry.status == psutil.CONN_LISTEN],
        "the root listens",
    )
    address = ("127.0.0.1", listeners[0].laddr.port)
    socket.create_connection(address).close()
    with contextlib.ExitStack() as connections:
        for data in (b"", b"\0", b"GET / HTTP/1.0\r\n\r\n" * 10):
            connections.enter_context(socket.create_connection(address)).sendall(data)
        (tmp_path / "resume").touch()
        assert job.wait_for_exit().assert_success().stdout == "ran\n" * 2


def test_host_names_reach_ssh_unchanged(banyan, mock_ssh):
    hosts = ["w.1.x", "w.2.x", "user@w.3.x", ".".join(["a" * 63] * 4)[:253]]
    result = banyan.run_job(*mock_ssh.get_options(",".join(hosts)), "--ppn", 1, "echo", "ran")
    assert result.assert_success().stdout == "ran\n" * 4
    assert sorted(mock_ssh.get_contacted_hosts()) == sorted(hosts)


def test_host_name_is_never_an_ssh_option(banyan, mock_ssh):
    result = banyan.run_job(*mock_ssh.get_options("a,-oProxyCommand=x"), "true")
    result.assert_failure(2, "-oProxyCommand=x")
    assert mock_ssh.get_contacted_hosts() == []


@pytest.mark.parametrize(
    ("interface", "expected_addresses"),
    [
        ("198.51.100.0/24", ["198.51.100.2", "198.51.100.3", "198.51.100.4", "198.51.100.1"]),
        ("eth0", ["198.51.100.2", "198.51.100.4"]),
        ("eth0:alias", ["198.51.100.3"]),
        ("eth1", ["fd00::2"]),
    ],
)
def test_root_advertises_the_addresses_of_active_interfaces(
    banyan, network, tmp_path, interface, expected_addresses
):
    network.launch_host.run_script("""
        ip link add no_carrier type veth peer name disabled; ip link set no_carrier up
        ip address add 198.51.100.1/32 dev no_carrier; ip address add 198.51.100.9/32 dev disabled
        ip link add eth0 type veth peer name eth1; ip link set eth0 up; ip link set eth1 up
        ip address add 198.51.100.2/32 dev eth0
        ip address add 198.51.100.3/32 dev eth0 label eth0:alias
        ip address add 198.51.100.4 peer 198.51.100.8 dev eth0
        ip address add fd00::2/64 dev eth1 nodad; ip address add fe80::2/64 dev eth1 nodad
        for name in eth0 eth1; do
            until ip link show $name | grep -q 'state UP'; do sleep 0.01; done
        done""")
    options = ("--local-nodes", 2, "--interface", interface)
    with ResidentTree(banyan, tmp_path, *options, prefix=network.launch_host.prefix) as tree:
        assert json.loads(tree.path.read_text())["root"]["addresses"] == expected_addresses


@pytest.mark.release_only
def test_failover_sends_no_request_that_needs_the_rtnl_mutex(banyan, tmp_path):
    """Holding that mutex would stall the whole machine, so the test checks the requests."""
    trace_path = tmp_path / "trace"
    tracer = ("strace", "-DDD", "--follow-forks", "--seccomp-bpf", "--trace=sendto")
    prefix = (*tracer, "--output-append-mode", "--output", trace_path)
    with ResidentTree(banyan, tmp_path, "--local-nodes", 3, prefix=prefix) as tree:
        old_root = tree.find_root()
        old_root.kill()
        new_root = tree.find_root()
    requests = [line for line in trace_path.read_text().splitlines() if "nlmsg_type=RTM_" in line]
    assert {old_root.pid, new_root.pid} < {int(line.split()[0]) for line in requests}
    for request in requests:
        assert "nlmsg_type=RTM_GETADDR" in request and "ifa_family=AF_INET" in request
