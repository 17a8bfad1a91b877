"""Fails system calls of running nodes and of commands, with strace."""

import contextlib
import pathlib
import subprocess
from collections.abc import Iterable, Iterator

from .cluster import Node


def build_strace_command(system_call: str, paths: Iterable[pathlib.Path] = (),
                         when: int | str = "1+") -> list[str]:
    """Return the start of a command whose calls number `when` on `paths` fail with EIO."""
    return ["strace", "--follow-forks", "--output=/dev/null", f"--trace={system_call}",
            f"--inject={system_call}:error=EIO:when={when}",
            *(f"--trace-path={path}" for path in paths)]


@contextlib.contextmanager
def fail_calls(nodes: Iterable[Node], system_call: str, pattern: str | None = None,
               when: int | str = "1+") -> Iterator[None]:
    """Fail the nodes' calls on the existing files that match `pattern`, or else on any file."""
    with contextlib.ExitStack() as stack:
        for node in nodes:
            paths = list(node.data_directory.glob(pattern)) if pattern else []
            assert paths or not pattern, f"{node.name} has no file {pattern}"
            tracer = stack.enter_context(subprocess.Popen(
                [*build_strace_command(system_call, paths, when), f"--attach={node.read_pid()}"],
                stderr=subprocess.PIPE, text=True))
            stack.callback(tracer.terminate)
            assert tracer.stderr is not None
            assert any("attached" in line for line in tracer.stderr)
        yield
