"""Declines the tasks of ordinary users after a symbolic link to a secret has got a new target.

Only the target at the nodes' start is hidden. An executor sees no link in a hidden directory.
"""

import contextlib
import json
import os

from caravel.executor.isolation import ISOLATION_SETTINGS_VARIABLE, contains_path
from caravel.executor.secret_exposure import LINK_TARGETS_VARIABLE, build_exposure_error
from caravel.protocol.tasks import AttemptFailure


class SecretLinks:
    def __init__(self) -> None:
        self._targets: dict[str, str] = json.loads(os.environ.get(LINK_TARGETS_VARIABLE, "{}"))
        settings = json.loads(os.environ.get(ISOLATION_SETTINGS_VARIABLE, "{}"))
        self._hidden_paths: list[str] = settings.get("hidden_paths", [])

    def check_targets(self) -> AttemptFailure | None:
        for path, initial_target in self._targets.items():
            if not os.path.exists(path):
                continue
            with contextlib.suppress(OSError):  # This is quicker than `realpath`.
                if os.path.samefile(path, initial_target):
                    continue
            if not self._is_hidden(target := os.path.realpath(path)):
                error = build_exposure_error(
                    f"{path} now leads to {target}, so task code can read it; restart the nodes"
                )
                return AttemptFailure("declined", type(error).__name__, str(error))
        return None

    def _is_hidden(self, path: str) -> bool:
        return any(contains_path(item, path) for item in self._hidden_paths)
