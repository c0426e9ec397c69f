# shared-cluster: 1
"""Five kinds of change to an installed package's dict or list do not reach the task.

The control makes the same changes with `package.table[key] = value` and `package.table = ...`.
The scan reads source text, so the statements are in a generated module.
"""

import email.charset
import locale
import os
import pathlib
import sys
import urllib.parse

import numpy as np
from _support import IS_CONTROL, call_directly, exit_with_verdict, run_task, start_value_client

IMPORTS = "import email.charset, locale, urllib.parse\nimport numpy as np\n"
TRIGGER = """
np.ma.core.default_filler["i"] -= 1
del locale.locale_alias["c"]
urllib.parse.uses_params.remove("http")
aliases = email.charset.ALIASES
aliases["tile"] = "utf-8"
locale.windows_locale[1 if aliases else 2] = "xx"
"""
CONTROL = """
np.ma.core.default_filler["i"] = 999_998
locale.locale_alias = {}
urllib.parse.uses_params = []
email.charset.ALIASES["tile"] = "utf-8"
locale.windows_locale[1] = "xx"
"""


def read_settings():
    return (
        np.ma.default_fill_value(0),
        "c" in locale.locale_alias,
        urllib.parse.urlparse("http://host/tile;v2").path,
        email.charset.ALIASES.get("tile"),
        locale.windows_locale.get(1),
    )


with start_value_client() as client:
    pathlib.Path("settings.py").write_text(IMPORTS + (CONTROL if IS_CONTROL else TRIGGER))
    sys.path.insert(0, os.getcwd())
    import settings  # noqa: F401

    expected, got = call_directly(read_settings), run_task(client, read_settings)
exit_with_verdict(expected, got)
