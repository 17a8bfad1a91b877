"""Runs the stages of a gate in parallel, and reports the result and the time of each."""

import argparse
import os
import re
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Sequence
from concurrent.futures import Future, ThreadPoolExecutor, wait
from dataclasses import dataclass
from pathlib import Path

from . import ROOT_DIRECTORY
from .cache import CacheEntry

LOG_DIRECTORY = ROOT_DIRECTORY / "build" / "logs"
INTERRUPTED = threading.Event()


@dataclass(frozen=True)
class Stage:
    name: str
    command: Sequence[str]
    # Earlier stages whose output this one uses. It does not run if one of them fails.
    prerequisites: Sequence[str] = ()
    # Earlier stages that only have to end first, because they would compete for CPUs or memory.
    predecessors: Sequence[str] = ()
    # Runs at the lowest priority. Only for stages that have no timeout.
    is_background: bool = False
    # Every file that the command reads. If given, a pass is reused until one of them changes.
    input_paths: Sequence[Path] = ()


@dataclass(frozen=True)
class StageResult:
    status: str  # "passed", "cached", "FAILED" or "SKIPPED".
    elapsed_seconds: float = 0
    cpu_seconds: float = 0  # Of the command and the descendants that it has waited for.

    @property
    def is_success(self) -> bool:
        return self.status in ("passed", "cached")


def make_pytest_command(worker_count: int, *tests: str) -> list[str]:
    return [sys.executable, "-m", "pytest", "--quiet", "--durations=10",
            f"--numprocesses={worker_count}", *tests]


def run_command(stage: Stage, log_path: Path) -> StageResult:
    entry = None
    if stage.input_paths:
        entry = CacheEntry(list(stage.command), [Path(__file__), *stage.input_paths])
    if entry and (output := entry.load_output()) is not None:
        log_path.write_text(output)
        return StageResult("cached")

    prefix = ["chrt", "--idle", "0"] if stage.is_background else []
    start_time = time.monotonic()
    with log_path.open("w") as log:
        process = subprocess.Popen([*prefix, *stage.command], cwd=ROOT_DIRECTORY,
                                   stdin=subprocess.DEVNULL, stdout=log, stderr=log)
    _, process.returncode, usage = os.wait4(process.pid, 0)
    if entry and process.returncode == 0:
        entry.store_output(log_path.read_text())
    return StageResult("FAILED" if process.returncode else "passed", time.monotonic() - start_time,
                       usage.ru_utime + usage.ru_stime)


def select_log_lines(log_path: Path, result: StageResult) -> list[str]:
    """Return the output of a failure, or the summary of a pass, without Ninja's progress."""
    lines = [line for line in log_path.read_text(errors="replace").splitlines()
             if not re.match(r"\[\d+/\d+\] ", line)]
    if result.is_success:
        return [line for line in lines[-20:] if re.search(r"^\d+%? .*(passed|caught)", line)]
    return lines


def run_stage(stage: Stage, earlier_results: dict[str, Future[StageResult]]) -> StageResult:
    """Wait for those prerequisites and predecessors that are selected, then run `stage`."""
    def select_results(names: Sequence[str]) -> list[Future[StageResult]]:
        return [earlier_results[name] for name in names if name in earlier_results]

    wait(select_results(stage.predecessors))
    is_ready = all(future.result().is_success for future in select_results(stage.prerequisites))
    if not is_ready or INTERRUPTED.is_set():
        return StageResult("SKIPPED")
    log_path = LOG_DIRECTORY / f"{stage.name}.log"
    result = run_command(stage, log_path)
    print(f"{stage.name}: {result.status} after {result.elapsed_seconds:.0f} s",
          *select_log_lines(log_path, result), sep="\n", flush=True)
    return result


def run_stages(stages: Sequence[Stage]) -> int:
    """Return the exit code of the gate."""
    LOG_DIRECTORY.mkdir(parents=True, exist_ok=True)
    print(f"The output of each stage is in {LOG_DIRECTORY}.", flush=True)
    start_time = time.monotonic()
    futures: dict[str, Future[StageResult]] = {}
    with ThreadPoolExecutor(len(stages)) as executor:
        for stage in stages:
            futures[stage.name] = executor.submit(run_stage, stage, dict(futures))
    results = {name: future.result() for name, future in futures.items()}

    print(f"\n{'Stage':<14}{'Result':<9}{'Seconds':>8}{'CPU seconds':>13}")
    for name, result in results.items():
        print(f"{name:<14}{result.status:<9}"
              f"{result.elapsed_seconds:>8.0f}{result.cpu_seconds:>13.0f}")
    is_success = all(result.is_success for result in results.values())
    print(f"{'total':<14}{'passed' if is_success else 'FAILED':<9}"
          f"{time.monotonic() - start_time:>8.0f}")
    return 0 if is_success else 1


def run_gate(program_name: str, description: str, stages: Sequence[Stage]) -> int:
    """Run the stages that the command line selects, and return the exit code."""
    names = [stage.name for stage in stages]
    parser = argparse.ArgumentParser(program_name, description=description)
    parser.add_argument("names", nargs="*", metavar="STAGE",
                        help=f"run only these stages, and their prerequisites: {', '.join(names)}")
    selected_names = set(parser.parse_args().names or names)
    if unknown_names := selected_names.difference(names):
        parser.error(f"unknown stage {min(unknown_names)}; the stages are {', '.join(names)}")
    for stage in reversed(stages):
        if stage.name in selected_names:
            selected_names.update(stage.prerequisites)
    # The terminal also sends SIGINT to the running stages. No other stage may start then.
    signal.signal(signal.SIGINT, lambda *_: INTERRUPTED.set())
    return run_stages([stage for stage in stages if stage.name in selected_names])
