"""Parses a TOML file that a person may have pasted from a web page or a message."""

import re
import tomllib
import unicodedata
from typing import Any

_POSITION_PATTERN = re.compile(r"at line (\d+), column (\d+)")


def parse_toml(text: str) -> dict[str, Any]:
    """Raise `ValueError`. It quotes no letter or digit, since the file may hold a secret."""
    if not text.strip():
        raise ValueError("the file is empty")
    try:
        return tomllib.loads(text)
    except tomllib.TOMLDecodeError as error:
        if (position := _POSITION_PATTERN.search(str(error))) is None:
            raise
        line = text.split("\n")[int(position[1]) - 1]
        character = line[int(position[2]) - 1 :][:1]
        if character == "`":
            raise ValueError(f"{error}: remove the lines of the Markdown code fence") from None
        if character.isascii():
            raise
        name = unicodedata.name(character, f"U+{ord(character):04X}")
        raise ValueError(f"{error}: replace the {name} by a plain ASCII character") from None
