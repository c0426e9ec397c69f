"""Check that `retry` and `reuse=` keep their source's package version: check_locks.py DIRECTORY...

A source has its lock once a task has committed. Only runs with a result show their version.
"""

import json
import sys
from collections import defaultdict
from pathlib import Path

PACKAGE_NUMBER = 65_535  # See tests/faults/harness/pipeline_tasks.py.


def compare_versions(directory):
    """Yield the ID of each derived run, its versions, and those of an ancestor with its lock."""
    submits, versions, lock_times = {}, defaultdict(set), {}
    for line in next(directory.glob("clients-*.records")).read_text().strip().splitlines():
        key, _, text = line.partition(" ")
        if (record := json.loads(text))["type"] == "submit" and "run_id" in record:
            submits[record["run_id"]] = record | {"key": key}
        if record.get("committed_count"):
            lock_times.setdefault(key, record["end"])
        for _, provenance in record.get("outputs", ()):
            versions[key] |= {nonce for number, nonce in provenance if number == PACKAGE_NUMBER}
    for run_id, submit in submits.items():
        actual = versions[submit["key"]]
        while actual and submit["graph"]["method"] in ("retry", "reuse"):
            start, submit = submit["start"], submits.get(submit["graph"]["source_ids"][0])
            if not submit or lock_times.get(submit["key"], start) >= start:
                break
            if expected := versions[submit["key"]]:
                yield run_id, actual, expected


if __name__ == "__main__":
    rows = [row for path in sys.argv[1:] for row in compare_versions(Path(path))]
    violations = [row for row in rows if row[1] != row[2]]
    print(f"comparison_count={len(rows)}, {violations=}")
    sys.exit(bool(violations))
