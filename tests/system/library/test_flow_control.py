"""Messages under overload: bounded daemons, no deadlock, and no effect on unrelated ranks."""

import json
import signal
import time

import pytest
from harness import BUILD_DIRECTORY, IS_SANITIZER_BUILD, scale_timeout

PROGRAM = BUILD_DIRECTORY / "tests" / "programs" / "flow_control"
KIB = 1 << 10
MIB = 1 << 20


@pytest.fixture
def report_path(tmp_path):
    return tmp_path / "report.json"


@pytest.fixture
def start_scenario(banyan, report_path):
    def start_job(scenario, *, node_count, ranks_per_node, message_count, message_size):
        return banyan.start_job(
            *("--local-nodes", node_count, "--ppn", ranks_per_node, "--radix", 2),
            *("--report", report_path, PROGRAM, scenario, message_count, message_size),
        )

    return start_job


def assert_bounded_success(job, report_path):
    job.wait_for_exit(scale_timeout(120)).assert_success()
    report = json.loads(report_path.read_text())
    assert report["totals"]["resent_messages"] == 0
    if IS_SANITIZER_BUILD:
        return  # shadow memory and the quarantine dominate the resident size
    # The limit is on growth, so applying it to the whole process is stricter.
    assert 0 < report["daemon_maximum"]["peak_memory_bytes"] < 64 * MIB
    assert 0 < report["root"]["peak_memory_bytes"] < 64 * MIB


def wake_ranks(ranks):
    for rank in ranks:
        rank.send_signal(signal.SIGUSR1)


@pytest.mark.parametrize("scenario", ["ordered_incast", "any_source_incast"])
@pytest.mark.parametrize(
    ("ranks_per_node", "message_count", "message_size"), [(32, 128, 4 * KIB), (2, 1, 16 * MIB)]
)
def test_incast_beyond_the_backlog_limit(
    start_scenario, report_path, scenario, ranks_per_node, message_count, message_size
):
    job = start_scenario(
        scenario,
        node_count=8,
        ranks_per_node=ranks_per_node,
        message_count=message_count,
        message_size=message_size,
    )
    assert_bounded_success(job, report_path)


@pytest.mark.parametrize(
    ("node_count", "ranks_per_node"),
    [(1, 1), (1, 64), pytest.param(2, 32, marks=pytest.mark.cpu_count(4))],
)
def test_all_ranks_send_16_mib_before_receiving(
    start_scenario, report_path, node_count, ranks_per_node
):
    job = start_scenario(
        "exchange",
        node_count=node_count,
        ranks_per_node=ranks_per_node,
        message_count=1,
        message_size=16 * MIB,
    )
    assert_bounded_success(job, report_path)


@pytest.mark.parametrize("sleep_s", [0, pytest.param(60, marks=pytest.mark.release_only)])
def test_sleeping_receiver_blocks_only_its_senders(start_scenario, report_path, sleep_s):
    job = start_scenario(
        "sleeping_receiver",
        node_count=4,
        ranks_per_node=8,
        message_count=256,
        message_size=64 * KIB,
    )
    job.wait_for_output("sleeping")
    job.wait_for_output("exchanged", count=16)
    time.sleep(sleep_s)
    assert "sent" not in job.read_stdout()
    wake_ranks([job.find_rank(0)])
    assert_bounded_success(job, report_path)


@pytest.mark.parametrize(("message_count", "message_size"), [(1, 128 * KIB), (512, 64)])
def test_documented_amount_never_blocks(start_scenario, report_path, message_count, message_size):
    job = start_scenario(
        "sleeping_receiver",
        node_count=2,
        ranks_per_node=64,
        message_count=message_count,
        message_size=message_size,
    )
    job.wait_for_output("sleeping")
    job.wait_for_output("sent", count=63)
    wake_ranks([job.find_rank(0)])
    assert_bounded_success(job, report_path)


def measure_saturated_peak_bytes(job, ranks, rank_count, report_path):
    """Lets the sleeping ranks of `saturation` send, then receive. Returns the daemons' peak."""
    wake_ranks(ranks)
    job.wait_for_output("sleeping", count=2 * rank_count)
    wake_ranks(ranks)
    job.wait_for_exit(scale_timeout(120)).assert_success()
    return json.loads(report_path.read_text())["daemon_maximum"]["peak_memory_bytes"]


@pytest.mark.parametrize(
    ("scenario", "node_count", "ranks_per_node", "message_size"),
    [
        ("saturation", 8, 4, 8 * MIB),
        # A sanitizer's build has no limit on the growth, so it runs only the first case.
        pytest.param("saturation", 8, 64, 512 * KIB, marks=pytest.mark.release_only),
        pytest.param("mixed_saturation", 8, 4, 8 * MIB, marks=pytest.mark.release_only),
        pytest.param(
            "local_saturation",
            1,
            1024,
            256 * KIB,
            marks=[pytest.mark.release_only, pytest.mark.cpu_count(4)],
        ),
    ],
)
def test_daemon_growth_with_all_windows_full(
    start_scenario, report_path, record_property, scenario, node_count, ranks_per_node, message_size
):
    job = start_scenario(
        scenario,
        node_count=node_count,
        ranks_per_node=ranks_per_node,
        message_count=1,
        message_size=message_size,
    )
    rank_count = node_count * ranks_per_node
    job.wait_for_output("sleeping", count=rank_count)
    idle_bytes = job.find_daemon(0).memory_info().rss
    ranks = job.find_ranks().values()
    peak_bytes = measure_saturated_peak_bytes(job, ranks, rank_count, report_path)
    record_property("growth_bytes", peak_bytes - idle_bytes)
    if not IS_SANITIZER_BUILD:
        assert 8 * MIB < peak_bytes - idle_bytes < 64 * MIB


@pytest.mark.release_only
def test_daemon_growth_with_all_windows_of_many_jobs_full(banyan, report_path, record_property):
    member_count, ranks_per_member = 200, 4
    rank_count = member_count * ranks_per_member
    job = banyan.start_job(
        *("--members", member_count, "-n", rank_count, "--oversubscribe"),
        *("--report", report_path, PROGRAM, "saturation", 1, MIB),
    )
    job.wait_for_output("sleeping", count=rank_count)
    daemon = job.find_daemon(0)
    idle_bytes = daemon.memory_info().rss
    ranks = daemon.children()
    peak_bytes = measure_saturated_peak_bytes(job, ranks, rank_count, report_path)
    record_property("growth_bytes", peak_bytes - idle_bytes)
    assert 8 * MIB < peak_bytes - idle_bytes < 256 * MIB


@pytest.mark.release_only
@pytest.mark.cpu_count(8)
def test_daemon_growth_over_phases_of_different_message_sizes(banyan, report_path, record_property):
    node_count, ranks_per_node = 24, 4
    bytes_per_peer = 256 * MIB // (node_count * ranks_per_node)
    job = banyan.start_job(
        *("--local-nodes", node_count, "--ppn", ranks_per_node, "--report", report_path),
        *(PROGRAM, "phased_flood", 1, bytes_per_peer),
    )
    job.wait_for_output("sleeping", count=node_count * ranks_per_node)
    idle_bytes = job.find_daemon(node_count - 1).memory_info().rss
    wake_ranks(job.find_ranks().values())
    job.wait_for_exit(scale_timeout(120)).assert_success()
    peak_bytes = json.loads(report_path.read_text())["daemon_maximum"]["peak_memory_bytes"]
    record_property("growth_bytes", peak_bytes - idle_bytes)
    # No single load fills every budget, so the promised 64 MiB must hold with 8 MiB to spare.
    assert 16 * MIB < peak_bytes - idle_bytes < 56 * MIB


def test_flood_over_the_most_direct_links_is_bounded(banyan, report_path):
    job = banyan.start_job(
        *("--local-nodes", 16 if IS_SANITIZER_BUILD else 64, "--ppn", 3, "--report", report_path),
        *(BUILD_DIRECTORY / "bin" / "banyan-traffic", "--cases", "random_16k"),
        *("--window", 1000, "--duration-ms", 500),
    )
    assert_bounded_success(job, report_path)


def start_stream_through_stopped_relay(start_scenario):
    """Rank 17 sends to rank 0 through node 15. Returns the job, node 15's daemon and its rank."""
    job = start_scenario(
        "interrupted_stream",
        node_count=18,
        ranks_per_node=1,
        message_count=10000,
        message_size=10000,
    )
    job.wait_for_output("sleeping", count=17)
    ranks = job.find_ranks()
    relay = job.find_daemon(15)
    relay.suspend()
    wake_ranks(ranks[rank] for rank in (*range(15), 16))
    return job, relay, ranks[15]


def test_paused_relay_causes_no_resend(start_scenario, report_path):
    job, relay, relay_rank = start_stream_through_stopped_relay(start_scenario)
    time.sleep(3)
    assert "received" not in job.read_stdout()
    relay.resume()
    wake_ranks([relay_rank])
    assert_bounded_success(job, report_path)


def test_relay_crash_fails_no_send_between_survivors(start_scenario):
    job, relay, _ = start_stream_through_stopped_relay(start_scenario)
    time.sleep(0.2)  # packets accumulate in the relay's sockets
    relay.kill()
    result = job.wait_for_exit().assert_failure(125)
    assert "received" in result.stdout
    assert result.stdout.count("finalized") == 17
