"""A private cluster for the reproducers: one network namespace per host, on one bridge.

Needs root, cc, ip, nft, nsenter and unshare. run_case() executes the script again in new pid, mount
and network namespaces, so that the kernel removes every process, link and rule when it exits.
"""

import contextlib
import json
import math
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback

PREFIX = os.path.abspath(os.environ.get("BANYAN_PREFIX", "build"))
SOURCE_DIRECTORY = os.path.abspath(os.path.dirname(__file__) + "/../programs")
IS_CONTROL = os.environ.get("CONTROL") == "1"
LOGIN, SECOND_LOGIN = 200, 201  # host numbers without a daemon; nodes are 0, 1, ...
SLOWDOWN_NOISE = 0.3  # a slowdown of up to 1.3 adds no CPU
get_time = time.monotonic


def run_case(find_bug):
    """Exits with 1 if find_bug() returns true, with 0 if false, and with 2 if it raises."""
    if os.getpid() != 1:
        directory = tempfile.mkdtemp()
        status = subprocess.call(
            [
                "unshare",
                "--net",
                "--pid",
                "--mount",
                "--fork",
                "--mount-proc",
                "--kill-child",
                sys.executable,
                "-B",
                os.path.abspath(sys.argv[0]),
                *sys.argv[1:],
            ],
            cwd=directory,
            env=dict(os.environ, BANYAN_PREFIX=PREFIX),
        )
        shutil.rmtree(directory, ignore_errors=True)
        sys.exit({10: 0, 11: 1}.get(status, 2))
    child = os.fork()
    while child:  # process 1 reaps orphans
        pid, status = os.wait()
        if pid == child:
            os._exit(os.waitstatus_to_exitcode(status) & 255)
    try:
        status = 11 if find_bug() else 10
    except Exception:
        traceback.print_exc()
        status = 2
    sys.stdout.flush()
    os._exit(status)


def run_command(*command, text=None):
    subprocess.run(command, input=text, text=True, check=True)


def get_address(host):
    return f"10.99.0.{host + 1}"


def sleep_until(deadline):
    time.sleep(max(0, deadline - get_time()))


def restrict_cpus(cpu_count):
    """Keeps the capacity of `cpu_count` CPUs: on a slow machine, that takes more of them."""
    cpu_count *= math.ceil(float(os.getenv("TEST_SLOWDOWN", "1")) - SLOWDOWN_NOISE)
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:cpu_count])


def wait_until(condition, timeout, interval=0.02):
    deadline = get_time() + timeout
    while not condition():
        if get_time() > deadline:
            return False
        time.sleep(interval)
    return True


def read_file(path):
    try:
        with open(path) as file:
            return file.read()
    except OSError:
        return ""


class Cluster:
    def __init__(self, node_count, uses_arp=False):
        self.nodes = list(range(node_count))
        self.hosts = [*self.nodes, LOGIN, SECOND_LOGIN]
        self.chain_count = 0
        run_command(
            "cc",
            "-O2",
            "-pthread",
            f"{SOURCE_DIRECTORY}/jobs/fence_loop.c",
            f"-I{PREFIX}/include",
            f"-I{PREFIX}/../include",
            f"-L{PREFIX}/lib",
            f"-Wl,-rpath,{PREFIX}/lib",
            "-lbanyan",
            "-o",
            "fence_loop",
        )
        for path in ("/run", "/dev/shm"):
            run_command("mount", "-t", "tmpfs", "none", path)

        def get_mac(host):
            return f"02:00:00:00:00:{host + 1:02x}"

        run_command(
            "ip",
            "-batch",
            "-",
            text="link add name br0 type bridge\nlink set br0 up\n"
            + "".join(
                f"netns add h{h}\nlink add name v{h} type veth peer name eth0 address "
                f"{get_mac(h)} netns h{h}\n"
                f"link set v{h} addrgenmode none\nlink set v{h} master br0 up\n"
                for h in self.hosts
            ),
        )
        for host in self.hosts:
            neighbours = [] if uses_arp else self.get_others([host])
            run_command(
                "ip",
                "-n",
                f"h{host}",
                "-batch",
                "-",
                text="link set lo up\nlink set eth0 addrgenmode none\n"
                f"addr add {get_address(host)}/24 dev eth0\nlink set eth0 up\n"
                + "".join(
                    f"neigh add {get_address(n)} lladdr {get_mac(n)} dev eth0 nud permanent\n"
                    for n in neighbours
                ),
            )
        run_command("nft", "add table bridge faults")
        with open(os.open("key", os.O_WRONLY | os.O_CREAT, 0o600), "w") as file:
            file.write(os.urandom(24).hex())
        agents = [
            self.start_banyan(node, f"agent{node}", "agent", "--port", 7100, "--key-file", "key")
            for node in self.nodes
        ]

        def is_listening(agent):
            return ":1BBC" in read_file(f"/proc/{agent.pid}/net/tcp") + read_file(
                f"/proc/{agent.pid}/net/tcp6"
            )

        assert wait_until(lambda: all(map(is_listening, agents)), 20), "an agent did not start"
        self.host_options = [
            "--spawn",
            "agent",
            "--agent-port",
            7100,
            "--key-file",
            "key",
            "--hosts",
            ",".join(map(get_address, self.nodes)),
        ]

    def start_banyan(self, host, name, *arguments):
        """Writes stdout to NAME.out and stderr to NAME.err."""
        return subprocess.Popen(
            ["nsenter", f"--net=/run/netns/h{host}", f"{PREFIX}/bin/banyan", *map(str, arguments)],
            stdin=subprocess.DEVNULL,
            stdout=open(f"{name}.out", "w"),
            stderr=open(f"{name}.err", "w"),
        )

    def start_tree(self, *options):
        assert (
            self.start_banyan(
                LOGIN, "start", "start", "--tree", "tree", *self.host_options, *options
            ).wait()
            == 0
        ), read_file("start.err")

    def start_job(self, *options, rank_arguments=(), host=LOGIN):
        """One fence_loop per node, on the resident tree if there is one. Returns once all ranks
        have passed a fence."""
        placement = (
            ["--tree", "tree"]
            if os.path.exists("tree")
            else [*self.host_options, "--log", "tree.log"]
        )
        launcher = self.start_banyan(
            host,
            "job",
            "run",
            *placement,
            "-n",
            len(self.nodes),
            "--ppn",
            1,
            *options,
            "./fence_loop",
            *rank_arguments,
        )
        assert wait_until(lambda: len(self.read_events("ready")) == len(self.nodes), 30), read_file(
            "job.err"
        )
        return launcher

    def stop_job(self, launcher, timeout):
        """Tells the ranks to finish, prints the outcome, and returns the launcher's exit status,
        or None if it is still running after `timeout`."""
        open("stop", "w").close()
        wait_until(lambda: launcher.poll() is not None, timeout)
        self.print_log(30)
        print(
            f"status {launcher.poll()}, {read_file('job.err').strip()!r}; "
            f"dead ranks {self.get_dead_ranks()}"
        )
        return launcher.poll()

    def read_events(self, kind):
        """Returns (time, rank, numbers) for each line of that kind that fence_loop has
        written."""
        lines = [line.split() for line in read_file("events").splitlines()]
        return [(float(f[0]), int(f[1]), list(map(int, f[3:]))) for f in lines if f[2:3] == [kind]]

    def wait_for_death_events(self, survivor_count, timeout):
        """Two threads of a rank write its "dead" and "fence_error" events, in either order."""
        wait_until(
            lambda: all(
                len({rank for _, rank, _ in self.read_events(kind)}) >= survivor_count
                for kind in ("dead", "fence_error")
            ),
            timeout,
        )

    def get_dead_ranks(self):
        return sorted({rank for _, _, ranks in self.read_events("dead") for rank in ranks})

    def print_log(self, line_count=12):
        for event in map(json.loads, read_file("tree.log").splitlines()[-line_count:]):
            print(" ", event["time"][11:23], event["type"], f"[{event['nodes']}]", event["message"])

    def get_others(self, hosts):
        return [host for host in self.hosts if host not in hosts]

    def drop_packets(self, sources, destinations, is_symmetric=True, condition=""):
        """Returns the chain for restore_packets()."""
        self.chain_count += 1
        chain = f"bridge faults c{self.chain_count}"

        def format_set(hosts):
            return "{" + ",".join(map(get_address, hosts)) + "}"

        run_command(
            "nft",
            "-f",
            "-",
            text=f"add chain {chain} {{ type filter hook forward priority 0; }}\n"
            + "".join(
                f"add rule {chain} ip saddr {format_set(a)} ip daddr {format_set(b)} {condition} "
                f"drop\n"
                for a, b in [(sources, destinations), (destinations, sources)][: 1 + is_symmetric]
            ),
        )
        return chain

    def isolate_hosts(self, hosts):
        return self.drop_packets(hosts, self.hosts)

    def restore_packets(self, chain):
        run_command("nft", f"flush chain {chain}")

    def reject_packets(self, source, destination):
        """A firewall rule on `destination` answers the TCP packets of `source` with a reset."""
        run_command(
            "nsenter",
            f"--net=/run/netns/h{destination}",
            "nft",
            "-f",
            "-",
            text="add table ip faults\n"
            "add chain ip faults input { type filter hook input priority 0; }\n"
            f"add rule ip faults input ip saddr {get_address(source)} tcp flags & rst == 0 "
            f"reject with tcp reset\n",
        )

    def find_processes(self, role, hosts=None):
        """Returns {pid: host} for role "daemon", "watchdog", "root" or "rank"."""
        namespaces = {
            os.stat(f"/run/netns/h{host}").st_ino: host
            for host in (self.hosts if hosts is None else hosts)
        }
        processes = {}
        for pid in filter(str.isdigit, os.listdir("/proc")):
            try:
                host = namespaces[os.stat(f"/proc/{pid}/ns/net").st_ino]
                parent = int(read_file(f"/proc/{pid}/stat").rsplit(")", 1)[1].split()[1])
            except (OSError, KeyError, IndexError):
                continue
            name, arguments = (
                read_file(f"/proc/{pid}/comm").strip(),
                read_file(f"/proc/{pid}/cmdline").split("\0"),
            )
            is_cold_root = (
                arguments[1:2] == ["run"] and "--tree" not in arguments and parent != os.getpid()
            )
            if role == (
                {
                    "banyan-watchdog": "watchdog",
                    "fence_loop": "rank",
                    "banyan-standby": "standby",
                }.get(name)
                or (
                    "root"
                    if arguments[1:2] == ["start"] or is_cold_root
                    else "".join(arguments[1:2])
                )
            ):
                processes[int(pid)] = host
        return processes


def send_signal(pids, signal_number=signal.SIGKILL):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal_number)
