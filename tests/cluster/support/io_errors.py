"""Fails system calls of running nodes and of commands, with strace."""

import contextlib
import itertools
import pathlib
import subprocess
from collections.abc import Iterable, Iterator, Sequence

from .cluster import Node


def build_strace_command(system_call: str, paths: Iterable[pathlib.Path] = (),
                         when: int | str = "1+") -> list[str]:
    """Return the start of a command whose calls number `when` on `paths` fail with EIO."""
    return ["strace", "--follow-forks", "--output=/dev/null", f"--trace={system_call}",
            f"--inject={system_call}:error=EIO:when={when}",
            *(f"--trace-path={path}" for path in paths)]


@contextlib.contextmanager
def run_attached_tracer(command: list[str], ids: Sequence[int | str]) -> Iterator[None]:
    """`ids` are those of processes or threads."""
    with subprocess.Popen([*command, *(f"--attach={number}" for number in ids)],
                          stderr=subprocess.PIPE, text=True) as tracer:
        try:
            assert tracer.stderr is not None
            for _ in ids:
                assert any("attached" in line for line in tracer.stderr)
            yield
        finally:
            tracer.terminate()


@contextlib.contextmanager
def fail_calls(nodes: Iterable[Node], system_call: str, pattern: str | None = None,
               when: int | str = "1+") -> Iterator[None]:
    """Fail the nodes' calls on the existing files that match `pattern`, or else on any file."""
    with contextlib.ExitStack() as stack:
        for node in nodes:
            paths = list(node.data_directory.glob(pattern)) if pattern else []
            assert paths or not pattern, f"{node.name} has no file {pattern}"
            stack.enter_context(run_attached_tracer(build_strace_command(system_call, paths, when),
                                                    [node.read_pid()]))
        yield


def enumerate_failures(system_call: str, trace_path: pathlib.Path,
                       paths: Iterable[pathlib.Path] = (), stride: int = 1) -> Iterator[list[str]]:
    """Yield the start of a command in which one call fails, for every `stride`th call.

    The caller runs each before it takes the next. In the last one, no call has failed.
    """
    paths = list(paths)
    for number in itertools.count(1, stride):
        command = build_strace_command(system_call, paths, number)
        command.remove("--follow-forks")  # strace would fail that call of each thread and child.
        yield [*command, f"--output={trace_path}", "--decode-fds=path"]
        if not find_failed_call(trace_path):
            return


def find_failed_call(trace_path: pathlib.Path) -> str | None:
    """Return the line of the first call that strace has failed."""
    return next((line for line in trace_path.read_text(errors="replace").splitlines()
                 if "INJECTED" in line), None)
