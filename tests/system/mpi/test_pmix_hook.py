"""The preloaded hook: programs run as without banyan, and each shared libpmix gets its client."""

import platform
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from harness import BANYAN, BUILD_DIRECTORY
from harness.mpi import ALL_COMPILERS, compile_program, compile_source, describe_ranks

pytestmark = pytest.mark.release_only
LOST_HOOK_MESSAGE = "a wrapper of rank 0 has removed banyan's entry from LD_PRELOAD"
SHARED = ("-shared", "-fPIC")
# libpmix's own client starts a thread, and banyan's does not.
PMIX_SOURCE = """
    #include <sys/stat.h>
    #include <stdio.h>
    int PMIx_Init(void*, void*, long), PMIx_Finalize(void*, long);
    int (*finalize_pmix)(void*, long) = PMIx_Finalize;
    int main(void) {
      struct stat threads;
      if (PMIx_Init(0, 0, 0) != 0 || stat("/proc/self/task", &threads) != 0) return 1;
      puts(threads.st_nlink == 3 ? "own" : "system");
      return finalize_pmix(0, 0);
    }
"""
PLUGIN_HOST_SOURCE = """
    #include <dlfcn.h>
    #include <stdlib.h>
    int main(int argc, char** argv) {
      dlclose(dlopen(argv[1], RTLD_LAZY));
      return ((int (*)(void))dlsym(dlopen(argv[1], atoi(argv[2])), "main"))();
    }
"""


@pytest.fixture(autouse=True)
def select_own_client(mpi):
    mpi.pmix_client = "auto"


@pytest.fixture(scope="module")
def libpmix():
    command = ["cc", "-print-file-name=libpmix.so.2"]
    return Path(subprocess.check_output(command, text=True).strip()).resolve()


@pytest.fixture(scope="module")
def pmix_program(tmp_path_factory, libpmix):
    return compile_source(PMIX_SOURCE, tmp_path_factory.mktemp("pmix") / "program", libpmix)


def assert_own_client(mpi, *command, **options):
    result = mpi.run_job("-n", 1, *command, **options).assert_success()
    assert (result.stdout, result.stderr) == ("own\n", "")


def compile_tls_library(directory, size):
    source = f"""
        static __thread char bytes[{size}] __attribute__((tls_model("initial-exec")));
        char* get_bytes(void) {{ return bytes; }}
    """
    return compile_source(source, directory / f"libtls{size}.so", "-shared", "-fPIC")


def compile_tls_program(source, directory, size):
    library = compile_tls_library(directory, size)
    return compile_source(source, directory / "program", "-Wl,--no-as-needed", library)


def test_program_tells_the_clients_apart(mpi, pmix_program):
    mpi.pmix_client = "system"
    assert mpi.run_job("-n", 1, pmix_program).assert_success().stdout == "system\n"


@pytest.mark.parametrize(
    "options",
    [
        "-Wl,-z,now -fno-plt",
        "-no-pie -fno-pie",
        "-pg",
        "-fsanitize=address",
        "-fsanitize=address -static-libasan",
        "-fsanitize=thread",
    ],
)
def test_linked_program_gets_the_client(mpi, tmp_path, libpmix, options):
    source = PMIX_SOURCE + 'const char* __asan_default_options(void) { return "detect_leaks=0"; }'
    program = compile_source(source, tmp_path / "program", libpmix, *options.split())
    assert_own_client(mpi, "env", f"--chdir={tmp_path}", "setarch", "-R", program)
    assert (tmp_path / "gmon.out").exists() == (options == "-pg")


@pytest.mark.parametrize(
    ("flags", "options"), [(1, ()), (2 | 8, ()), (2, ("-pg",))], ids=["lazy", "deepbind", "gprof"]
)
def test_plugin_gets_the_client(mpi, tmp_path, libpmix, flags, options):
    plugin = compile_source(PMIX_SOURCE, tmp_path / "plugin.so", *SHARED, libpmix)
    program = compile_source(PLUGIN_HOST_SOURCE, tmp_path / "program", *options)
    assert_own_client(mpi, "env", f"--chdir={tmp_path}", program, plugin, flags)


def test_dlsym_finds_the_client_only_in_libpmix(mpi, libpmix):
    script = (
        "import ctypes, os, sys\n"
        "assert not hasattr(ctypes.CDLL(None), 'PMIx_Init')\n"
        "pmix = ctypes.CDLL(sys.argv[1])\n"
        "assert pmix.PMIx_Init(None, None, None) == 0\n"
        "print('own' if len(os.listdir('/proc/self/task')) == 1 else 'system')\n"
        "assert pmix.PMIx_Finalize(None, None) == 0"
    )
    assert_own_client(mpi, sys.executable, "-c", script, libpmix)


def test_renamed_libpmix_in_a_run_path_gets_the_client(mpi, tmp_path, libpmix):
    """As in a Python wheel."""
    library = tmp_path / "libpmix-a.so"
    library.write_bytes(libpmix.read_bytes().replace(b"libpmix.so.2\0", b"libpmix-a.so\0"))
    run_path = f"-Wl,--disable-new-dtags,-rpath,{tmp_path}"
    assert_own_client(mpi, compile_source(PMIX_SOURCE, tmp_path / "program", library, run_path))


@pytest.mark.parametrize(
    "wrapper",
    [
        ("env", "LD_PRELOAD=libm.so.6"),
        ("env", "-u", "LD_PRELOAD"),
        ("bash", "-c", 'LD_PRELOAD=libm.so.6 "$0"; exit'),
        ("env", "LD_BIND_NOW=1"),
        ("unshare", "--mount"),
        ("valgrind", "--quiet", "--tool=none"),
    ],
    ids=" ".join,
)
def test_program_behind_a_wrapper_gets_the_client(mpi, pmix_program, wrapper):
    assert_own_client(mpi, *wrapper, pmix_program)


@pytest.fixture(scope="module")
def static_wrapper(tmp_path_factory):
    source = """
        #include <stdlib.h>
        #include <unistd.h>
        int main(int argc, char** argv) {
          unsetenv("LD_PRELOAD");
          return execv(argv[1], argv + 1);
        }
    """
    return compile_source(source, tmp_path_factory.mktemp("static") / "wrapper", "-static")


def test_program_that_lost_the_hook_needs_the_option(mpi, static_wrapper, pmix_program):
    mpi.run_job("-n", 1, static_wrapper, pmix_program).assert_failure(125, LOST_HOOK_MESSAGE)
    mpi.pmix_client = "system"
    assert mpi.run_job("-n", 1, static_wrapper, pmix_program).assert_success().stdout == "system\n"


@pytest.mark.parametrize("library", ["openmpi", "openmpi4", "openmpi5"])
def test_open_mpi_runs_without_the_hook(mpi, tmp_path, static_wrapper, library):
    program = compile_program(ALL_COMPILERS[library], "scenarios.c", tmp_path)
    result = mpi.run_job("-n", 2, static_wrapper, program, "describe")
    assert result.assert_success().get_sorted_lines() == describe_ranks([[0, 1]])


def test_open_mpi_beside_another_pmix_caller_needs_the_hook(mpi, tmp_path, static_wrapper, libpmix):
    program = compile_program(ALL_COMPILERS["openmpi"], "scenarios.c", tmp_path)
    library = compile_source(PMIX_SOURCE, tmp_path / "caller.so", *SHARED, libpmix)
    command = (static_wrapper, "/usr/bin/env", f"LD_PRELOAD={library}", program, "describe")
    mpi.run_job("-n", 1, *command).assert_failure(125, LOST_HOOK_MESSAGE)


def test_program_after_a_task_prolog_gets_the_client(mpi, tmp_path, pmix_program):
    prolog = tmp_path / "prolog"
    prolog.write_text("#!/bin/sh\necho export LD_PRELOAD=libm.so.6\n")
    prolog.chmod(0o755)
    assert_own_client(mpi, "--task-prolog", prolog, pmix_program)


def test_each_exec_function_keeps_arguments_and_restores_the_hook(mpi, tmp_path, pmix_program):
    source = """
        #define _GNU_SOURCE
        #include <fcntl.h>
        #include <spawn.h>
        #include <stdlib.h>
        #include <sys/wait.h>
        #include <unistd.h>
        #define SCRIPT "echo $0 $# $LD_PRELOAD; [ -z $BANYAN_RANK ] || $1"
        #define ARGUMENTS "sh", "-c", SCRIPT, "first", program, (char*)0
        #define RUN(call) if (vfork() == 0) _exit(call); else wait(0)
        int main(int argc, char** argv) {
          char* program = argv[1];
          char* arguments[] = {ARGUMENTS};
          setenv("LD_PRELOAD", "libm.so.6", 1);
          RUN(execl("/bin/sh", ARGUMENTS));
          RUN(execlp("sh", ARGUMENTS));
          RUN(execle("/bin/sh", ARGUMENTS, environ));
          RUN(execv("/bin/sh", arguments));
          RUN(execvp("sh", arguments));
          RUN(execve("/bin/sh", arguments, environ));
          RUN(execvpe("sh", arguments, environ));
          RUN(fexecve(open("/bin/sh", O_RDONLY), arguments, environ));
          posix_spawn(0, "/bin/sh", 0, 0, arguments, environ), wait(0);
          posix_spawnp(0, "sh", 0, 0, arguments, environ), wait(0);
          return execve("/bin/sh", arguments, (char*[]){0});
        }
    """
    result = mpi.run_job("-n", 1, compile_source(source, tmp_path / "program"), pmix_program)
    assert result.assert_success().stdout == 10 * "first 1 libm.so.6\nown\n" + "first 1\n"


@pytest.mark.parametrize("value", [None, "", "libm.so.6", "libm.so.6: "])
def test_program_sees_the_value_that_its_caller_has_set(mpi, value):
    wrapper = ("env", "-u", "LD_PRELOAD") if value is None else ("env", f"LD_PRELOAD={value}")
    script = 'echo "[${LD_PRELOAD-None}]"; grep -c -m 1 pmix-hook /proc/$$/maps'
    result = mpi.run_job("-n", 1, *wrapper, "env", "sh", "-c", script).assert_success()
    assert (result.stdout, result.stderr) == (f"[{value}]\n1\n", "")


@pytest.mark.parametrize("wrapper", [(), ("env", "LD_PRELOAD=libm.so.6")], ids=["kept", "replaced"])
def test_system_and_popen_keep_the_command_and_the_hook(mpi, tmp_path, pmix_program, wrapper):
    source = """
        #include <stdio.h>
        #include <stdlib.h>
        int main(int argc, char** argv) {
          return !system(0) || system(argv[1]) != 3 << 8 || pclose(popen(argv[1], "w")) != 3 << 8;
        }
    """
    command = f"""echo $0 $# 'a  "b' "c'd" $LD_PRELOAD\n{pmix_program}; exit 3"""
    value = mpi.run_job("-n", 1, *wrapper, "printenv", "LD_PRELOAD").assert_success().stdout
    result = mpi.run_job("-n", 1, *wrapper, compile_source(source, tmp_path / "program"), command)
    assert result.assert_success().stdout == 2 * f"""sh 0 a  "b c'd {value}own\n"""


def test_tool_after_the_hook_gets_the_programs_execvp(mpi, tmp_path):
    source = """
        #include <unistd.h>
        int execvp(const char* name, char* const* arguments) { _exit(write(1, "tool\\n", 5) != 5); }
    """
    tool = compile_source(source, tmp_path / "tool.so", *SHARED)
    result = mpi.run_job("-n", 1, "sh", "-c", f"LD_PRELOAD=$LD_PRELOAD:{tool} env true")
    assert result.assert_success().stdout == "tool\n"


def test_prefix_with_separators_gets_the_client(mpi, tmp_path, pmix_program):
    prefix = tmp_path / "a b:$LIB"
    shutil.copytree(BUILD_DIRECTORY / "lib/banyan", prefix / "lib/banyan")
    (prefix / "bin").mkdir()
    assert_own_client(mpi, pmix_program, banyan=shutil.copy(BANYAN, prefix / "bin"))
    assert mpi.list_files() == []


def test_users_libraries_precede_the_hook_and_stale_entries_are_removed(mpi):
    entry = "/old/lib/banyan/preload/before-libasan.so/../$PLATFORM/pmix-hook.so"
    variables = {
        "LD_PRELOAD": f"{entry} libm.so.6",
        "LD_AUDIT": "/old/lib/banyan/audit/$PLATFORM/module.so",
    }
    command = ("sh", "-c", 'echo "${LD_PRELOAD%%/lib/banyan/*} [$LD_AUDIT]"')
    result = mpi.run_job("-n", 1, *(f"--genv={n}={v}" for n, v in variables.items()), *command)
    assert result.assert_success().stdout == f"libm.so.6:{BUILD_DIRECTORY.resolve()} []\n"


def test_ldd_lists_only_the_programs_libraries(mpi):
    output = mpi.run_job("-n", 1, "ldd", "/bin/true").assert_success().stdout
    assert ("libc.so" in output, "pmix-hook" in output) == (True, False)


def test_container_runtime_without_libc_calls_passes_no_hook(mpi, tmp_path):
    source = """
        #include <sys/syscall.h>
        #include <unistd.h>
        int main(int argc, char** argv, char** environment) {
          return syscall(SYS_execve, argv[1], argv + 1, environment);
        }
    """
    command = (compile_source(source, tmp_path / "apptainer"), "/usr/bin/printenv", "LD_PRELOAD")
    result = mpi.run_job("-n", 1, "-x", "LD_PRELOAD=libm.so.6", *command)
    assert result.assert_success().stdout == "libm.so.6\n"


def test_container_without_the_hook_gets_no_message(mpi):
    script = f"mount -t tmpfs tmpfs {BUILD_DIRECTORY}/lib && /bin/echo inside"
    result = mpi.run_job("-n", 1, "sh", "-c", 'unshare --mount sh -c "$0"; exit', script)
    assert (result.assert_success().stdout, result.stderr) == ("inside\n", "")


def test_users_audit_module_is_kept(mpi, tmp_path):
    source = """
        #include <unistd.h>
        unsigned la_version(unsigned version) { write(1, "audit\\n", 6); return 1; }
    """
    module = compile_source(source, tmp_path / "audit.so", "-shared", "-fPIC")
    result = mpi.run_job("-n", 1, "-x", f"LD_AUDIT={module}", "unshare", "--mount", "true")
    assert (result.assert_success().stdout, result.stderr) == (2 * "audit\n", "")


@pytest.mark.skipif(
    platform.machine() != "x86_64" or not Path("/lib/ld-linux.so.2").exists(),
    reason="needs the loader of 32-bit programs",
)
@pytest.mark.parametrize("wrapper", [(), ("env",), ("env", "-u", "LD_PRELOAD")], ids=" ".join)
def test_32_bit_program_gets_no_message(mpi, tmp_path, wrapper):
    source = 'void _start(void) { __asm__ volatile("int $0x80" : : "a"(1), "b"(0)); }'
    program = compile_source(source, tmp_path / "program", "-m32", "-nostdlib", "-pie", "-fPIE")
    assert mpi.run_job("-n", 1, *wrapper, program).assert_success().stderr == ""


@pytest.mark.parametrize(
    ("alignment", "tunables"), [(16, ""), (256, ""), (16, "glibc.malloc.check=0")]
)
def test_library_with_large_static_tls_loads(mpi, tmp_path, libpmix, alignment, tunables):
    """As jemalloc and TSan's runtime."""
    source = f"""
        __thread char bytes[100000]
            __attribute__((aligned({alignment}), tls_model("initial-exec")));
        char* get_bytes(void) {{ return bytes; }}
    """
    library = compile_source(source, tmp_path / "libtls.so", *SHARED)
    options = ("-Wl,--no-as-needed", library, libpmix)
    program = compile_source(PMIX_SOURCE, tmp_path / "program", *options)
    assert_own_client(mpi, "-x", f"GLIBC_TUNABLES={tunables}", program)


def test_valgrind_checks_a_program_with_large_tls(mpi, tmp_path):
    source = """
        #include <stdlib.h>
        int main(void) { *(volatile char*)(malloc(4) + 4) = 0; return 0; }
    """
    program = compile_tls_program(source, tmp_path, 4096)
    result = mpi.run_job("-n", 1, "valgrind", "--quiet", "--error-exitcode=9", program)
    assert (result.exit_status, "Invalid write of size 1" in result.stderr) == (9, True)


@pytest.mark.parametrize("option", [None, "", " -x"], ids=["link", "script", "script-with-option"])
def test_program_with_large_tls_keeps_its_name_and_arguments(mpi, tmp_path, option):
    source = """
        #include <stdio.h>
        #include <sys/auxv.h>
        #include <sys/prctl.h>
        int main(int argc, char** argv) {
          char name[16];
          prctl(PR_GET_NAME, name);
          printf("%s %s", name, (char*)getauxval(AT_EXECFN));
          for (int index = 0; index < argc; ++index) printf(" [%s]", argv[index]);
        }
    """
    program = compile_tls_program(source, tmp_path, 4096)
    alias = tmp_path / "alias"
    if option is None:
        alias.symlink_to(program)
    else:
        alias.write_text(f"#!{program}{option}\n")
        alias.chmod(0o755)
    command = (alias, "a b", alias)
    expected_output = subprocess.check_output(command, text=True)
    assert mpi.run_job("-n", 1, *command).assert_success().stdout.strip() == expected_output


def test_dlopen_keeps_its_reserve_of_static_tls(mpi, tmp_path):
    source = """
        #include <dlfcn.h>
        int main(int argc, char** argv) { return dlopen(argv[1], RTLD_NOW) == 0; }
    """
    command = (compile_tls_program(source, tmp_path, 500), compile_tls_library(tmp_path, 1400))
    subprocess.run(command, check=True)
    mpi.run_job("-n", 1, *command).assert_success()
