"""Selects the paths that task code must not read, and tests whether the kernel can hide them."""

import contextlib
import dataclasses
import json
import os
import subprocess
import sys
from pathlib import Path

import msgspec

from caravel.cluster.layout import (
    WORKERS_DIRECTORY_NAME,
    get_package_cache_directory,
    list_replica_directories,
)
from caravel.cluster.secret_permissions import GUARDED_PATHS_VARIABLE
from caravel.configuration.cluster_file import DEFAULT_DIRECTORY, load_cluster_config
from caravel.configuration.private_files import get_staging_path
from caravel.executor.isolation import ISOLATION_SETTINGS_VARIABLE, build_isolated_command
from caravel.executor.secret_exposure import (
    EXPOSURE_VARIABLE,
    LINK_TARGETS_VARIABLE,
    SecretExposure,
)
from caravel.protocol.errors import ConfigurationError

ISOLATION_MODE_VARIABLE = "CARAVEL_TASK_ISOLATION"
_MODES = ("auto", "required", "off")
_SERVICE_DIRECTORY = Path("/var/lib/caravel")
# Under Landlock, tasks can use no new entry of a hidden path's ancestors. They need none of these.
_LANDLOCK_PATH_PREFIXES = ("/var/lib/", "/run/")


@dataclasses.dataclass(frozen=True)
class TaskIsolation:
    environment: dict[str, str]  # For the launcher, whose fork servers it isolates.
    warning: str | None = None


def prepare_task_isolation(
    cluster_file: Path, directory: Path, is_temporary: bool = False, has_package_cache: bool = False
) -> TaskIsolation:
    """Return the isolation for nodes that read `cluster_file` and keep data in `directory`."""
    mode = os.environ.get(ISOLATION_MODE_VARIABLE, "auto")
    if mode not in _MODES:
        raise ConfigurationError(f"{ISOLATION_MODE_VARIABLE}={mode!r} must be one of {_MODES}")
    if mode == "off":
        return TaskIsolation({})
    # Executors open the spill files of their worker by path.
    workers_directory = directory / WORKERS_DIRECTORY_NAME
    workers_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    hidden_paths = _list_hidden_paths(cluster_file, directory, is_temporary or mode == "required")
    real_paths = sorted(set(map(os.path.realpath, hidden_paths)))
    can_use_landlock = mode == "required" or all(
        path.startswith(_LANDLOCK_PATH_PREFIXES) for path in real_paths
    )
    # A hidden directory does not protect the modes of its files.
    guarded_paths = sorted({*real_paths, str(get_staging_path(cluster_file))})
    guard_variables = {GUARDED_PATHS_VARIABLE: json.dumps(guarded_paths)}
    package_directory, errors = str(get_package_cache_directory(directory)), []
    for uses_landlock in (False, True) if can_use_landlock else (False,):
        settings = json.dumps(
            {
                "hidden_paths": real_paths,
                "visible_directory": os.path.realpath(workers_directory),
                "uses_landlock": uses_landlock,
                "package_directory": package_directory if has_package_cache else None,
            }
        )
        command = build_isolated_command(settings, [sys.executable, "-V"])
        probe = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True)
        if probe.returncode == 0:
            variables = _build_variables(_describe_covers([] if uses_landlock else real_paths))
            variables |= guard_variables if uses_landlock else {}
            variables[LINK_TARGETS_VARIABLE] = json.dumps(_find_link_targets(hidden_paths))
            return TaskIsolation({ISOLATION_SETTINGS_VARIABLE: settings, **variables})
        errors.append(os.fsdecode(probe.stderr).strip())
    landlock_remedy = (
        "enable Landlock"
        if can_use_landlock
        else f"start the nodes with {ISOLATION_MODE_VARIABLE}=required to use Landlock"
    )
    message = (
        f"cannot hide the cluster secret from task code ({'; '.join(errors)}); permit unprivileged "
        f"user namespaces, or {landlock_remedy}"
    )
    if mode == "required":
        raise ConfigurationError(f"{ISOLATION_MODE_VARIABLE}={mode}: {message}")
    variables = _build_variables(SecretExposure(isolation_error=message))
    return TaskIsolation(variables | guard_variables, message)


def _build_variables(exposure: SecretExposure) -> dict[str, str]:
    return {EXPOSURE_VARIABLE: json.dumps(msgspec.structs.asdict(exposure))}


def _find_link_targets(paths: list[Path]) -> dict[str, str]:
    """Return the real path of each of `paths` that has a symbolic link."""
    targets = {str(path.absolute()): os.path.realpath(path) for path in paths}
    return {path: target for path, target in targets.items() if path != target}


def _describe_covers(real_paths: list[str]) -> SecretExposure:
    """List those of `real_paths` whose parent directories stay visible."""
    paths = [path for path in real_paths if os.path.dirname(path) not in real_paths]
    return SecretExposure(
        covered_files=[path for path in paths if not os.path.isdir(path)],  # Or may be created.
        covered_directories=list(filter(os.path.isdir, paths)),
    )


def _list_hidden_paths(cluster_file: Path, directory: Path, hides_directories: bool) -> list[Path]:
    config = load_cluster_config(cluster_file)
    paths = [cluster_file]
    if config.credentials.certificate_file is not None:
        paths.append(Path(config.credentials.certificate_file))
    if config.object_storage is not None:
        paths.append(Path(config.object_storage.credentials_file))
    for parent in (cluster_file.parent, directory):
        # Only a mount on the directory also covers files that are replaced or added later. A
        # directory that the user named can hold the inputs and outputs of tasks.
        is_dedicated = parent.name == DEFAULT_DIRECTORY.name or parent == _SERVICE_DIRECTORY
        if (is_dedicated or hides_directories) and not Path(sys.prefix).is_relative_to(parent):
            paths.append(parent)
        paths += list_replica_directories(parent)
    if (staging_path := get_staging_path(cluster_file)).parent not in map(Path.resolve, paths):
        with contextlib.suppress(OSError):  # The directory can be read-only.
            staging_path.touch(mode=0o600)
        paths.append(staging_path)
    return paths
