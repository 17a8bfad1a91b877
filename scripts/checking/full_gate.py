"""The complete gate: every check except ThreadSanitizer, the fuzzer and the larger models."""

import sys

from . import CPU_COUNT, ROOT_DIRECTORY
from .merge_gate import list_smoke_tests
from .stages import Stage, make_pytest_command, run_gate

# Each pytest worker runs a whole cluster.
WORKER_COUNT = (CPU_COUNT + 3) // 4
PACKAGE_TARGETS = ["kestrel", "kestrel-fix", "failover_client", "fix_initiator"]
PACKAGE_TESTS = [f"tests/cluster/test_{name}.py" for name in ("package", "bench", "crash_recovery")]
MODEL_PATHS = [ROOT_DIRECTORY / "scripts/check-models", *ROOT_DIRECTORY.glob("models/*")]


def make_ctest_command(directory: str) -> list[str]:
    return ["ctest", "--test-dir", directory, "--parallel", str(CPU_COUNT), "--output-on-failure",
            "--no-tests=error"]


def list_small_host_predecessors(name: str) -> list[str]:
    """A small host runs one stage with timeouts at a time, so that none delays another's nodes."""
    return [name] if CPU_COUNT < 16 else []


# The background stages get the CPU time that the others leave. The ASan build is first among them,
# because its slowest test takes minutes on one CPU.
STAGES = [
    Stage("build", ["scripts/build", "all"]),
    Stage("lint", ["scripts/lint"], is_background=True),
    Stage("models", ["scripts/check-models"], is_background=True, input_paths=MODEL_PATHS),
    Stage("unit", make_ctest_command("build/release"), prerequisites=["build"]),
    Stage("cluster", make_pytest_command(WORKER_COUNT, "tests/cluster"),
          prerequisites=["build"], predecessors=["unit"]),
    Stage("python", make_pytest_command(WORKER_COUNT, "clients/python"), predecessors=["cluster"]),
    # No workers: these tests share one recorded run.
    Stage("audit", make_pytest_command(0, "tests/audit"), prerequisites=["build"],
          predecessors=["unit", *list_small_host_predecessors("python")]),
    Stage("asan-build", ["scripts/build", "--preset", "asan", "tests/unit/all"],
          predecessors=["build"], is_background=True),
    Stage("asan", make_ctest_command("build/asan/tests/unit"), prerequisites=["asan-build"],
          predecessors=["unit", *list_small_host_predecessors("audit")]),
    Stage("profile-build", ["scripts/build", "--preset", "instrumented"],
          predecessors=["asan-build"], is_background=True),
    # Its training load polls, so it must not run beside the tests that have timeouts.
    Stage("package-build", ["scripts/build-optimized", *PACKAGE_TARGETS],
          prerequisites=["profile-build"], predecessors=["python", "audit"]),
    Stage("package", ["env", "KESTREL_BUILD_DIRECTORY=build/optimized",
                      *make_pytest_command(WORKER_COUNT, *list_smoke_tests(), *PACKAGE_TESTS)],
          prerequisites=["package-build"]),
    Stage("tidy", ["scripts/check-tidy"],
          prerequisites=["build"], predecessors=["asan-build"], is_background=True),
    Stage("mutants", ["scripts/check-mutants"],
          prerequisites=["build"], predecessors=["asan-build"], is_background=True),
]

if __name__ == "__main__":
    sys.exit(run_gate("scripts/test", __doc__, STAGES))
