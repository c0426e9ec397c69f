"""Changes to installed packages in a `%%time` cell or a `%run` file do not reach tasks.

The control has the same statements in plain cells.
"""

from _notebook import compare_notebook
from _support import IS_CONTROL, exit_with_verdict

TIMED_CELL = 'np.ma.core.default_filler["f"] = -9999.0\nmimetypes.add_type("image/x-cog", ".cog")'
LAST_CELL = """
def read_settings():
    band = np.ma.masked_invalid([1.0, np.nan])
    text = json.dumps([1, 2], sort_keys=True)
    return band.filled().tolist(), mimetypes.guess_type("a.cog")[0], text
print(repr(run_task(read_settings)))
"""
SETTINGS_FILE = "import json\njson.JSONEncoder.item_separator = ','\n"
cells = [
    "import json, mimetypes\nimport numpy as np",
    TIMED_CELL if IS_CONTROL else f"%%time\n{TIMED_CELL}",
    SETTINGS_FILE if IS_CONTROL else "%run settings.py",
    LAST_CELL,
]
exit_with_verdict(*compare_notebook(cells, {"settings.py": SETTINGS_FILE}))
