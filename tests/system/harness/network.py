"""Private network namespaces. They need no privilege and have no route to the machine's network."""

import subprocess
from collections.abc import Sequence


class Namespace:
    """A network namespace with loopback up. A command that follows `prefix` runs inside it."""

    def __init__(self, unshare_command: Sequence[str], address: str) -> None:
        # The holder keeps the namespace alive until its stdin is closed.
        self._holder = subprocess.Popen(
            [*unshare_command, "sh", "-c", "ip link set lo up && echo ready && exec cat"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        assert self._holder.stdout is not None
        assert self._holder.stdout.readline() == b"ready\n", "cannot create a network namespace"
        self.pid = self._holder.pid
        self.address = address
        self.prefix = [
            "nsenter",
            f"--target={self.pid}",
            "--user",
            "--net",
            "--preserve-credentials",
        ]

    def run_script(self, script: str) -> str:
        """Runs shell commands, such as ip or tc, in the namespace and returns their stdout."""
        return subprocess.check_output([*self.prefix, "sh", "-ec", script], text=True)

    def close(self) -> None:
        self._holder.communicate()


class Network:
    """The launch host's namespace, with a bridge to which further hosts are attached."""

    def __init__(self) -> None:
        self.launch_host = Namespace(["unshare", "--map-root-user", "--net"], "192.0.2.1")
        self.hosts: list[Namespace] = []

    def add_host(self) -> Namespace:
        """Creates a namespace whose eth0 is on the bridge."""
        if not self.hosts:
            self._add_bridge()
        index = len(self.hosts)
        host = Namespace([*self.launch_host.prefix, "unshare", "--net"], f"192.0.2.{index + 2}")
        self.hosts.append(host)
        self.launch_host.run_script(
            f"ip link add port{index} type veth peer name eth0 netns {host.pid};"
            f"ip link set port{index} master bridge0 up"
        )
        host.run_script(f"ip address add {host.address}/24 dev eth0; ip link set eth0 up")
        return host

    def set_connected(self, host: Namespace, is_connected: bool) -> None:
        """A disconnected host keeps its carrier; its packets are dropped silently, both ways."""
        setting = "master bridge0" if is_connected else "nomaster"
        self.launch_host.run_script(f"ip link set port{self.hosts.index(host)} {setting}")

    def close(self) -> None:
        for namespace in (*self.hosts, self.launch_host):
            namespace.close()

    def _add_bridge(self) -> None:
        # Without a fixed MAC address, a bridge changes its own when a port is detached.
        self.launch_host.run_script(
            "ip link add bridge0 address 02:00:00:00:00:01 type bridge;"
            f"ip address add {self.launch_host.address}/24 dev bridge0; ip link set bridge0 up"
        )
