"""The include rules of docs/architecture.md."""

import graphlib
import re
from collections import Counter
from pathlib import Path

import pytest
from harness.paths import PROJECT_DIRECTORY

SOURCE_DIRECTORY = PROJECT_DIRECTORY / "src"
# Only main.cpp includes cli and daemon.
ALLOWED_LAYERS = {
    "wire": set(),
    "os": {"wire"},
    "rank_abi": {"wire", "os"},
    "core": {"wire", "rank_abi"},
    "net": {"wire", "rank_abi", "core", "os"},
    "spawn": {"wire", "rank_abi", "core", "os", "net"},
    "pmi": {"wire", "rank_abi", "core", "os", "net"},
    "event_log": {"wire", "core", "os"},
    "queue_store": {"wire", "core", "os"},
    "daemon": {"wire", "rank_abi", "core", "os", "net", "spawn", "pmi", "event_log", "queue_store"},
    "cli": {"wire", "rank_abi", "core", "os", "net", "spawn", "event_log", "queue_store"},
    "client": {"wire", "rank_abi", "core", "os"},
    "hwloc_helper": set(),
}
LAYER_INCLUDE = r'^#include "([^/"]+)/'
DIRECTORY_INCLUDE = r'^#include "([^"]+)/'
SYSTEM_DEPENDENCY = (
    r"^#include <(?:asio|openssl|sys/|unistd|pthread|thread|mutex|filesystem|fstream|iostream).*"
    r"|_clock::now|random_device|thread_local"
)


def find_matches(layer, pattern):
    paths = sorted((SOURCE_DIRECTORY / layer).rglob("*.[ch]pp"))
    assert paths
    return [
        (str(path), match)
        for path in paths
        for match in re.findall(pattern, path.read_text(), re.MULTILINE)
    ]


def test_every_layer_has_a_rule():
    assert {path.name for path in SOURCE_DIRECTORY.glob("*/")} == ALLOWED_LAYERS.keys()


@pytest.mark.parametrize("layer", ALLOWED_LAYERS)
def test_layer_includes_only_lower_layers(layer):
    allowed_layers = ALLOWED_LAYERS[layer] | {layer}
    includes = find_matches(layer, LAYER_INCLUDE)
    assert [(path, name) for path, name in includes if name not in allowed_layers] == []


def test_directories_form_no_include_cycle():
    sorter = graphlib.TopologicalSorter()
    for layer in ALLOWED_LAYERS:
        for path, included_directory in find_matches(layer, DIRECTORY_INCLUDE):
            directory = str(Path(path).parent.relative_to(SOURCE_DIRECTORY))
            if included_directory != directory:
                sorter.add(directory, included_directory)
    assert "core/base" in list(sorter.static_order())  # raises CycleError with the directories


@pytest.mark.parametrize("top_directory", ["src", "tests", "bench"])
def test_no_directory_has_far_more_than_30_files(top_directory):
    paths = (PROJECT_DIRECTORY / top_directory).rglob("*")
    counts = Counter(path.parent for path in paths if path.is_file() and path.suffix != ".pyc")
    assert {directory: count for directory, count in counts.items() if count > 35} == {}


@pytest.mark.parametrize("layer", ["wire", "core"])
def test_protocols_use_no_io_clock_or_thread(layer):
    assert find_matches(layer, SYSTEM_DEPENDENCY) == []
