import pytest


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(items):
    """Spreads the scenarios among the shorter tests: xdist gives a worker consecutive tests."""
    longest = [item for item in items if item.get_closest_marker("longest")]
    scenarios = [item for item in items if "new_scenario" in item.fixturenames]
    others = [item for item in items if item not in scenarios]
    positions = {}
    for group, span in ((others, 1), (scenarios, 0.9), (longest, 0.25)):
        positions |= {item: span * index / len(group) for index, item in enumerate(group)}
    items.sort(key=positions.get)
