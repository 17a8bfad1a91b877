"""An empty shell variable on a command line is refused, whatever its spelling."""

import os
import re

import pytest

from support.cluster import BUILD_DIRECTORY, run_kestrel, run_program
from support.risk_desk import RiskDesk


def list_options(*command):
    """Yield (command, option name, whether it takes a value) from --help, with subcommands."""
    help_text, _, subcommands = run_program(*command, "--help").stdout.partition("Subcommands:")
    for name, type_name in re.findall(r"^  (--[a-z-]+)( [A-Z]+[A-Z/])?", help_text, re.MULTILINE):
        yield command, name, bool(type_name)
    for name in re.findall(r"^  ([a-z-]+)", subcommands, re.MULTILINE):
        yield from list_options(*command, name)


@pytest.mark.parametrize("program, min_option_count", [("kestrel", 300), ("kestrel-fix", 9)])
def test_every_option_refuses_an_empty_value(program, min_option_count, tmp_path):
    options = list(list_options(BUILD_DIRECTORY / program))
    assert len(options) >= min_option_count
    for command, name, takes_value in options:
        cases = [([f"{name}="], "empty")]
        if takes_value:
            cases += [([name, ""], "empty"), ([name], "missing")]
        for arguments, expected_problem in cases:
            # If the option consumes the first --help, the second keeps the command from running.
            result = run_program(*command, *arguments, "--help", "--help", expected_exit_code=1,
                                 cwd=tmp_path)
            assert f"{name}: the value is {expected_problem}" in result.stderr


@pytest.mark.parametrize("arguments, expected_error", [
    (["cluster", "init", ""], 'argument 3, after "init", is empty'),
    (["cluster", "init", "--", ""], 'argument 4, after "--", is empty'),
    (["cluster", "down", "exchange", "--force", ""], 'argument 5, after "--force", is empty'),
    (["cluster", "init", "exchange", "--hosts=127.0.0.1,,"], "has an empty element"),
    (["cluster", "init", "exchange", "--hosts", "=127.0.0.1"], "has an empty name or address"),
    (["day", "show", "--url", ",", "--json"], '--url: "," has an empty element'),
    (["day", "end", "--reason"], "--reason: 1 required"),
    (["account", "kill"], "account_id is required"),
])
def test_usage_error_exits_with_1_and_writes_nothing(arguments, expected_error, tmp_path):
    assert expected_error in run_kestrel(*arguments, expected_exit_code=1, cwd=tmp_path).stderr
    assert not list(tmp_path.iterdir())


def test_action_applies_only_with_its_stated_values(start_exchange):
    cluster = start_exchange()
    desk = RiskDesk(cluster)
    environment = os.environ | {"KESTREL_CONFIG": str(cluster.directory), "KESTREL_ADMIN_URL": "",
                                "KESTREL_ADMIN_TOKEN": ""}
    for options in [["--reason=", "--request-id=wire-7"], ["--reason", "--request-id=wire-7"],
                    ["--config", ""]]:
        run_kestrel("account", "deposit", 1, 500, *options, env=environment, expected_exit_code=1)
    assert desk.fetch_audit_records() == []

    for options in [["--reason=--json"], ["--reason", "--force was used"], ["--reason", "-5,,"],
                    ["--reason=a="], ["--reason", "account"]]:
        run_kestrel("account", "deposit", 1, 500, *options, env=environment)
        record, = desk.fetch_audit_records("--limit=1")
        assert record["arguments"]["reason"] == options[-1].removeprefix("--reason=")


def test_new_generation_refuses_a_source_that_does_not_exist(start_exchange, tmp_path):
    cluster = start_exchange()
    cluster.run_command("down")
    sources = [f"--source={path}" for path in cluster.directory.glob("data/sequencer-?")]
    for name in ["engine-0-2", "admin-1"]:
        path = tmp_path / "mistyped" / name
        result = run_kestrel("cluster", "new-generation", cluster.directory, *sources,
                             f"--source={path}", "--accept-data-loss", expected_exit_code=1)
        assert str(path) in result.stderr


def test_unknown_command_is_named():
    result = run_kestrel("account", "delete", "1", expected_exit_code=1)
    assert '"delete" is not a command of account' in result.stderr
