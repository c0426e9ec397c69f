# known-issue: N604
# marks: slow
"""A `with open` in a helper of `__getstate__` separates a dict that two arguments share.

The control's helper writes the same file without a `with` statement.
"""

import pathlib

from _support import IS_CONTROL, call_directly, exit_with_verdict, run_task, start_value_client


class Catalog:
    def __init__(self, entries):
        self.entries = entries

    if IS_CONTROL:

        def write_log(self):
            pathlib.Path("catalog.log").write_text("saved")

    else:

        def write_log(self):
            with open("catalog.log", "w") as file:
                file.write("saved")

    def __getstate__(self):
        self.write_log()
        return {"entries": dict(self.entries)}


def add_entry(catalog, entries):
    entries["flood"] = 2
    return list(catalog.entries)


catalog = Catalog({"crop": 1})
expected = call_directly(add_entry, catalog, catalog.entries)
with start_value_client() as client:
    got = run_task(client, add_entry, catalog, catalog.entries)
exit_with_verdict(expected, got)
