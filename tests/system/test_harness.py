"""The other tests rely on the harness to notice strays and to isolate traffic."""

import pytest


def test_stray_in_another_session_is_reported_and_killed(banyan):
    script = "setsid sh -c 'echo started; sleep 600; true' & exec sleep 600"
    job = banyan.start_command("sh", "-c", script)
    job.wait_for_output("started")
    job.process.kill()
    job.wait_for_exit()
    with pytest.raises(AssertionError, match="processes remain"):
        banyan.assert_no_strays(timeout_s=0)
    assert not banyan.find_processes()


def test_disconnected_host_is_silent(network):
    first_host, second_host = network.add_host(), network.add_host()
    probe = f"timeout 1 bash -c ': </dev/tcp/{second_host.address}/1' 2>&1 || echo status $?"
    assert "refused" in first_host.run_script(probe)
    network.set_connected(second_host, False)
    assert first_host.run_script(probe) == "status 124\n"
    network.set_connected(second_host, True)
    assert "refused" in first_host.run_script(probe)
