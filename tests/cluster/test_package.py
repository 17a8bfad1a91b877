"""Builds the .deb, unpacks it outside the checkout and uses only its files."""

import json
import re
import shutil
import sys

import pytest

from support.bench import SHORT_LOAD
from support.cluster import BUILD_DIRECTORY, REPOSITORY_DIRECTORY, run_program
from support.session import PRICE, SYMBOLS, get_credentials
from test_manual import list_broken_links


@pytest.fixture(scope="module")
def package_path(tmp_path_factory):
    directory = tmp_path_factory.mktemp("package")
    run_program("cpack", "--config", BUILD_DIRECTORY / "CPackConfig.cmake", cwd=directory)
    yield next(directory.glob("kestrel_*.deb"))
    shutil.rmtree(directory)


@pytest.fixture(scope="module")
def prefix(package_path):
    run_program("dpkg-deb", "--extract", package_path, package_path.parent / "root")
    return package_path.parent / "root/usr"


def test_dependencies_are_the_packages_of_the_linked_libraries(package_path, prefix):
    headers = run_program("objdump", "--private-headers", *(prefix / "bin").iterdir()).stdout
    patterns = {f"*-linux-gnu/{name}" for name in re.findall(r"NEEDED +(\S+)", headers)}
    owners = run_program("dpkg-query", "--search", *patterns).stdout.splitlines()
    dependencies = run_program("dpkg-deb", "--field", package_path, "Depends").stdout.split(",")
    dependency_names = {entry.split()[0] for entry in dependencies}
    owner_names = {line.split(":")[0] for line in owners}
    assert len(dependency_names) == len(owner_names)
    for name in owner_names:  # A dependency may name a virtual package.
        provided = run_program("dpkg-query", "--show", "--showformat=${Provides}", name).stdout
        assert dependency_names & {name, *re.split("[, ]", provided)}


def test_packaged_executable_runs_the_main_job(prefix, tmp_path):
    report = json.loads(run_program(prefix / "bin/kestrel", "bench", "--json", "--random-loopback",
                                    *SHORT_LOAD, cwd=tmp_path).stdout)
    assert report["violation_count"] == report["unanswered_count"] == 0
    assert report["check"]["logged_ack_count"] >= report["accepted_count"] > 0


def test_find_package_builds_a_working_client(prefix, tmp_path, start_exchange):
    build_directory = tmp_path / "build"
    run_program("cmake", "-G", "Ninja", "-S", prefix / "share/doc/kestrel/examples",
                "-B", build_directory, f"-DCMAKE_PREFIX_PATH={prefix}")
    assert f"{REPOSITORY_DIRECTORY}/" not in (build_directory / "build.ninja").read_text()
    run_program("cmake", "--build", build_directory)
    documentation_directory = prefix / "share/doc/kestrel"
    program = (documentation_directory / "examples/enter_order.cpp").read_text()
    assert f"```cpp\n{program}```" in (documentation_directory / "docs/clients.md").read_text()
    cluster = start_exchange()
    result = run_program(build_directory / "enter_order", *get_credentials(cluster, 1), SYMBOLS[0],
                         PRICE, *cluster.gateway_addresses)
    assert result.stdout == "accepted\n"


def test_documentation_is_only_in_the_directory_of_the_package(prefix):
    assert [path.name for path in (prefix / "share/doc").iterdir()] == ["kestrel"]
    assert (prefix / "share/doc/kestrel/LICENSE.quickfix").exists()


def test_every_link_of_the_packaged_manual_has_a_target(prefix):
    directory = prefix / "share/doc/kestrel"
    assert list_broken_links([*directory.glob("*.md"), *directory.glob("docs/*.md")]) == []


def test_package_has_the_python_client_and_the_release_notes(prefix):
    directory = prefix / "lib/python3/dist-packages"
    assert f"/usr/{directory.relative_to(prefix)}" in run_program(
        "/usr/bin/python3", "-Ic", "import sys; print(*sys.path)").stdout.split()
    path = run_program(sys.executable, "-ESBc", "import kestrel_client as c; print(c.__file__)",
                       cwd=directory).stdout.strip()
    assert path == str(directory / "kestrel_client/__init__.py")
    for name in "README.md", "CHANGELOG.md":
        assert (prefix / "share/doc/kestrel" / name).read_text() == (
            REPOSITORY_DIRECTORY / name).read_text()


def test_pip_installs_a_typed_python_client(tmp_path):
    source_directory = shutil.copytree(REPOSITORY_DIRECTORY / "clients/python", tmp_path / "source")
    target_directory = tmp_path / "target"
    run_program(sys.executable, "-m", "pip", "install", "--no-index", "--no-build-isolation",
                "--target", target_directory, source_directory)
    run_program(sys.executable, "-ES", "-c", "from kestrel_client import Client",
                cwd=target_directory)
    assert (target_directory / "kestrel_client/py.typed").exists()


def test_installed_systemd_units_are_valid(tmp_path):
    run_program("cmake", "--install", BUILD_DIRECTORY, "--strip", "--prefix", tmp_path)
    unit_directory = tmp_path / "share/kestrel/systemd"
    unit_paths = list(unit_directory.glob("*.service"))
    assert unit_paths
    for path in unit_paths:
        # systemd searches only the system's directories for an executable without a path.
        text = path.read_text().replace("ExecStart=", f"ExecStart={tmp_path}/bin/")
        path.write_text(text)
        command, options = re.search(r"ExecStart=(.*?)( --.*|\n)", text).groups()
        help_text = run_program(*command.split(), "--help").stdout
        assert all(option in help_text for option in re.findall(r"--[\w-]+", options)), path.name
    result = run_program("systemd-analyze", "verify", unit_directory / "kestrel.target",
                         *unit_paths)
    assert "kestrel" not in result.stderr  # An unknown key is only a warning.
