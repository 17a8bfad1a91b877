"""The gate for each merge. It lints only the files that differ from the branch main."""

import subprocess
import sys

from . import CPU_COUNT, ROOT_DIRECTORY
from .stages import Stage, make_pytest_command, run_gate


def run_git(*arguments: str) -> str:
    return subprocess.check_output(["git", *arguments], cwd=ROOT_DIRECTORY, text=True)


def list_changed_files() -> list[str]:
    """Return the files that this branch has added or changed, whether committed or not."""
    output = run_git("diff", "-z", "--name-only", "--diff-filter=d", "--merge-base", "main")
    output += run_git("ls-files", "-z", "--others", "--exclude-standard")
    return output.split("\0")[:-1]


def list_smoke_tests() -> list[str]:
    lines = (ROOT_DIRECTORY / "tests/cluster/smoke_tests.txt").read_text().splitlines()
    return [f"tests/cluster/{line}" for line in lines if line and not line.startswith("#")]


def main() -> int:
    changed_files = list_changed_files()
    return run_gate("scripts/check", __doc__, [
        Stage("lint", ["scripts/lint", "--only", *changed_files]),
        Stage("mutants", ["scripts/check-mutants", "--dry-run"]),
        Stage("build", ["scripts/build", "all"]),
        Stage("unit", ["scripts/check-units"], prerequisites=["build"]),
        Stage("smoke", make_pytest_command((CPU_COUNT + 1) // 2, *list_smoke_tests()),
              prerequisites=["build"], predecessors=["unit"]),
        Stage("tidy", ["scripts/check-tidy", "--only", *changed_files],
              prerequisites=["build"], predecessors=["smoke"]),
    ])


if __name__ == "__main__":
    sys.exit(main())
