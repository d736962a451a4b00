import os
import re
import zlib

import pytest


@pytest.fixture
def make_scenario(request, network, banyan, mock_ssh, tmp_path):
    """The scenario's seed depends on the test's name and on PROMISE_SEED.

    The fence modes `large_stream` and `auto_abort` draw the same schedules as `auto`.
    """
    seed_name = re.sub(r"\b(large_stream|auto_abort)\b", "auto", request.node.name)
    seed = zlib.crc32(seed_name.encode()) + int(os.getenv("PROMISE_SEED", "0"))
    return lambda scenario_class, radix, is_in_transfer: scenario_class(
        banyan, network, mock_ssh, tmp_path, radix, is_in_transfer, seed
    )


@pytest.fixture
def scenario(new_scenario):
    """The test module's `new_scenario`, with its job running."""
    new_scenario.start_job()
    return new_scenario
