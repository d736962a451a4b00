import os
import zlib

import pytest


@pytest.fixture
def make_scenario(request, network, banyan, mock_ssh, tmp_path):
    """The scenario's seed depends on the test's name and on PROMISE_SEED."""
    seed = zlib.crc32(request.node.name.encode()) + int(os.getenv("PROMISE_SEED", "0"))
    return lambda scenario_class, radix, is_in_transfer: scenario_class(
        banyan, network, mock_ssh, tmp_path, radix, is_in_transfer, seed
    )


@pytest.fixture
def scenario(new_scenario):
    """The test module's `new_scenario`, with its job running."""
    new_scenario.start_job()
    return new_scenario
