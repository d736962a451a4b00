"""--gpus-per-rank, and jobs that wait for GPUs or CPUs. Reservations are per network namespace."""

import os
import subprocess

import pytest
from harness import BANYAN, wait_until
from harness.resident_tree import ResidentTree

CPUS = sorted(os.sched_getaffinity(0))[-2:]
NVIDIA, AMD, INTEL = "0302 [10de:2330]", "1200 [1002:74a1]", "0380 [8086:0bd6]"
PRINT_GPUS = ("sh", "-c", "echo $CUDA_VISIBLE_DEVICES")
# A directory per GPU detects a concurrent user.
USE_GPUS = (
    "sh",
    "-c",
    'set -e; gpus=$(echo $CUDA_VISIBLE_DEVICES | tr , " "); mkdir $gpus; sleep 0.05; rmdir $gpus; '
    "echo $gpus",
)
HOLD_GPUS = ("sh", "-c", "touch started.$0; until [ -e end.$0 ]; do sleep 0.02; done")


def write_topology(directory, pci_type, has_uuids=False, tile_count=0):
    """Two packages with one of CPUS and two GPUs each. Returns the variables that select it."""

    def format_sets(cpus, nodes):
        mask = sum(1 << cpu for cpu in cpus)
        words = ",".join(f"0x{mask >> shift & 0xFFFFFFFF:08x}" for shift in range(992, -1, -32))
        sets = {"cpuset": words, "nodeset": hex(nodes)}
        return " ".join(
            f'{kind}{name}="{sets[name]}"' for name in sets for kind in ("", "complete_")
        )

    def format_gpu(index):
        uuid = f'<info name="NVIDIAUUID" value="GPU-{index}abc"/>' if has_uuids else ""
        tiles = f'<info name="LevelZeroSubdevices" value="{tile_count}"/>' if tile_count else ""
        return (
            f'<object type="PCIDev" pci_busid="0000:{index + 1:02x}:00.0" '
            f'pci_type="{pci_type} [0000:0000] 00">'
            f'<object type="OSDev" name="gpu{index}" osdev_type="1">{uuid}{tiles}</object>'
            "</object>"
        )

    packages = "".join(
        f'<object type="Package" os_index="{index}" {sets}>'
        f'<object type="NUMANode" os_index="{index}" {sets}/>'
        f'<object type="PU" os_index="{cpu}" {sets}/>'
        f"{format_gpu(2 * index)}{format_gpu(2 * index + 1)}</object>"
        for index, cpu in enumerate(CPUS)
        for sets in [format_sets([cpu], 1 << index)]
    )
    path = directory / "topology.xml"
    path.write_text(
        f'<topology version="2.0"><object type="Machine" {format_sets(CPUS, 3)}>'
        f"{packages}</object></topology>"
    )
    return {"HWLOC_XMLFILE": str(path)}


@pytest.fixture
def prefix(network):
    if len(CPUS) < 2:
        pytest.skip("requires two CPUs")
    return [*network.launch_host.prefix, "taskset", "--cpu-list", ",".join(map(str, CPUS))]


@pytest.fixture
def run_job(banyan, prefix, tmp_path):
    def run_with_variables(options, *command, **variables):
        arguments = (*options.split(), *command)
        return banyan.run_job(*arguments, prefix=prefix, cwd=tmp_path, environment=variables)

    return run_with_variables


@pytest.fixture
def start_tree(banyan, prefix, tmp_path):
    return lambda options, **variables: ResidentTree(
        banyan, tmp_path, *options.split(), prefix=prefix, environment=variables
    )


def list_rank_output(result):
    return [line.partition(": ")[2] for line in result.assert_success().get_sorted_lines()]


@pytest.mark.parametrize(
    ("options", "expected_lists"),
    [
        ("-n 2 --gpus-per-rank 2", ["7,5", "3,1"]),
        ("-n 3 --gpus-per-task 1 --gpu-bind closest", ["7", "5", "3"]),
        ("-n 2 --gpus-per-rank 1 --gpu-bind none", ["7,5", "7,5"]),
        ("-n 3 --gpus-per-rank 1 --framework torch", 3 * ["7,5,3"]),
    ],
)
def test_ranks_divide_the_users_list(run_job, options, expected_lists):
    result = run_job(f"-l {options}", *PRINT_GPUS, CUDA_VISIBLE_DEVICES="7,5, 3,1")
    assert list_rank_output(result) == expected_lists


@pytest.mark.parametrize(("options", "expected_ids"), [("", "0,1"), ("--gpu-bind none", "2,3")])
def test_jax_gets_the_indexes_of_its_devices(run_job, options, expected_ids):
    options = f"-l -n 2 --gpus-per-rank 2 --framework jax {options}"
    command = ("sh", "-c", "echo $JAX_LOCAL_DEVICE_IDS")
    result = run_job(options, *command, CUDA_VISIBLE_DEVICES="0,1,2,3")
    assert list_rank_output(result) == ["0,1", expected_ids]


@pytest.mark.parametrize(
    ("pci_type", "has_uuids", "names", "expected_output"),
    [
        (NVIDIA, True, "$CUDA_VISIBLE_DEVICES", ["GPU-2abc", "GPU-0abc", "GPU-3abc"]),
        (
            NVIDIA,
            False,
            "$CUDA_DEVICE_ORDER$CUDA_VISIBLE_DEVICES",
            [f"PCI_BUS_ID{i}" for i in "203"],
        ),
        (AMD, False, "$ROCR_VISIBLE_DEVICES$CUDA_VISIBLE_DEVICES", ["2", "0", "3"]),
        (
            INTEL,
            False,
            "$ZE_FLAT_DEVICE_HIERARCHY$ZE_AFFINITY_MASK",
            [f"COMPOSITE{i}" for i in "203"],
        ),
    ],
)
def test_ranks_get_discovered_gpus_near_their_cpus(
    run_job, tmp_path, pci_type, has_uuids, names, expected_output
):
    options = f"-l -n 3 --gpus-per-rank 1 --bind-to list:{CPUS[1]}:{CPUS[0]}:{CPUS[1]}"
    variables = write_topology(tmp_path, pci_type, has_uuids)
    assert list_rank_output(run_job(options, "sh", "-c", f"echo {names}", **variables)) == (
        expected_output
    )


def test_rank_without_a_near_gpu_leaves_others_theirs(run_job, tmp_path):
    options = f"-l -n 2 --gpus-per-rank 1 --bind-to list:{CPUS[0]}:{CPUS[1]}"
    variables = write_topology(tmp_path, NVIDIA) | {"CUDA_VISIBLE_DEVICES": "2,9"}
    assert list_rank_output(run_job(options, *PRINT_GPUS, **variables)) == ["9", "2"]


def test_nvidia_driver_decides_which_gpus_are_usable(run_job, tmp_path):
    source = """
        #include <stdio.h>
        int nvmlInit_v2(void) { return 0; }
        int nvmlDeviceGetCount_v2(unsigned* count) { *count = 3; return 0; }
        int nvmlDeviceGetHandleByIndex_v2(unsigned index, long* handle) {
          *handle = index;
          return index == 1 ? 4 : 0;  /* no permission */
        }
        int nvmlDeviceGetUUID(long handle, char* text, unsigned size) {
          return snprintf(text, size, "GPU-%ld", handle) < 0;
        }
    """
    command = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", tmp_path / "libnvidia-ml.so.1"]
    subprocess.run(command, input=source, text=True, check=True)
    result = run_job("-l -n 2 --gpus-per-rank 1", *PRINT_GPUS, LD_LIBRARY_PATH=str(tmp_path))
    assert list_rank_output(result) == ["GPU-0", "GPU-2"]


@pytest.mark.parametrize(
    ("options", "variables", "expected_text"),
    [
        ("-n 3", {"CUDA_VISIBLE_DEVICES": "0,1"}, "may use only CUDA_VISIBLE_DEVICES=0,1"),
        ("-n 2", {"CUDA_VISIBLE_DEVICES": "0,0"}, "may use only"),
        ("-n 1", {"CUDA_VISIBLE_DEVICES": "-1"}, "may use only"),
        ("-n 4 --members 2", {"CUDA_VISIBLE_DEVICES": "0"}, "may use only"),
        ("-n 1", {"HWLOC_XMLFILE": "/dev/null"}, "the node has none"),
        ("--local-nodes 2", {"CUDA_VISIBLE_DEVICES": "0"}, "other nodes on this machine"),
    ],
)
def test_job_that_cannot_get_its_gpus_fails(run_job, options, variables, expected_text):
    result = run_job(f"{options} --gpus-per-rank 1", "echo", "started", **variables)
    assert result.assert_failure(125, expected_text).stdout == ""


def test_launch_in_a_rank_does_not_wait_for_that_ranks_gpu(run_job):
    from_rank = (BANYAN, "run", "-n", 1, "--gpus-per-rank", 1, "true")
    result = run_job("-n 1 --gpus-per-rank 1", *from_rank, CUDA_VISIBLE_DEVICES="0")
    assert result.exit_status == 125
    assert "the job that has launched it" in result.stderr


@pytest.mark.parametrize("node_count", [1, 2])
def test_members_take_turns(run_job, node_count):
    options = f"--local-nodes {node_count} --ppn {12 // node_count} --members 6 --gpus-per-rank 1"
    result = run_job(options, *USE_GPUS, CUDA_VISIBLE_DEVICES="0,1,2,3")
    assert len(result.assert_success().stdout.split()) == 12


def assert_second_launch_waits(banyan, prefix, directory, first_variables, second_variables):
    def start_job(name, variables):
        arguments = ("-n", 1, "--gpus-per-rank", 1, *HOLD_GPUS, name)
        return banyan.start_job(*arguments, prefix=prefix, cwd=directory, environment=variables)

    first = start_job("first", first_variables)
    wait_until((directory / "started.first").exists, "the first job runs")
    second = start_job("second", second_variables)
    started_path = directory / "started.second"
    wait_until(
        lambda: started_path.exists() or "waiting for other jobs" in second.read_stderr(),
        "the second job waits or runs",
    )
    has_started = started_path.exists()
    for name, job in (("first", first), ("second", second)):
        (directory / f"end.{name}").touch()
        job.wait_for_exit().assert_success()
    assert not has_started


def test_launch_waits_for_another_that_names_the_gpu_differently(banyan, prefix, tmp_path):
    variables = write_topology(tmp_path, NVIDIA, has_uuids=True)
    lists = [variables | {"CUDA_VISIBLE_DEVICES": gpu} for gpu in ("1", "GPU-1a")]
    assert_second_launch_waits(banyan, prefix, tmp_path, *lists)


@pytest.mark.parametrize(("first_mask", "second_mask"), [("1.1", "1"), ("1", "1.0")])
def test_intel_tile_and_its_gpu_exclude_each_other(
    banyan, prefix, tmp_path, first_mask, second_mask
):
    variables = write_topology(tmp_path, INTEL)
    lists = [variables | {"ZE_AFFINITY_MASK": mask} for mask in (first_mask, second_mask)]
    assert_second_launch_waits(banyan, prefix, tmp_path, *lists)


def test_flat_index_names_a_tile_of_an_intel_gpu(banyan, prefix, tmp_path):
    """The topology's model has two tiles, so the flat index 1 is a part of GPU 0."""
    variables = write_topology(tmp_path, INTEL, tile_count=2)
    lists = [
        variables | {"ZE_FLAT_DEVICE_HIERARCHY": hierarchy, "ZE_AFFINITY_MASK": mask}
        for hierarchy, mask in (("FLAT", "1"), ("COMPOSITE", "0"))
    ]
    assert_second_launch_waits(banyan, prefix, tmp_path, *lists)


@pytest.mark.parametrize("tile_path", ["tile", "drm/card0/gt/gt"])
def test_default_index_counts_the_tiles_in_sysfs(banyan, prefix, tmp_path, tile_path):
    """The first two GPUs have two tiles each, in the layout of the driver xe or i915."""
    script = f"""
        mount -t tmpfs tmpfs /sys/bus/pci/devices
        mkdir -p /sys/bus/pci/devices/0000:0{{1,2}}:00.0/{tile_path}{{0,1}}
        exec "$@"
    """
    prefix = [*prefix, "unshare", "--mount", "bash", "-ec", script, "bash"]
    variables = write_topology(tmp_path, INTEL)
    tile_variables = {"ZE_FLAT_DEVICE_HIERARCHY": "COMPOSITE", "ZE_AFFINITY_MASK": "1.1"}
    assert_second_launch_waits(
        banyan, prefix, tmp_path, variables | {"ZE_AFFINITY_MASK": "3"}, variables | tile_variables
    )


@pytest.mark.parametrize(("order", "expected_digit"), [("FASTEST_FIRST", 1), ("PCI_BUS_ID", 0)])
def test_index_names_the_gpu_that_cuda_gives_it(banyan, prefix, tmp_path, order, expected_digit):
    """Of two models, the second on the PCI bus is the faster."""
    source = """
        #include <stdio.h>
        #include <string.h>
        int nvmlInit_v2(void) { return 0; }
        int nvmlDeviceGetCount_v2(unsigned* count) { *count = 2; return 0; }
        int nvmlDeviceGetHandleByIndex_v2(unsigned index, long* handle) {
          *handle = index;
          return 0;
        }
        int nvmlDeviceGetUUID(long handle, char* text, unsigned size) {
          return snprintf(text, size, "GPU-0%ld000000-0000-0000-0000-000000000000", handle) < 0;
        }
        int nvmlDeviceGetPciInfo_v3(long handle, unsigned* info) { info[7] = handle; return 0; }
        int cuInit(unsigned flags) { return 0; }
        int cuDeviceGet(int* device, int index) { *device = 1 - index; return index > 1; }
        int cuDeviceGetUuid(char* bytes, int device) {
          memset(bytes, 0, 16);
          bytes[0] = device;
          return 0;
        }
    """
    for name in ("libnvidia-ml.so.1", "libcuda.so.1"):
        command = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", tmp_path / name]
        subprocess.run(command, input=source, text=True, check=True)
    variables = {"LD_LIBRARY_PATH": str(tmp_path), "CUDA_DEVICE_ORDER": order}
    lists = [variables | {"CUDA_VISIBLE_DEVICES": gpu} for gpu in ("0", f"GPU-0{expected_digit}")]
    assert_second_launch_waits(banyan, prefix, tmp_path, *lists)


def test_each_partition_of_an_amd_gpu_is_a_gpu(banyan, prefix):
    """One CPU node and four partitions, of which a cgroup withholds one."""
    script = """
        mount -t tmpfs tmpfs /sys/devices/virtual
        for node in 0 1 2 3 4; do
          directory=/sys/devices/virtual/kfd/kfd/topology/nodes/$node; mkdir -p $directory
          printf 'simd_count %d\\ndrm_render_minor %d\\nunique_id 7\\n' $node $((127 + node)) \\
            >$directory/properties
        done
        devices=/sys/devices/virtual/dev; mkdir -p $devices/dri $devices/shm
        touch $devices/null $devices/dri/renderD128 $devices/dri/renderD129 $devices/dri/renderD131
        mount --bind /dev/null $devices/null; mount --rbind $devices /dev
        exec "$@"
    """
    prefix = [*prefix, "unshare", "--mount", "sh", "-ec", script, "sh"]
    command = ("--gpus-per-rank", 1, "printenv", "ROCR_VISIBLE_DEVICES")
    result = banyan.run_job("-n", 3, *command, prefix=prefix)
    assert result.assert_success().get_sorted_lines() == ["0", "1", "2"]
    banyan.run_job("-n", 4, *command, prefix=prefix).assert_failure(125, "may use only")


def test_small_jobs_do_not_overtake_one_that_waits_for_gpus(start_tree, tmp_path):
    with start_tree("--local-nodes 1 --ppn 8", CUDA_VISIBLE_DEVICES="0,1") as tree:
        tree.start_detached_job("--no-wait", "-n", 1, "--gpus-per-rank", 1, *HOLD_GPUS, "first")
        wait_until((tmp_path / "started.first").exists, "the first job runs")
        record = ("sh", "-c", "echo $0 >>order")
        tree.start_detached_job("--no-wait", "-n", 1, "--gpus-per-rank", 2, *record, "large")
        tree.wait_for_phases("running", "queued")
        tree.start_detached_job("--no-wait", "-n", 1, "--gpus-per-rank", 1, *record, "small")
        tree.wait_for_phases("running", "queued", "queued")
        (tmp_path / "end.first").touch()
        tree.wait_for_phases()
    assert (tmp_path / "order").read_text().split() == ["large", "small"]


def test_ensemble_costs_about_one_refusal_per_member(start_tree):
    with start_tree("--local-nodes 1 --ppn 16", CUDA_VISIBLE_DEVICES="0,1") as tree:
        result = tree.run_command("run", "-n", 40, "--members", 40, "--gpus-per-rank", 1, *USE_GPUS)
        assert len(result.assert_success().stdout.split()) == 40
        log = tree.run_command("log").assert_success().stdout
    assert 0 < log.count("other jobs hold them") <= 40 + 16


def test_tree_places_jobs_on_the_nodes_that_have_gpus(banyan, mock_ssh, network, tmp_path):
    for host, gpus in {"a": "", "b": "0,1", "c": "2,3"}.items():
        mock_ssh.set_login_script(host, f"export CUDA_VISIBLE_DEVICES={gpus}")
    options = (*mock_ssh.get_options("a,b,c"), "--ppn", 8)
    with ResidentTree(banyan, tmp_path, *options, prefix=network.launch_host.prefix) as tree:
        result = tree.run_command("run", "-n", 4, "--gpus-per-rank", 1, *PRINT_GPUS)
        assert result.assert_success().get_sorted_lines() == ["0", "1", "2", "3"]
        for rank_count, gpu_count in ((5, 1), (1, 3)):
            result = tree.run_command("run", "-n", rank_count, "--gpus-per-rank", gpu_count, "true")
            result.assert_failure(125, "do not fit in the tree", "that have the GPUs of a rank")


def test_waiting_job_survives_the_root(start_tree, tmp_path):
    with start_tree("--local-nodes 3 --ppn 2", CUDA_VISIBLE_DEVICES="0") as tree:
        for name in ("first", "second"):
            tree.start_detached_job("--no-wait", "-n", 1, "--gpus-per-rank", 1, *HOLD_GPUS, name)
            wait_until((tmp_path / "started.first").exists, "the first job runs")
        tree.find_root().kill()
        tree.wait_for_phases("running", "queued")
        assert not (tmp_path / "started.second").exists()
        for name in ("first", "second"):
            (tmp_path / f"end.{name}").touch()
        tree.wait_for_phases()
    assert (tmp_path / "started.second").exists()


def test_bound_jobs_of_a_tree_wait_for_their_cpus(start_tree):
    script = "cpu=$(taskset -cp $$); cpu=${cpu##* }; mkdir $cpu && sleep 0.05 && rmdir -v $cpu"
    with start_tree("--local-nodes 1 --ppn 8") as tree:
        options = ("--bind-to", "hwthread")
        result = tree.run_command("run", "-n", 6, "--members", 6, *options, "sh", "-c", script)
        cpus = {int(line.split("'")[1]) for line in result.assert_success().stdout.splitlines()}
        assert cpus <= set(CPUS)
        assert "not bound" in tree.run_command("run", "-n", 3, *options, "true").stderr
