"""Command lines and files written for mpiexec, mpirun and srun."""

import os
import shlex
import socket

import pytest
from harness import BUILD_DIRECTORY

MPIEXEC = BUILD_DIRECTORY / "bin" / "mpiexec.banyan"
BLOCK_LINES = ["0 0 value", "1 0 value", "2 1 value", "3 1 value"]


@pytest.fixture
def mpiexec(banyan, network, mock_ssh, tmp_path):
    """Runs a command line in a PBS job with two slots on each of the hosts a and b."""
    network.add_host()
    (tmp_path / "nodes").write_text("a\nb\na\nb\n")
    program = tmp_path / "model"
    program.write_text('#!/bin/sh\necho $BANYAN_RANK $BANYAN_NODE_INDEX $SETTING "$@"\n')
    program.chmod(0o755)
    environment = {
        "PBS_NODEFILE": str(tmp_path / "nodes"),
        "PATH": f"{mock_ssh.path.parent}:{os.environ['PATH']}",
        "SETTING": "value",
    }

    def run_command_line(command_line, **variables):
        return banyan.start_command(
            MPIEXEC,
            *shlex.split(command_line),
            prefix=network.launch_host.prefix,
            environment=environment | variables,
            cwd=tmp_path,
        ).wait_for_exit()

    return run_command_line


@pytest.mark.parametrize(
    "options",
    [
        "-l --export=ALL --hint=nomultithread --distribution=block:block -n 4 --cpus-per-task=2",
        "-l -n 4 -ppn 2 --cpu-bind depth --depth 2",
        "-l --line-buffer -n 4 --cpu-bind verbose,core",
        "-np 4 --npernode 2 --map-by numa:PE=2 --bind-to hwthread --tag-output -x SETTING",
        "--allow-run-as-root -prepend-rank -machinefile nodes --map-by ppr:2:node",
        "--label --nodes=2 --ntasks=4 --ntasks-per-node=2 --nodelist=a,b",
    ],
)
def test_labelled_command_line(mpiexec, options):
    lines = mpiexec(f"{options} ./model").assert_success().get_sorted_lines()
    assert lines == [f"{rank}: {line}" for rank, line in enumerate(BLOCK_LINES)]


@pytest.mark.parametrize(
    ("options", "expected_lines"),
    [
        ("-n 4 -ppn 2 --hostfile nodes", BLOCK_LINES),
        ("", BLOCK_LINES),
        ("--map-by node", ["0 0 value", "1 1 value", "2 0 value", "3 1 value"]),
        ("-m cyclic -n 3", ["0 0 value", "1 1 value", "2 0 value"]),
        ("--nodes 2 -n 2", ["0 0 value", "1 1 value"]),
        ("-H a:1 -np 2 --oversubscribe", ["0 0 value", "1 0 value"]),
        ("-H a:1 -np 2 --map-by :OVERSUBSCRIBE", ["0 0 value", "1 0 value"]),
        ("-n 1 -genv SETTING -l", ["0 0 -l"]),
        ("-n 1 --env SETTING=[a,b]=c", ["0 0 [a,b]=c"]),
        ("-n 1 -x SETTING=first -x SETTING=last", ["0 0 last"]),
        ("-n 1 --export=NONE", ["0 0"]),
        ("-n 1 --export=SETTING", ["0 0 value"]),
        ("-n 1 --export=ALL,SETTING=new", ["0 0 new"]),
        ("-n 1 \"--export=A='x',,SETTING='1,2',ALL\"", ["0 0 '1,2'"]),
        ("-n 1 --export=all", ["0 0 value"]),
        ("-n 1 --export=None", ["0 0"]),
        ("-H b,a,b -m arbitrary", ["0 0 value", "1 1 value", "2 0 value"]),
        ("--map-by seq", ["0 0 value", "1 1 value", "2 0 value", "3 1 value"]),
        ("-w ./nodes", BLOCK_LINES),
        ("--exclude a", ["0 0 value", "1 0 value"]),
        ("--exclude /dev/null", BLOCK_LINES),
        ("-n 1 --export=NONE -x SETT*", ["0 0 value"]),
        ('-n 1 "--export=SETTING=it\'s,ALL,"', ["0 0 it's"]),
    ],
)
def test_command_line(mpiexec, options, expected_lines):
    assert mpiexec(f"{options} ./model").assert_success().get_sorted_lines() == expected_lines


@pytest.mark.parametrize(
    ("option", "expected_cpu_count"),
    [
        ("--cpu-bind=cores,verbose", "1"),
        ("--cpu_bind=v,threads", "1"),
        ("--bind-to CORE:overload-allowed", "1"),
        ("--cpu-bind=verbose -envall", "unbound"),
        ("--cpus-per-task=2 --cpu-bind=quiet,no", "unbound"),
    ],
)
def test_binding_with_modifiers(mpiexec, option, expected_cpu_count):
    result = mpiexec(f"--dry-run -n 1 {option} true").assert_success()
    assert result.stdout.split()[-2] == expected_cpu_count


@pytest.mark.parametrize(
    ("option", "expected_text"),
    [
        ("--bind-to socket:2", '"socket:2" is not supported'),
        ("--cpu-bind=rank_ldom", '"rank_ldom" is not one of'),
        ("--bind-to=,", '"," is not one of'),
        ("--mem=0", "sbatch"),
        ("--pernode", "--ppn 1"),
        ("-d 4", "--cpus-per-rank"),
    ],
)
def test_option_without_a_counterpart_is_refused(mpiexec, option, expected_text):
    mpiexec(f"{option} true").assert_failure(2, expected_text)


def test_mca_parameters_become_variables(mpiexec):
    result = mpiexec("--mca btl self,tcp -mca pml ^ucx -n 1 printenv OMPI_MCA_btl OMPI_MCA_pml")
    assert result.assert_success().stdout == "self,tcp\n^ucx\n"


def test_max_slots_limits_oversubscription(mpiexec, tmp_path):
    (tmp_path / "hosts").write_text("a slots=1 max_slots=1\nb slots=1 max_slots=3\n")
    lines = mpiexec("-f hosts --oversubscribe -n 3 ./model").assert_success().get_sorted_lines()
    assert lines == ["0 0 value", "1 1 value", "2 1 value"]
    mpiexec("-f hosts --oversubscribe -n 5 true").assert_failure(2, "max_slots, which add up to 4")
    mpiexec("-f hosts --ppn 2 true").assert_failure(2, "max_slots=1 of host a")


def test_max_slots_applies_to_a_spare_host(mpiexec, tmp_path):
    (tmp_path / "hosts").write_text("a slots=3\nb max_slots=2\n")
    mpiexec("-f hosts --spare-nodes 1 true").assert_failure(2, "spare host b has max_slots=2")
    mpiexec("-f hosts --spare-nodes 1 -n 2 true").assert_success()


def test_program_is_searched_in_the_working_directory_after_path(mpiexec, tmp_path):
    (tmp_path / "echo").symlink_to("model")
    assert mpiexec("-n 1 model").assert_success().stdout == "0 0 value\n"
    assert mpiexec("-n 1 echo from PATH").assert_success().stdout == "from PATH\n"
    mpiexec("-n 1 -wdir / model").assert_failure(127, "model")


def test_export_of_an_unset_variable_is_reported(mpiexec):
    assert "node7: it is not set" in mpiexec("-x node7 true").assert_success().stderr


def test_programs_between_colons_have_their_own_options(mpiexec, tmp_path):
    (tmp_path / "ocean").mkdir()
    result = mpiexec("-n 2 -env SETTING air ./model a : ./model b : -np 1 -wdir ocean pwd")
    expected_lines = [str(tmp_path / "ocean"), "0 0 air a", "1 0 air a", "2 1 value b"]
    assert result.assert_success().get_sorted_lines() == expected_lines


def test_programs_have_their_own_nodes_and_export_lists(mpiexec):
    result = mpiexec(
        "-l --kill-on-bad-exit=1 --cpu_bind=none --hint=nomultithread --nodes=1 --ntasks=1"
        " --export=ALL,SETTING=air ./model : --hint=nomultithread --nodes=1 --ntasks=3"
        " --ntasks-per-node=3 --cpus-per-task=2 --export=ALL ./model"
    )
    expected_lines = ["0: 0 0 air", "1: 1 1 value", "2: 2 1 value", "3: 3 1 value"]
    assert result.assert_success().get_sorted_lines() == expected_lines


def test_hosts_select_the_first_programs_node_from_a_host_file(mpiexec):
    result = mpiexec("-hostfile nodes -host b ./model : -genv SETTING all -n 3 ./model")
    assert result.assert_success().get_sorted_lines() == [
        "0 1 all",
        "1 0 all",
        "2 0 all",
        "3 1 all",
    ]


def test_this_machine_can_be_excluded_by_its_name(banyan):
    banyan.run_job("--exclude", socket.gethostname(), "true").assert_failure(2, "leaves none")


@pytest.mark.parametrize(("option", "expected_output"), [("-K", ""), ("-K0", "late\n")])
def test_kill_on_bad_exit(banyan, option, expected_output):
    delay_s = 1 if expected_output else 600
    result = banyan.run_job(option, "false", ":", "sh", "-c", f"sleep {delay_s}; echo late")
    assert (result.exit_status, result.stdout) == (1, expected_output)


def test_srun_link_reads_short_options_as_srun_does(banyan):
    options = "--mpi=pmi2 --label -l -K -n 6 -N 2 -x n1 --cpu_bind=cores -c 2 -m plane=4"
    result = banyan.start_command(
        MPIEXEC.with_name("srun.banyan"),
        *f"--dry-run -w n[1-4]:4 {options} true".split(),
    ).wait_for_exit()
    rows = [line.split()[1:4] for line in result.assert_success().stdout.splitlines()]
    assert rows[1:] == [["n2", "0-3", "2"], ["n3", "4-5", "2"]]


def test_colon_after_a_double_dash_is_an_argument(mpiexec):
    assert mpiexec("-n 1 -- echo a : b").assert_success().stdout == "a : b\n"
    mpiexec("-n 1 echo a :").assert_failure(2, "use --")


def test_config_file(mpiexec, tmp_path):
    (tmp_path / "config").write_bytes(
        b'\xef\xbb\xbf# coupled\r\n-n 1 true\r\n\r\n-n 2\t./model "a  b" $(c) # comment\r\n'
        b'sh -c "sleep 0.3; echo late"'
    )
    lines = mpiexec("-l -configfile config").assert_success().get_sorted_lines()
    assert lines == ["1: 1 0 value a  b $(c)", "2: 2 1 value a  b $(c)", "3: late"]


def test_config_file_with_job_options_hosts_and_continued_lines(mpiexec, tmp_path):
    (tmp_path / "config").write_bytes(
        b"-l -genv SETTING all\r\n# no continuation \\\r\n-n 2 -host b \\\r\n  ./model x\\\r\ny\r\n"
        b"-host a ./model\r\n"
    )
    lines = mpiexec("-configfile config").assert_success().get_sorted_lines()
    assert lines == ["0: 0 1 all xy", "1: 1 1 all xy", "2: 2 0 all"]


@pytest.mark.parametrize(
    ("option", "line", "expected_text"),
    [
        (
            "-configfile",
            r"""printf [%s] {"k":"v"} x\.y it's "a b" #c""",
            r"""[{"k":"v"}][x\.y][it's][a b]""",
        ),
        ("--multi-prog", r"""0 printf '[%s]' #ff0000 "q" x\.y 'a b'""", '[#ff0000]["q"][x.y][a b]'),
    ],
)
def test_program_file_has_the_syntax_of_its_launcher(
    mpiexec, tmp_path, option, line, expected_text
):
    (tmp_path / "file").write_text(line)
    assert mpiexec(f"{option} file").assert_success().stdout == expected_text


def test_multi_program_placeholders_in_unordered_ranks_and_program_names(mpiexec, tmp_path):
    for rank in (1, 2):
        (tmp_path / f"task{rank}").symlink_to("/bin/echo")
    (tmp_path / "farm").write_text("3,0 echo \\\n %o 5%\n* ./task%t\n")
    lines = mpiexec("-l -n 4 --multi-prog farm %t").assert_success().get_sorted_lines()
    assert lines == ["0: 1 5% %t", "1: %t", "2: %t", "3: 0 5% %t"]


def test_multi_program_file_with_an_output_file_per_rank(mpiexec, tmp_path):
    (tmp_path / "farm").write_text("# tasks\n0,2 ./model %t-%o '%t' +%Y%%\n* echo %o\n")
    result = mpiexec("--multi-prog --output=mpmd.%j.%t.out -n 4 farm", SLURM_JOB_ID="77")
    assert result.assert_success().stdout == ""
    contents = [(tmp_path / f"mpmd.77.{rank}.out").read_text() for rank in range(4)]
    assert contents == ["0 0 value 0-0 %t +%Y%%\n", "0\n", "2 1 value 2-1 %t +%Y%%\n", "1\n"]


@pytest.mark.parametrize(
    ("options", "content", "expected_text"),
    [
        ("-n 3 --multi-prog", "0-1 true", "no program is given for ranks 2"),
        ("-n 1 --multi-prog", "0-1 true", "the job has 1 rank"),
        ("--multi-prog", "0-1 true\n1 true", "file:2: ranks 1 already"),
        ("--multi-prog", "* true\n1 true", "must be the last"),
        ("--multi-prog", "3-1 true", "file:1"),
        ("--multi-prog", "# empty", "contains no program"),
        ("-configfile", "-n 1 true\n-n 1 echo 'a", "file:2: the quote"),
        ("-configfile", "-n 1 echo 'a b'", "put double quotes around"),
        ("-configfile", '-n 1 echo --title="a b"', "put double quotes around"),
        ("--multi-prog", '0 echo "a b"', "use single quotes"),
        ("--multi-prog", "0 echo a # comment", "a comment needs a line of its own"),
        ("-configfile", "-n 1 true\n-l true", "file:2: --label applies to the whole job"),
        ("-configfile", "-n 1 true\n-ppn 1", "file:2: a program is missing"),
        ("-configfile", "-n 1 echo \\ \nword", "file:1: blanks follow the backslash"),
        ("-configfile", "-n 1 echo \\\n", "cannot end with a backslash"),
        ("-n 3 -configfile", "-host a true\n-host b true", "-n 3 differs"),
        ("--multi-prog", "0,0 true", "ranks 0 already"),
    ],
)
def test_invalid_program_file_is_refused(mpiexec, tmp_path, options, content, expected_text):
    (tmp_path / "file").write_text(content)
    mpiexec(f"{options} file").assert_failure(2, expected_text)


def test_dry_run_prints_the_placement_and_starts_nothing(mpiexec, mock_ssh, tmp_path):
    result = mpiexec("--dry-run --output log -m cyclic -n 3 --depth 4 air : -n 1 ocean")
    assert result.assert_success().stdout == (
        "NODE  HOST  RANKS  CPUS_PER_RANK  PROGRAM\n"
        "0     a     0,2    4              air\n"
        "1     b     1      4              air\n"
        "1     b     3      1              ocean\n"
    )
    assert not mock_ssh.get_contacted_hosts()
    assert not (tmp_path / "log").exists()


@pytest.mark.parametrize(
    ("variables", "content", "expected_rows"),
    [
        (
            {"SLURM_JOB_NODELIST": "nid[0009-0010],gpu7", "SLURM_TASKS_PER_NODE": "128(x2),64"},
            "",
            ["nid0009 0-127", "nid0010 128-255", "gpu7 256-319"],
        ),
        (
            {
                "SLURM_JOB_NODELIST": "b,a",
                "SLURM_TASKS_PER_NODE": "8,1",
                "SLURM_JOB_CPUS_PER_NODE": "8(x2)",
            },
            "",
            ["b 0-3", "a 4"],
        ),
        ({"PBS_NODEFILE": "file"}, "b\na\nb\n", ["b 0-1", "a 2"]),
        ({"LSB_DJOB_HOSTFILE": "file"}, "b\r\nb\r\na\r\n", ["b 0-1", "a 2"]),
        ({"LSB_MCPU_HOSTS": "b 1 a 64 b 2 "}, "", ["b 0-2", "a 3-66"]),
        ({"PE_HOSTFILE": "file"}, "b 2 all.q@b UNDEFINED\na 1 all.q@a 0,0:0,1\n", ["b 0-1", "a 2"]),
    ],
)
def test_allocation(banyan, tmp_path, variables, content, expected_rows):
    (tmp_path / "file").write_text(content)
    result = banyan.run_job("--dry-run", "--depth=2", "true", environment=variables, cwd=tmp_path)
    rows = [" ".join(line.split()[1:3]) for line in result.assert_success().stdout.splitlines()]
    assert rows[1:] == expected_rows


@pytest.mark.parametrize(
    ("options", "expected_rows"),
    [
        ("-n 3 --depth 4 air : -n 5 sea", ["n1 0-1", "n2 2", "n2 3-6", "n3 7"]),
        ("-n 3 --depth 4 air : --nodes 1 -n 5 sea", ["n1 0-1", "n2 2", "n3 3-7"]),
        ("--ppn 8 -n 3 --depth 4 air : -n 5 sea", ["n1 0-2", "n1 3-7"]),
        ("-n 7 --depth 4 air : -n 1 sea", ["n1 0-6", "n1 7"]),
    ],
)
def test_programs_with_different_cpu_counts_fill_the_cpus_of_a_node(banyan, options, expected_rows):
    variables = {
        "SLURM_JOB_NODELIST": "n[1-3]",
        "SLURM_TASKS_PER_NODE": "8(x3)",
        "SLURM_JOB_CPUS_PER_NODE": "8(x3)",
    }
    result = banyan.run_job("--dry-run", *options.split(), environment=variables)
    rows = [" ".join(line.split()[1:3]) for line in result.assert_success().stdout.splitlines()]
    assert rows[1:] == expected_rows


def test_inconsistent_allocation_is_refused_unless_it_is_unused(banyan):
    variables = {"SLURM_JOB_NODELIST": "a,b", "SLURM_TASKS_PER_NODE": "4(x3)"}
    result = banyan.run_job("--dry-run", "true", environment=variables)
    result.assert_failure(2, "SLURM_TASKS_PER_NODE", "3 hosts")
    banyan.run_job("--local-nodes", 1, "true", environment=variables).assert_success()
