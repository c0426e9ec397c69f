"""`ListRuns.search`, for the runs in memory and for those in the history file."""

import json
import re
import sqlite3
from typing import Any

from caravel.protocol.client_messages import RunInfo

# An ID starts with its shard and its time, so a shorter prefix would match days of runs.
_RUN_ID_PREFIX = re.compile(r"[0-9a-f]{8,}")
_USER_CONDITION = "user IN (SELECT value FROM json_each(:users))"
# One seek per user.
_USERS_STATEMENT = """
    WITH RECURSIVE found (name) AS (
        SELECT min(user) FROM runs UNION ALL
        SELECT (SELECT min(user) FROM runs WHERE user > found.name) FROM found WHERE name NOTNULL
    ) SELECT name FROM found WHERE name NOTNULL"""


def matches_search(info: RunInfo, text: str) -> bool:
    text = text.lower()
    if _RUN_ID_PREFIX.fullmatch(text) and info.id.startswith(text):
        return True
    return text in (info.name or "").lower() or text in info.user.lower()


def plan_search(
    connection: sqlite3.Connection,
    text: str,
    time_index_name: str,
    filter_condition: str,
    parameters: dict[str, Any],
) -> list[tuple[str, str]]:
    """Return (index name, condition) for each column that may match, and extend `parameters`.

    The index `time_index_name` covers `name`, so its scan reads no row that does not match.
    """
    # LIKE is faster than GLOB, and ignores the case of ASCII letters only.
    like_pattern = re.sub(r"[^\x00-\x7f]", "_", re.sub(r"[%_\\]", r"\\\g<0>", text))
    parameters.update(like=f"%{like_pattern}%", glob=f"*{''.join(map(_build_glob_class, text))}*")
    name_condition = r"CAST(name AS TEXT) LIKE :like ESCAPE '\'"
    if not text.isascii():
        name_condition += " AND CAST(name AS TEXT) GLOB :glob"
    text, scans = text.lower(), [(time_index_name, name_condition)]
    users = [user for (user,) in connection.execute(_USERS_STATEMENT) if text in user.lower()]
    parameters.update(users=json.dumps(users), text=text, after=float("-inf"))
    if users:
        index_name = "runs_by_user_status" if parameters["status"] else "runs_by_user"
        scans.append((index_name, _USER_CONDITION))
        # If these users' runs fill the page, no scan needs to pass the oldest run on it.
        statement = (
            f"SELECT submitted_at FROM runs INDEXED BY {index_name} WHERE {_USER_CONDITION} "
            f"AND {filter_condition} ORDER BY submitted_at DESC LIMIT 1 OFFSET :limit"
        )
        if row := connection.execute(statement, parameters).fetchone():
            parameters["after"] = row[0]
    if _RUN_ID_PREFIX.fullmatch(text):
        scans.append(("sqlite_autoindex_runs_1", "run_id >= :text AND run_id < :text || 'g'"))
    return [(name, f"{condition} AND submitted_at >= :after") for name, condition in scans]


def _build_glob_class(character: str) -> str:
    cases = {case for case in (character, character.lower(), character.upper()) if len(case) == 1}
    return f"[{''.join(cases)}]" if len(cases) > 1 or character in "*?[" else character
