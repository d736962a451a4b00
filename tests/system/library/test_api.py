"""The C API, exercised by the scenarios in programs/api_scenarios."""

import json
import signal
import subprocess
from pathlib import Path

import pytest
from harness import BUILD_DIRECTORY

SCENARIOS = BUILD_DIRECTORY / "tests" / "programs" / "api_scenarios"
RING = BUILD_DIRECTORY / "examples" / "ring"
OTHER_RELEASE = BUILD_DIRECTORY / "tests" / "programs" / "other_release"
LIBRARY = BUILD_DIRECTORY / "lib" / "libbanyan.so"
PLACEMENT = ("--local-nodes", 2, "--ppn", 2)


def assert_ranks_passed(result, rank_count, exit_status=0):
    expected_lines = sorted(f"passed {rank}" for rank in range(rank_count))
    assert result.get_sorted_lines() == expected_lines, result.stderr
    assert result.exit_status == exit_status, result.stderr


@pytest.mark.parametrize(
    "scenario",
    [
        "job_info_matches_environment",
        "store_cannot_be_modified",
        "invalid_arguments_are_refused",
        "calls_fail_after_finalize",
        "finalize_wakes_blocked_threads",
        "concurrent_finalize_waits_for_sends",
        "forked_child_is_disconnected",
        "signals_do_not_interrupt_calls",
        "values_stay_valid_when_overwritten",
        "keys_and_values_at_the_limits",
        "scans_return_every_value",
        "fence_sets_are_normalized",
        "threads_fence_concurrently",
        "nonblocking_fence_matches_blocking_fence",
        "pending_fences_are_limited",
        "repeated_barriers_match_other_fences",
        "repeated_barrier_keeps_messages_moving",
        "repeated_barriers_run_beside_a_receiving_thread",
        "overwritten_barrier_page_releases_no_rank",
        "exit_fails_repeated_barriers",
        "broadcast_from_every_root",
        "allreduce_combines_arrays",
        "invalid_collectives_are_refused",
        "messages_arrive_in_order",
        "small_messages_from_any_rank",
        "largest_messages_are_exchanged",
        "payload_slots_keep_order_and_content",
        "large_messages_need_no_payload_slots",
        "backlog_of_partial_messages_drains",
        "full_backlog_blocks_only_its_sender",
        "request_outcome_is_reported_once",
        "threads_share_a_destination",
        "nonblocking_sends_exceed_every_window",
        "blocking_send_follows_nonblocking_sends",
        "bursts_of_mixed_sizes_keep_their_order",
        "burst_is_delivered_without_a_further_call",
        "event_descriptor_drives_a_nonblocking_send",
        "exit_fails_fence_but_is_no_death",
        "failed_sends_are_reported_once",
        "finalize_reports_failed_sends",
        "event_descriptor_follows_messages",
        "event_descriptor_follows_outcomes",
        "event_descriptor_follows_fences",
        "event_descriptor_is_exact_beside_another_thread",
    ],
)
@pytest.mark.uses_threads
def test_scenario_without_death(banyan, scenario):
    assert_ranks_passed(banyan.run_job(*PLACEMENT, SCENARIOS, scenario), 4)


@pytest.mark.parametrize(
    "scenario",
    [
        "death_fails_fence",
        "death_fails_only_fences_that_include_it",
        "death_fails_repeated_barriers_before_all_have_entered",
        "shrink_excludes_ranks_lost_during_the_call",
        "death_fails_send",
        "death_fails_queued_nonblocking_sends",
        "nonblocking_send_limit_is_exact",
        "death_wakes_blocked_send",
        "delivered_messages_survive_their_source",
        "poll_finds_death_behind_messages",
        "poll_finds_failed_send_behind_messages",
        "poll_finds_failed_fence_behind_messages",
        "polls_give_delivered_messages_before_a_death",
        "death_fails_send_behind_slow_receivers",
        "event_descriptor_follows_views",
        "corrupt_send_ring_is_contained",
        "unattached_payload_slot_is_contained",
        "invalid_payload_slot_is_contained",
        "oversized_payload_slot_is_contained",
        "oversized_frame_is_contained",
        "random_bytes_are_contained",
        "malformed_header_is_contained",
        "repeated_initialize_is_contained",
        "invalid_destination_is_contained",
        "invalid_offset_is_contained",
        "fragment_past_message_size_is_contained",
        "unread_replies_are_bounded",
    ],
)
def test_scenario_in_which_the_last_rank_is_killed(banyan, scenario):
    assert_ranks_passed(banyan.run_job(*PLACEMENT, SCENARIOS, scenario), 3, 128 + signal.SIGKILL)


def test_put_past_store_limit_fails_fence_on_every_rank(banyan):
    scenario = "put_past_store_limit_fails_fence"
    assert_ranks_passed(banyan.run_job(*PLACEMENT, "--store-limit", 2**20, SCENARIOS, scenario), 4)


def test_abort_ends_the_job_with_its_code_and_message(banyan):
    result = banyan.run_job(*PLACEMENT, SCENARIOS, "abort_job")
    result.assert_failure(42, "rank 3", "the mesh is inverted")


def test_ring_example(banyan):
    result = banyan.run_job("--local-nodes", 2, "--ppn", 1, RING)
    result.assert_success()
    assert result.get_sorted_lines() == [
        "rank 0 on node 0 greets rank 1 on node 1",
        "rank 1 on node 1 greets rank 0 on node 0",
    ]


def test_only_the_first_program_of_a_wrapper_script_connects(banyan):
    result = banyan.run_job(*PLACEMENT, "--", "sh", "-c", '"$0" && ! "$0"', RING)
    result.assert_success()
    assert result.stdout.count("greets") == 4
    assert result.stderr.count("not connected") == 4


@pytest.mark.parametrize("has_stale_variables", [False, True])
def test_init_outside_a_job_is_disconnected(has_stale_variables):
    names = ("SESSION_FD", "EVENT_FD", "STORE_FD", "SESSION_INODE") if has_stale_variables else ()
    environment = {f"BANYAN_{name}": "1" for name in names}
    result = subprocess.run([RING], env=environment, capture_output=True, text=True, check=False)
    assert (result.returncode, result.stdout) == (1, "")
    assert result.stderr == "ring: not connected to a banyan daemon\n"


@pytest.mark.parametrize("version", [0, 1, 1000])
def test_library_with_an_unsupported_protocol_version_ends_the_job(banyan, version):
    options = (*PLACEMENT, "--on-failure", "continue")
    result = banyan.run_job(*options, OTHER_RELEASE, "library", version)
    result.assert_failure(
        125, f"libbanyan has protocol version {version}", "supports versions 2 to"
    )


@pytest.mark.parametrize(
    ("min_version", "max_version", "is_accepted"),
    [(1, 1000, True), (1000, 1000, False), (0, 0, False)],
)
def test_init_requires_a_daemon_that_supports_the_library(min_version, max_version, is_accepted):
    command = [OTHER_RELEASE, "daemon", str(min_version), str(max_version)]
    output = subprocess.check_output(command, text=True, timeout=10)
    assert output == ("success\n" if is_accepted else "not connected to a banyan daemon\n")


def test_library_keeps_the_name_and_the_functions_of_the_first_release():
    assert "[libbanyan.so.0]" in subprocess.check_output(["readelf", "-d", LIBRARY], text=True)
    symbols = subprocess.check_output(["nm", "-Dj", "--defined-only", LIBRARY], text=True).split()
    released_symbols = (Path(__file__).parents[1] / "fixtures/symbols-0.1.txt").read_text().split()
    assert set(released_symbols) <= set(symbols)


def test_library_loads_only_libc_and_exports_only_the_api():
    dynamic_section = subprocess.check_output(["readelf", "--dynamic", LIBRARY], text=True)
    if "san.so" in dynamic_section:
        pytest.skip("a sanitizer adds its runtime")
    needed = [line.split()[-1] for line in dynamic_section.splitlines() if "(NEEDED)" in line]
    assert needed == ["[libc.so.6]"]
    symbols = subprocess.check_output(["nm", "-Dj", "--defined-only", LIBRARY], text=True).split()
    assert "banyan_init" in symbols
    assert [symbol for symbol in symbols if not symbol.startswith("banyan_")] == []
    assert "_GLOBAL__sub_I" not in subprocess.check_output(["nm", LIBRARY], text=True)


def test_fences_over_every_pair_of_nodes_open_few_connections(banyan, tmp_path):
    options = ("--local-nodes", 32, "--ppn", 1, "--report", tmp_path / "report.json")
    assert_ranks_passed(banyan.run_job(*options, SCENARIOS, "every_pair_exchanges_values"), 32)
    totals = json.loads((tmp_path / "report.json").read_text())["totals"]
    assert totals["connections_opened"] < 32 * 31 / 2
    assert totals["resent_messages"] == 0
