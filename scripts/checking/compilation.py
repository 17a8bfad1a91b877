"""The commands of a configured build, and the files that each translation unit reads."""

import json
import os
import shlex
import subprocess
import tempfile
from dataclasses import dataclass
from pathlib import Path

from . import BUILD_DIRECTORY, CPU_COUNT


@dataclass(frozen=True)
class TranslationUnit:
    source_path: Path
    arguments: tuple[str, ...]  # The compiler's command line, which runs in BUILD_DIRECTORY.

    @property
    def flags(self) -> tuple[str, ...]:
        """The arguments without the compiler, the output and the source file."""
        return self.arguments[1:self.arguments.index("-o")]

    @property
    def object_name(self) -> str:
        return get_output_name(self.arguments)

    def make_database_entry(self) -> dict[str, object]:
        return {"directory": str(BUILD_DIRECTORY), "file": str(self.source_path),
                "arguments": self.arguments}


def get_output_name(arguments: tuple[str, ...] | list[str]) -> str:
    return arguments[arguments.index("-o") + 1]


def load_translation_units() -> list[TranslationUnit]:
    entries = json.loads((BUILD_DIRECTORY / "compile_commands.json").read_text())
    return [TranslationUnit(Path(entry["file"]), tuple(shlex.split(entry["command"])))
            for entry in entries]


def list_build_commands(target: str, build_directory: Path = BUILD_DIRECTORY) -> list[str]:
    """Return the shell commands that build `target` from nothing. The last one links it."""
    return subprocess.run(["ninja", "-t", "commands", target], cwd=build_directory, check=True,
                          stdout=subprocess.PIPE, text=True).stdout.splitlines()


def scan_dependencies(units: list[TranslationUnit]) -> dict[TranslationUnit, set[Path]]:
    """Return the source file and headers of each unit, except those of Debian's packages."""
    with tempfile.NamedTemporaryFile("w") as database:
        json.dump([unit.make_database_entry() for unit in units], database)
        database.flush()
        output = subprocess.run(
            ["clang-scan-deps-22", "-format=experimental-full", "-j", str(CPU_COUNT),
             "-compilation-database", database.name], check=True, stdout=subprocess.PIPE).stdout
    paths = {}
    for scanned_unit in json.loads(output)["translation-units"]:
        command = scanned_unit["commands"][0]
        paths[get_output_name(command["command-line"])] = {
            Path(os.path.normpath(BUILD_DIRECTORY / name)) for name in command["file-deps"]
            if not name.startswith(("/usr/include/", "/usr/lib/", "/usr/bin/../lib/"))}
    return {unit: paths[unit.object_name] for unit in units}
