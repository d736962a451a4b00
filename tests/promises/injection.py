"""Injects faults into a Scenario's own processes and namespaces, and logs them."""

import contextlib
import re
import shlex
import subprocess
import time
from collections.abc import Iterator, Sequence

import psutil
from fault_log import Fault, Kind
from harness import Namespace, wait_for_idle_threads, wait_until
from scenario import ROOT, Scenario, has_exited

PAUSE_S = 3


@contextlib.contextmanager
def log_fault(
    scenario: Scenario, kind: Kind, nodes: Sequence[int] = (), ranks: Sequence[int] = ()
) -> Iterator[Fault]:
    """The fault takes effect at some time within the `with` block."""
    scenario.wait_for_first_fault()
    fault = Fault(kind, time.time(), ranks=list(ranks), includes_root=ROOT in nodes)
    fault.nodes = [node for node in nodes if node != ROOT]
    yield fault
    fault.uncertainty_s = (time.time() - fault.start_time) / 2
    fault.start_time += fault.uncertainty_s
    scenario.faults.append(fault)


def sleep_until(end_time: float) -> None:
    time.sleep(max(0, end_time - time.time()))


def kill_process(process: psutil.Process) -> None:
    process.kill()
    wait_until(lambda: has_exited(process), f"process {process.pid} exits")


def stop_processes(processes: Sequence[psutil.Process]) -> None:
    for process in processes:
        process.suspend()
    wait_until(
        lambda: all(process.status() == psutil.STATUS_STOPPED for process in processes),
        "the processes stop",
    )


def resume_processes(processes: Sequence[psutil.Process], fault: Fault) -> None:
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.resume()
    fault.end_time = time.time()


def crash_daemon(scenario: Scenario, node: int) -> None:
    with log_fault(scenario, Kind.CRASH, [node]):
        kill_process(scenario.daemons[node])


def freeze_daemons(scenario: Scenario, nodes: Sequence[int]) -> Fault:
    with log_fault(scenario, Kind.FREEZE, nodes) as fault:
        stop_processes([scenario.daemons[node] for node in nodes])
    return fault


def pause_daemons(scenario: Scenario, nodes: Sequence[int], duration_s: float = PAUSE_S) -> None:
    fault = freeze_daemons(scenario, nodes)
    sleep_until(fault.start_time + duration_s)
    resume_processes([scenario.daemons[node] for node in nodes], fault)


def sleep_between_pauses(scenario: Scenario, nodes: Sequence[int], duration_s: float) -> None:
    """The fault model requires an answer between two pauses, so the daemons must have run."""
    end_time = time.time() + duration_s
    for node in nodes:
        wait_for_idle_threads(scenario.daemons[node])
    sleep_until(end_time)


def count_dropped_packets(host: Namespace) -> int:
    return sum(map(int, re.findall(r"packets (\d+)", host.run_script("nft list ruleset"))))


def format_ruleset(matches: Sequence[str] = (), definitions: str = "") -> str:
    lines = ["table bridge faults {", definitions]
    for hook in ("prerouting", "output"):
        lines += [f"chain {hook} {{", f"type filter hook {hook} priority 0;"]
        lines += [*(f"{match} counter drop" for match in matches), "}"]
    return "\n".join([*lines, "}\n"])


def drop_packets(
    scenario: Scenario,
    kind: Kind,
    nodes: Sequence[int],
    matches: Sequence[str],
    definitions: str = "",
) -> Fault:
    """Drops packets in the bridge, so that no sender gets an error from its own kernel."""
    host = scenario.network.launch_host
    # Registering the hooks and starting nft can take longer than a transfer, so they come first.
    if not scenario.faults:
        host.run_script("nft " + shlex.quote(format_ruleset()))
    with (
        subprocess.Popen([*host.prefix, "nft", "--file=-"], stdin=subprocess.PIPE) as nft,
        log_fault(scenario, kind, nodes) as fault,
    ):
        nft.communicate(format_ruleset(matches, definitions).encode())
    assert nft.returncode == 0
    return fault


def black_out_network(scenario: Scenario) -> Fault:
    """Drops every packet for PAUSE_S. The kernel ends the outage, so its duration is exact."""
    elements = f"elements = {{ ip timeout {PAUSE_S}s, arp timeout {PAUSE_S}s }}"
    definitions = f"set protocols {{ typeof ether type; flags timeout; {elements}; }}"
    nodes = range(ROOT, scenario.node_count)
    fault = drop_packets(scenario, Kind.PARTITION, nodes, ["ether type @protocols"], definitions)
    fault.end_time = fault.start_time + PAUSE_S
    return fault


def run_outage(scenario: Scenario, outage: str) -> None:
    """`outage` is "pause", of the root, or "blackout". Returns when it has ended."""
    if outage == "pause":
        pause_daemons(scenario, [ROOT])
    else:
        sleep_until(black_out_network(scenario).start_time + PAUSE_S)


def format_addresses(scenario: Scenario, nodes: Sequence[int]) -> str:
    return "{" + ",".join({scenario.get_host(node).address for node in nodes}) + "}"


def format_partition_matches(scenario: Scenario, nodes: Sequence[int]) -> dict[str, str]:
    addresses = format_addresses(scenario, nodes)
    return {
        "inbound": f"ip saddr != {addresses} ip daddr {addresses}",
        "outbound": f"ip saddr {addresses} ip daddr != {addresses}",
    }


def partition_nodes(
    scenario: Scenario, nodes: Sequence[int], directions: Sequence[str] = ("inbound", "outbound")
) -> Fault:
    matches = format_partition_matches(scenario, nodes)
    return drop_packets(
        scenario, Kind.PARTITION, nodes, [matches[direction] for direction in directions]
    )


def shrink_partition(scenario: Scenario, nodes: Sequence[int]) -> None:
    """Reconnects every host except those of `nodes`, in one nft transaction."""
    ruleset = format_ruleset(list(format_partition_matches(scenario, nodes).values()))
    scenario.network.launch_host.run_script("nft " + shlex.quote("flush ruleset\n" + ruleset))


def restore_network(scenario: Scenario, fault: Fault) -> None:
    start_time = time.time()
    scenario.network.launch_host.run_script("nft flush ruleset")
    fault.end_time = (start_time + time.time()) / 2
    fault.uncertainty_s = max(fault.uncertainty_s, fault.end_time - start_time)
