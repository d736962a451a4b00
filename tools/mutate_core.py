#!/usr/bin/python3
"""Plants bugs in a scratch copy of src/core, and checks that a test catches each one."""

import argparse
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parent.parent
SEED_COUNT = "200"


def copy_sources(directory: Path) -> None:
    command = ["git", "ls-files", "--cached", "--others", "--exclude-standard"]
    for name in subprocess.check_output(command, cwd=REPOSITORY, text=True).splitlines():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(REPOSITORY / name, directory / name)


def build_target(directory: Path, target: str, job_count: int) -> None:
    command = ["ninja", "--quiet", f"-j{job_count}", target]
    subprocess.run(command, cwd=directory / "build", check=True)


def find_failed_test(directory: Path, program: str, test_name: str, job_count: int) -> str:
    """Builds a unit test program. Returns test_name if that test fails, or an empty string."""
    build_target(directory, program, job_count)
    command = [f"{directory}/build/tests/{program}", f"--gtest_filter=*.{test_name}*"]
    result = subprocess.run(command, stdout=subprocess.DEVNULL, check=False)
    return test_name if result.returncode != 0 else ""


def find_violation(
    directory: Path, cases: list[str], job_count: int, seed_count: str = SEED_COUNT
) -> str:
    """Builds and runs the simulator. Returns its first violation, or an empty string."""
    build_target(directory, "banyan-simulate", job_count)
    command = [
        f"{directory}/build/tests/banyan-simulate",
        f"--count={seed_count}",
        "--case",
        *cases,
    ]
    result = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False)
    for line in result.stdout.splitlines():
        if line.startswith("FAILED "):
            return line.removeprefix("FAILED ")
    result.check_returncode()
    return ""


def check_mutation(directory: Path, mutation: dict[str, str], job_count: int) -> bool:
    """Returns whether a test reports the violation that the mutation expects."""
    path = directory / "src/core" / mutation["file"]
    original_text = path.read_text()
    if original_text.count(mutation["old"]) != 1:
        print(f"STALE {mutation['name']}: {mutation['file']} must contain {mutation['old']!r} once")
        return False
    path.write_text(original_text.replace(mutation["old"], mutation["new"]))
    if "unit_test" in mutation:
        violation = find_failed_test(
            directory, mutation["unit_test"], mutation["expected"], job_count
        )
    else:
        violation = find_violation(
            directory, [mutation["case"]], job_count, mutation.get("seed_count", SEED_COUNT)
        )
    path.write_text(original_text)
    is_caught = violation.startswith(mutation["expected"])
    print(f"{'caught' if is_caught else 'MISSED'} {mutation['name']}: {violation}", flush=True)
    return is_caught


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=4, help="parallel compiler processes")
    parser.add_argument("--name", default="", help="a regular expression that selects mutations")
    arguments = parser.parse_args()
    job_count = arguments.jobs
    table = tomllib.loads((REPOSITORY / "tests/simulation/mutations.toml").read_text())
    mutations = [entry for entry in table["mutation"] if re.search(arguments.name, entry["name"])]
    with tempfile.TemporaryDirectory(prefix="banyan-mutants-") as directory_name:
        directory = Path(directory_name)
        copy_sources(directory)
        subprocess.check_output(
            ["cmake", "--preset=release", "-DCMAKE_CXX_FLAGS=-w"], cwd=directory
        )
        cases = sorted({mutation["case"] for mutation in mutations if "case" in mutation})
        if cases and (violation := find_violation(directory, cases, job_count)):
            sys.exit(f"the code fails without a mutation: {violation}")
        caught_count = sum(check_mutation(directory, mutation, job_count) for mutation in mutations)
    print(f"{caught_count} of {len(mutations)} mutations were caught")
    return 0 if caught_count == len(mutations) else 1


if __name__ == "__main__":
    sys.exit(main())
