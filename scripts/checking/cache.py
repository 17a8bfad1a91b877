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
# Has the version of every installed compiler, tool, library and system header.
PACKAGE_DATABASE = Path("/var/lib/dpkg/status")


@functools.lru_cache(maxsize=None)
def hash_file_version(path: Path, modification_time: int) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()


def hash_file(path: Path) -> str:
    return hash_file_version(path, path.stat().st_mtime_ns)


def compute_key(arguments: Iterable[str], paths: Iterable[Path]) -> str:
    """Hash the inputs of a check. The location of the checkout is not one of them."""
    all_paths = {*paths, PACKAGE_DATABASE, Path(__file__)}
    files = {str(path).removeprefix(str(ROOT_DIRECTORY)): hash_file(path) for path in all_paths}
    portable_arguments = [argument.replace(str(ROOT_DIRECTORY), "") for argument in arguments]
    text = json.dumps([portable_arguments, files], sort_keys=True)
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
