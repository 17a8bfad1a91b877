"""Tests that the gates of scripts/check and scripts/test hide no failure."""

import json
import shutil
import sys

import pytest

from checking import cache, stages
from checking.stages import Stage, run_stages
from support.cluster import REPOSITORY_DIRECTORY, run_program


@pytest.fixture(autouse=True)
def redirect_output(monkeypatch, tmp_path):
    monkeypatch.setattr(cache, "CACHE_DIRECTORY", tmp_path / "cache")
    monkeypatch.setenv("KESTREL_RESULT_CACHE", str(tmp_path / "cache"))
    monkeypatch.setattr(stages, "LOG_DIRECTORY", tmp_path / "logs")


def read_statuses(capsys):
    table = capsys.readouterr().out.split("CPU seconds\n")[1]
    return [line.split()[1] for line in table.splitlines()]


def test_failure_skips_only_the_stages_that_need_its_output(capsys):
    assert run_stages([Stage("first", ["false"]),
                       Stage("dependent", ["true"], prerequisites=["first"]),
                       Stage("later", ["true"], predecessors=["first"], is_background=True)]) == 1
    assert read_statuses(capsys) == ["FAILED", "SKIPPED", "passed", "FAILED"]


def test_only_a_pass_with_the_same_input_is_reused(capsys, tmp_path):
    path = tmp_path / "input"
    stage = Stage("search", ["grep", "right", str(path)], input_paths=[path])
    for text, expected_status in [("right", "passed"), ("right", "cached"), ("wrong", "FAILED"),
                                  ("wrong", "FAILED"), ("right", "cached")]:
        path.write_text(text)
        run_stages([stage])
        assert read_statuses(capsys)[0] == expected_status


def test_pass_is_not_stored_if_an_input_changed_during_the_check(tmp_path):
    path = tmp_path / "input"
    path.write_text("before")
    entry = cache.CacheEntry([], [path])
    path.write_text("after")
    entry.store_output()
    assert entry.load_output() is None


@pytest.mark.parametrize("options", [[], ["--only", "src/answer.h"]], ids=["all", "header"])
def test_clang_tidy_runs_again_after_a_header_changes(tmp_path, options):
    def run_check_tidy(**keyword_arguments):
        return run_program(sys.executable, "scripts/check-tidy", *options, cwd=tmp_path,
                           **keyword_arguments).stdout

    shutil.copytree(REPOSITORY_DIRECTORY / "scripts", tmp_path / "scripts")
    shutil.copy(REPOSITORY_DIRECTORY / ".clang-tidy", tmp_path)
    build_directory, source_path = tmp_path / "build/release", tmp_path / "src/answer.cpp"
    build_directory.mkdir(parents=True)
    source_path.parent.mkdir()
    source_path.write_text('#include "answer.h"\n')
    (build_directory / "compile_commands.json").write_text(json.dumps(
        [{"file": str(source_path), "command": f"c++ -o answer.o -c {source_path}"}]))

    source_path.with_suffix(".h").write_text("int get_answer();\n")
    assert run_check_tidy() == "0 of 1 units failed; 0 had passed before\n"
    assert run_check_tidy() == "0 of 1 units failed; 1 had passed before\n"
    source_path.with_suffix(".h").write_text("int GetAnswer();\n")
    for _ in range(2):
        assert "readability-identifier-naming" in run_check_tidy(expected_exit_code=1)
