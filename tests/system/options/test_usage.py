"""Invalid command lines are refused with status 2 and one message, before anything starts."""

import re

import pytest
from harness import BANYAN


@pytest.mark.parametrize(
    ("options", "expected_text"),
    [
        ("--unknown", "--unknown"),
        ("--hostfiel x", "did you mean --hostfile?"),
        ("-npernod 2", "did you mean --npernode?"),
        ("--dry", "did you mean --dry-run?"),
        ("--mpi=cray_shasta", "not none, pmix or pmi2; omit it"),
        ("-launcher-exec ssh", "use --ssh-command"),
        ("--output log.{member}", "requires --members"),
        ("--chdir mem{member:03}", "requires --members"),
        ("-x SEED={member}", "requires --members"),
        ("echo {member}", "requires --members"),
        ("--members 2 -n 2 --report {member}.json", "one file for all members"),
        ("--ppn 2 --map-by ppr:3:node", "contradicts --ppn 2"),
        ("true : --map-by socket", "applies to the whole job"),
        ("true : --export=NONE", "every program or none"),
        ("-N 4", "--nodes (as in srun) or --ppn"),
        ("-N4", "-N differs"),
        ("-c 4", "--cpus-per-rank"),
        ("-e log", "--error"),
        ("-x node[1-2]", "does not exclude hosts"),
        ("--time=10", "--time-limit"),
        ("--label=no", "takes no value"),
        ("--map-by numa:span", "PE=N"),
        ("--gpu-bind=nearest", "use none, per_task:N"),
        ("--gpu-bind=closest", "requires --gpus-per-rank"),
        ("--gpus-per-rank 0", "--gpus-per-rank"),
        ("--gpus-per-rank 2 --gpu-bind single:2", "closest, per_task:2 or none"),
        ("true : --gpus-per-rank 1", "applies to the whole job"),
        ("--framework tensorflow", "torch"),
        ("--framework jax --mpi none", "one MPI world"),
        ("--map-by ppr:1:core:PE=2", "--map-by core:pe=2"),
        ("--map-by ppr:2:socket", "ppr:N:node"),
        ("--map-by ppr:8:socket:PE=4", "--ppn 16 --map-by socket:pe=4"),
        ("--cpu-bind=map_ldom:0,1", "map_ldom"),
        ("--distribution=block:fcyclic", "block, cyclic"),
        ("--nodes 2", "1 available node"),
        ("--local-nodes 2 --spare-nodes 2", "--spare-nodes"),
        ("--members 2 -n 3", "does not divide"),
        ("--output out.%x", "%j, %t"),
        ("--output /nonexistent/out", "/nonexistent/out"),
        ("--spawn slurm", "SLURM_JOB_ID"),
        ("true : --output log", "--output applies to the whole job"),
        ("true : :", "program 2 is missing"),
        ("-n 0", "-n"),
        ("-n -1", "-n"),
        ("-n 2 -n 3", "-n"),
        ("-n 1025", "1024"),
        ("--ppn 1025", "1024"),
        ("-n 5 --ppn 2 --local-nodes 2", "4 slot"),
        ("--local-nodes 16385", "16384"),
        ("--local-nodes 2 --hosts localhost", "--hosts"),
        ("--spawn local --hosts a,b --nodes-per-host 9000", "16384"),
        ("--spawn local --hosts n[1-99999999999]", "16384"),
        ("--spawn local --hosts=-oProxyCommand=x", "not a valid host name"),
        ("--hostfile /nonexistent", "/nonexistent"),
        ("--spawn rsh", "agent, local, slurm, ssh"),
        ("--spawn agent", "--key-file"),
        ("--agent-port 1 --key-file /nonexistent", "/nonexistent"),
        ("--radix 1", "--radix"),
        ("--port-range 9-8", "--port-range"),
        ("--time-limit 0", "--time-limit"),
        ("--launch-timeout soon", "soon"),
        ("--store-limit 4X", "4X"),
        ("--on-failure retry", "retry"),
        ("--report /nonexistent/report.json", "/nonexistent/report.json"),
    ],
)
def test_invalid_option_is_refused(banyan, options, expected_text):
    result = banyan.run_job(*options.split(), "echo", "started").assert_failure(2, expected_text)
    assert result.stdout == ""


@pytest.mark.parametrize(
    ("arguments", "expected_text"),
    [
        ("", "subcommand"),
        ("launch", "launch"),
        ("rnu -n 4 hostname", '"rnu" is not a subcommand'),
        ("-n 4 hostname", '"-n" is not a subcommand'),
        ("run", "program"),
        ("run -n 2 --", "program"),
        ("run -n", "-n"),
        ("agent --port 1", "--key-file"),
    ],
)
def test_incomplete_command_is_refused(banyan, arguments, expected_text):
    job = banyan.start_command(BANYAN, *arguments.split())
    job.wait_for_exit().assert_failure(2, expected_text)


def test_host_file_error_names_file_and_line(banyan, tmp_path):
    host_file = tmp_path / "hosts"
    host_file.write_text("localhost\n\nlocalhost slots=many\n")
    banyan.run_job("--hostfile", host_file, "true").assert_failure(2, f"{host_file}:3", "many")


def test_log_refuses_a_file_without_events(banyan, tmp_path):
    path = tmp_path / "tree"
    path.write_text('{"format_version": 1}\n')
    banyan.start_command(BANYAN, "log", path).wait_for_exit().assert_failure(2, "use --tree")
    path.write_text("")
    assert banyan.start_command(BANYAN, "log", path).wait_for_exit().assert_success().stdout == ""


def test_version(banyan):
    result = banyan.start_command(BANYAN, "--version").wait_for_exit().assert_success()
    assert re.fullmatch(r"banyan \d+\.\d+\.\d+\n", result.stdout)


def test_help(banyan):
    assert "PROGRAM [ARGUMENT...]" in banyan.run_job("--help").assert_success().stdout


def test_write_error_on_buffered_stdout_fails_the_command(banyan):
    prefix = ["sh", "-c", 'exec "$@" >/dev/full', "sh"]
    result = banyan.run_job("--dry-run", "-n", 1, "true", prefix=prefix)
    result.assert_failure(125, "cannot write to stdout")
