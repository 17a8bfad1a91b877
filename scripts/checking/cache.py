"""Results of passed checks, which all checkouts of one user share. A failure is never stored."""

import functools
import hashlib
import json
import os
import tempfile
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

from . import ROOT_DIRECTORY

CACHE_DIRECTORY = Path(os.environ.get("KESTREL_RESULT_CACHE") or Path.home() / ".cache/kestrel")


def hash_file(path: Path) -> str:
    return hashlib.sha256(path.read_bytes()).hexdigest()


@functools.cache
def hash_installed_packages() -> str:
    """Hash the version of every compiler, tool, library and system header."""
    return hash_file(Path("/var/lib/dpkg/status"))


def compute_key(arguments: Iterable[str], paths: Iterable[Path]) -> str:
    """Hash the inputs of a check. The location of the checkout is not one of them."""
    files = {str(path).removeprefix(str(ROOT_DIRECTORY)): hash_file(path)
             for path in [*paths, Path(__file__)]}
    portable_arguments = [argument.replace(str(ROOT_DIRECTORY), "") for argument in arguments]
    text = json.dumps([portable_arguments, files, hash_installed_packages()], sort_keys=True)
    return hashlib.sha256(text.encode()).hexdigest()


@dataclass
class CacheEntry:
    """The result of the check whose inputs are `arguments` and the files at `paths`."""

    arguments: list[str]
    paths: list[Path]

    def __post_init__(self) -> None:
        self._key = compute_key(self.arguments, self.paths)

    def load_output(self) -> str | None:
        """Return what `store_output` got if the check has passed with these inputs."""
        try:
            return (CACHE_DIRECTORY / self._key).read_text()
        except FileNotFoundError:
            return None

    def store_output(self, output: str = "") -> None:
        """Record a pass, unless an input has changed since this entry was created."""
        if not all(map(Path.exists, self.paths)):
            return
        if compute_key(self.arguments, self.paths) != self._key:
            return
        CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)
        with tempfile.NamedTemporaryFile("w", dir=CACHE_DIRECTORY, delete=False) as file:
            file.write(output)
        os.replace(file.name, CACHE_DIRECTORY / self._key)
