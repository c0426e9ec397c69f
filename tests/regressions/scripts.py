"""Lists the regression scripts, with the header comments that README.md describes."""

import re
from dataclasses import dataclass
from pathlib import Path

SCRIPT_DIRECTORY = Path(__file__).parent
SUPPORT_DIRECTORY = SCRIPT_DIRECTORY / "support"
_HEADER_PATTERN = re.compile(
    r"^# (known-issue|case|requires|marks|shared-cluster): ?(.*)$", re.MULTILINE
)


@dataclass(frozen=True)
class Script:
    path: Path
    arguments: list[str]
    issue_ids: list[str]
    requirements: list[str]
    marks: list[str]
    shared_slot_counts: list[int]

    @property
    def name(self):
        return "-".join([self.path.parent.name, self.path.stem, *self.arguments])


def parse_script(path):
    """Return one `Script` for each case of the file at `path`."""
    headers = _HEADER_PATTERN.findall(path.read_text())

    def list_words(name):
        return [word for key, value in headers if key == name for word in value.split()]

    cases = [value.partition("known-issue:") for key, value in headers if key == "case"]
    return [
        Script(
            path,
            arguments.split(),
            list_words("known-issue") + issue_ids.split(),
            list_words("requires"),
            list_words("marks"),
            list(map(int, list_words("shared-cluster"))),
        )
        for arguments, _, issue_ids in cases or [("", "", "")]
    ]


def list_scripts():
    paths = sorted(SCRIPT_DIRECTORY.glob("*/[a-z]*.py"))
    return [script for path in paths for script in parse_script(path)]
