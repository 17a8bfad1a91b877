"""Tests the exit code of scripts/check-mutants, with shell scripts in place of the simulator."""

import importlib.machinery
import sys
import types

import pytest

from checking import cache
from support.cluster import REPOSITORY_DIRECTORY

# The arguments of a mutant's simulator are --seed N --only CHECK.
FAIL_FROM_SEED_3 = '[ "$2" -lt 3 ] || { echo "seed $2: $4: violated"; exit 1; }'
CRASH = "kill -KILL $$"
HANG = "exec sleep 600"


@pytest.mark.parametrize("original_script, mutant_script, expected_exit_code, expected_text", [
    ("", FAIL_FROM_SEED_3, 0, "(seed 3)"),
    ("", f'[ "$2" != 2 ] || {CRASH}; {FAIL_FROM_SEED_3}', 1, "the simulator exited before"),
    (CRASH, FAIL_FROM_SEED_3, 1, "seed 3 fails without the mutant too"),
    ("", f'[ "$2" != 2 ] || {HANG}; {FAIL_FROM_SEED_3}', 1, "seed 2 did not end within 5 s"),
], ids=["no_crash", "mutant_crash", "original_crash", "mutant_hang"])
def test_simulator_crash_fails_the_run(monkeypatch, capsys, tmp_path, original_script,
                                       mutant_script, expected_exit_code, expected_text):
    def write_simulator(directory, script):
        path = directory / "simulator"
        path.write_text(f"#!/bin/sh\n{script}\n")
        path.chmod(0o700)
        return path

    module = types.ModuleType("check_mutants")
    module.__file__ = str(REPOSITORY_DIRECTORY / "scripts/check-mutants")
    monkeypatch.setattr(sys, "dont_write_bytecode", True)
    importlib.machinery.SourceFileLoader(module.__name__, module.__file__).exec_module(module)
    module.SIMULATOR = write_simulator(tmp_path, original_script)
    module.SEED_TIMEOUT_SECONDS = 5
    module.build_original = lambda: module.OriginalBuild({}, [])
    module.build_mutant = lambda _, __, directory: write_simulator(directory, mutant_script)
    monkeypatch.setattr(cache, "CACHE_DIRECTORY", tmp_path / "cache")
    monkeypatch.setattr(sys, "argv", ["check-mutants", "--mutant", "ignore_stream_silence"])
    for _ in range(2):  # The second run has the cache of the first.
        assert module.main() == expected_exit_code
        assert expected_text in capsys.readouterr().out
