"""What banyan needs from a site's kernel, and how its executable is linked."""

import subprocess

import pytest
from harness import BANYAN, BUILD_DIRECTORY

WITHOUT_SYSTEM_CALL = BUILD_DIRECTORY / "tests/programs/without_system_call"


@pytest.mark.parametrize("call", ["close_range", "pidfd_open"])
@pytest.mark.parametrize("placement", [("-n", 1), ("--local-nodes", 2, "--ppn", 1)])
def test_old_kernel_on_the_launch_host_is_named(banyan, call, placement):
    result = banyan.run_job(*placement, "true", prefix=(WITHOUT_SYSTEM_CALL, call))
    result.assert_failure(125, "Linux 5.9 or later is required", call)
    assert len(result.stderr.splitlines()) == 1


def test_old_kernel_on_a_node_is_named(banyan, mock_ssh):
    mock_ssh.set_login_script("old", f'exec {WITHOUT_SYSTEM_CALL} close_range sh -c "exec $*"')
    result = banyan.run_job(*mock_ssh.get_options("new,old"), "--ppn", 1, "true")
    result.assert_failure(125, "old", "Linux 5.9 or later is required", "close_range")
    assert len(result.stderr.splitlines()) == 1


def test_executable_is_position_independent():
    header = subprocess.check_output(["readelf", "--file-header", BANYAN], text=True)
    assert "DYN (" in header
