"""The manual's commands work as printed, and its links and reference tables match the code."""

import os
import re
import tomllib

from support.cluster import BUILD_DIRECTORY, REPOSITORY_DIRECTORY, run_kestrel, run_program
from support.risk_desk import RiskDesk

MANUAL_PATHS = [REPOSITORY_DIRECTORY / "README.md", *REPOSITORY_DIRECTORY.glob("docs/*.md")]
SOURCE_DIRECTORIES = ["benchmarks", "clients", "docs", "journal", "src", "tests", "tools"]


def read_page(relative_path):
    return (REPOSITORY_DIRECTORY / relative_path).read_text()


def list_steps(text):
    """Return each `sh` block, with the `text` block that directly follows it or else ""."""
    return re.findall(r"```sh\n(.*?)```(?:\n\n```text\n(.*?)```)?", text, re.DOTALL)


def list_anchors(path):
    headings = re.findall(r"^#+ (.*)", path.read_text(), re.MULTILINE)
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def list_broken_links(paths):
    broken_links = []
    for path in paths:
        for target, anchor in re.findall(r"\]\(([^):#\s]*)(?:#([^)\s]+))?\)", path.read_text()):
            target_path = path.parent / target if target else path
            if not target_path.exists() or (anchor and anchor not in list_anchors(target_path)):
                broken_links.append(f"{path}: {target}#{anchor}")
    return broken_links


class Shell:
    """Runs blocks of commands in one directory. Variables persist from one block to the next."""

    def __init__(self, directory):
        self._directory = directory
        self._environment = {"PATH": os.environ["PATH"], "PYTHONDONTWRITEBYTECODE": "1"}

    def run_commands(self, commands):
        output = run_program("bash", "-aeu", "-o", "pipefail", "-c", f"{commands}env -0 >variables",
                             cwd=self._directory, env=self._environment).stdout
        entries = (self._directory / "variables").read_text().split("\0")[:-1]
        self._environment = dict(entry.split("=", 1) for entry in entries)
        return output


def test_readme_and_quickstart_run_as_printed(tmp_path, watch_directory):
    (tmp_path / "build").mkdir()
    (tmp_path / "build/release").symlink_to(BUILD_DIRECTORY)
    for name in "clients", "examples":
        (tmp_path / name).symlink_to(REPOSITORY_DIRECTORY / name)
    build_command, start_commands = list_steps(read_page("README.md"))[0][0].split("\n", 1)
    assert build_command.split("#")[0].split() == ["scripts/build", "kestrel"]  # The gate runs it.

    shell = Shell(tmp_path)
    try:
        assert "http://" in shell.run_commands(start_commands)
    finally:
        watch_directory(tmp_path / "exchange")
    steps = list_steps(read_page("docs/quickstart.md"))
    assert any(expected_output for _, expected_output in steps)
    for commands, expected_output in steps:
        output = shell.run_commands(commands)
        assert not expected_output or output == expected_output, commands


def test_every_link_has_a_target():
    paths = list(REPOSITORY_DIRECTORY.glob("*.md"))
    for name in SOURCE_DIRECTORIES:
        paths += (REPOSITORY_DIRECTORY / name).rglob("*.md")
    assert list_broken_links(paths) == []


def test_every_printed_command_and_option_exists():
    group_names = re.findall(r"^  ([a-z-]+) ", run_kestrel("--help").stdout, re.MULTILINE)
    pattern = rf"(?:\bkestrel |`)((?:{'|'.join(group_names)}) [a-z-][^`\n#&|]*)"
    commands = {command for path in MANUAL_PATHS
                for command in re.findall(pattern, path.read_text())}
    assert commands
    for command in commands:
        group_name, name = command.split()[:2]
        help_text = run_kestrel(group_name, "--help").stdout
        if "Subcommands:" in help_text:
            assert re.search(rf"^  {name}\s", help_text, re.MULTILINE), command
            help_text = run_kestrel(group_name, name, "--help").stdout
        assert set(re.findall(r"--[\w-]+", command)) <= set(re.findall(r"--[\w-]+", help_text))


def test_every_generated_setting_is_described(init_cluster):
    config = tomllib.loads((init_cluster().directory / "cluster.toml").read_text())
    sections = [config, *(value for value in config.values() if isinstance(value, dict))]
    keys = {key for section in sections for key, value in section.items()
            if not isinstance(value, dict) and key not in ("hosts", "nodes")}
    text = "".join(path.read_text() for path in MANUAL_PATHS)
    assert {key for key in keys if f"`{key}`" not in text} == set()


def test_each_scheduled_job_of_a_day_can_be_repeated(start_exchange, tmp_path):
    cluster = start_exchange()
    desk = RiskDesk(cluster)
    desk.end_day()
    [jobs] = [commands for commands, _ in list_steps(read_page("docs/market.md"))
              if "day start" in commands]
    shell = Shell(tmp_path)
    shell.run_commands(f"PATH={BUILD_DIRECTORY}:$PATH KESTREL_CONFIG={cluster.directory} N=2\n")
    finished_jobs = []
    for job, expected_phase in zip(jobs.splitlines(), ["call", "continuous", "call", "closed"],
                                   strict=True):
        finished_jobs.append(job.split("#")[0] + "|| exit 1\n")
        shell.run_commands(finished_jobs[-1] + "".join(finished_jobs))
        assert desk.fetch_json("instrument status SYM000")["phase"] == expected_phase


def test_instrument_that_is_added_before_the_open_waits_for_it(start_exchange):
    desk = RiskDesk(start_exchange())
    desk.run_command("market call")
    desk.run_command("instrument add NEW 0.01 100")
    assert desk.fetch_json("instrument status NEW")["phase"] == "call"
