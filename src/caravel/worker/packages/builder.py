"""The process that runs uv for a worker. It is isolated as an executor is, but can write the cache.

It reads a `BuildRequest` from standard input, and reports a failure by its exit code and standard
error. It installs only wheels, so it executes no code of any package.
"""

import importlib.metadata
import os
import subprocess
import sys
import zipfile
from collections.abc import Iterable
from pathlib import Path

import msgspec

from caravel.executor.cpu_priority import EXECUTOR_NICENESS, lower_cpu_priority
from caravel.protocol.errors import InvalidArgumentError
from caravel.protocol.package_locks import RESERVED_NAMES, parse_requirement
from caravel.protocol.package_versions import format_package_versions, is_pinned
from caravel.serialization.context.distributions import (
    list_installed_distributions,
    read_installed_versions,
)
from caravel.worker.packages.build_requests import NO_SOLUTION_EXIT_CODE, BuildRequest
from caravel.worker.packages.cache import SITE_DIRECTORY_NAME, PackageCache

_UV_NO_SOLUTION_EXIT_CODE = 1  # Its other errors, such as an unreachable index, have code 2.


class _Uv:
    def __init__(self, work_directory: Path, lock_descriptor: int) -> None:
        self.directory = work_directory
        self._lock_descriptor = lock_descriptor

    def write_lines(self, file_name: str, lines: Iterable[str]) -> str:
        (self.directory / file_name).write_text("".join(f"{line}\n" for line in lines))
        return file_name

    def run_command(self, *arguments: str, **variables: str) -> None:
        """Tasks can write the configuration files that uv would discover, so it reads none."""
        from uv import find_uv_bin

        options = "--no-config", "--only-binary=:all:", "--no-python-downloads", "--color=never"
        directory = str(self.directory)
        variables |= {"TMPDIR": directory, "UV_CACHE_DIR": f"{directory}/cache", "UV_NO_WRAP": "1"}
        subprocess.run(
            [find_uv_bin(), "pip", *arguments, *options, "--quiet", "--python", sys.executable],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.DEVNULL,
            cwd=directory,
            env=os.environ | variables,
            pass_fds=[self._lock_descriptor],
            check=True,
        )


def _format_pin(name: str, version: str) -> str:
    """The values are from a client. "==1.0" would also accept another build, such as "1.0+cpu"."""
    line = parse_requirement(f"{name}=={version}")
    return line.replace("==", "===") if is_pinned(version) else line


def _write_metadata_wheels(directory: Path) -> dict[str, str]:
    """Offer this worker's own packages to the resolver, since an index may lack them.

    Return their versions. The wheels have no code, and are never installed.
    """
    directory.mkdir()
    versions = {}
    for name, (version, metadata_path) in list_installed_distributions().items():
        distribution = importlib.metadata.PathDistribution(Path(metadata_path))
        lines = ["Metadata-Version: 2.1", f"Name: {name}", f"Version: {version}"]
        lines += [f"Requires-Dist: {item}" for item in distribution.requires or ()]
        extras = distribution.metadata.get_all("Provides-Extra") or ()
        lines += [f"Provides-Extra: {item}" for item in extras]
        stem = f"{name.replace('-', '_')}-{version}"
        with zipfile.ZipFile(directory / f"{stem}-py3-none-any.whl", "w") as wheel:
            wheel.writestr(f"{stem}.dist-info/METADATA", "\n".join(lines))
        versions[name] = version
    return versions


def _resolve_versions(uv: _Uv, versions: dict[str, str], requirements: Iterable[str]) -> str:
    own_versions = _write_metadata_wheels(wheel_directory := uv.directory / "own")
    own_pins = {}
    for name, version in own_versions.items():
        try:
            own_pins[name] = parse_requirement(f"{name}=={version}")
        except InvalidArgumentError:  # A system package may have a version that uv refuses.
            continue
    pins = map(_format_pin, versions, versions.values())
    constraints = [own_pins[name] for name in RESERVED_NAMES if name in own_pins]
    # uv keeps the versions that its output file has, as far as the requirements allow.
    output_name = uv.write_lines("lock.txt", own_pins.values())
    uv.run_command(
        "compile",
        uv.write_lines("requirements.txt", [*pins, *map(parse_requirement, requirements)]),
        *("--output-file", output_name, "--no-header", "--no-annotate"),
        # An option would replace the operator's value of its variable.
        UV_FIND_LINKS=_extend_variable("UV_FIND_LINKS", ",", wheel_directory.name),
        UV_CONSTRAINT=_extend_variable(
            "UV_CONSTRAINT", " ", uv.write_lines("constraints.txt", constraints)
        ),
    )
    lines = (uv.directory / output_name).read_text().splitlines()
    resolved = dict(line.split()[0].split("==") for line in lines if line[:1].isalnum())
    # Workers may differ in the reserved packages, unless the tasks use them.
    names = resolved.keys() - (RESERVED_NAMES - versions.keys())
    return format_package_versions({name: resolved[name] for name in names or resolved})


def _extend_variable(name: str, separator: str, value: str) -> str:
    return separator.join(filter(None, [value, os.environ.get(name)]))


def _install_versions(uv: _Uv, versions: dict[str, str]) -> Path:
    directory = uv.directory / "environment"
    pins = map(_format_pin, versions, versions.values())
    uv.run_command(
        "install",
        *("--requirements", uv.write_lines("requirements.txt", pins), "--no-deps"),
        *("--target", str(directory / SITE_DIRECTORY_NAME), "--link-mode=hardlink"),
        "--compile-bytecode",  # Executors cannot write it.
    )
    return directory


def build_entry(request: BuildRequest) -> None:
    cache, name = PackageCache(request.cache_directory, request.max_cache_size), request.entry_name
    with cache.stage_entry(name) as (work_directory, lock_descriptor):
        uv = _Uv(work_directory, lock_descriptor)
        if request.requirements is None:
            if not cache.has_environment(name):
                directory = _install_versions(uv, request.versions)
                versions = read_installed_versions([str(directory / SITE_DIRECTORY_NAME)])
                cache.add_environment(name, directory, format_package_versions(versions))
        elif cache.read_resolution(name) is None:
            text = _resolve_versions(uv, request.versions, request.requirements)
            cache.add_resolution(name, work_directory, text)


def main() -> None:
    lower_cpu_priority(EXECUTOR_NICENESS)
    request = msgspec.json.decode(sys.stdin.buffer.read(), type=BuildRequest)
    try:
        build_entry(request)
    except subprocess.CalledProcessError as error:
        if error.returncode < 0:
            os.kill(os.getpid(), -error.returncode)  # The worker repeats a build that was killed.
        has_no_solution = (
            request.requirements is not None and error.returncode == _UV_NO_SOLUTION_EXIT_CODE
        )
        sys.exit(NO_SOLUTION_EXIT_CODE if has_no_solution else 1)
    except (OSError, ValueError) as error:
        sys.exit(str(error))


if __name__ == "__main__":
    main()
