"""Prints the failures in a log of `wait_recorder.py`, and each call site's highest elapsed share.

python summarize_waits.py LOG MIN_RATIO
"""

import json
import sys
from pathlib import Path

highest_records = {}
for line in Path(sys.argv[1]).read_text().splitlines():
    record = json.loads(line)
    if record["name"] == "test":
        if record["outcome"] == "failed":
            print("FAILED", record["test"])
        record |= {"limit_s": 960 if "test_scripts" in record["test"] else 300, "sites": []}
    record["ratio"] = record["elapsed_s"] / record["limit_s"]
    key = record["name"], tuple(record["sites"][:2]) or record["test"]
    if record["ratio"] > highest_records.get(key, {"ratio": float(sys.argv[2])})["ratio"]:
        highest_records[key] = record
for record in sorted(highest_records.values(), key=lambda record: -record["ratio"]):
    test = record["test"].rpartition("/")[2].removesuffix(" (call)")[-70:]
    times = f"{record['elapsed_s']:.0f}/{record['limit_s']:.0f}"
    print(
        f"{record['ratio']:.2f}", times, record["name"], record["outcome"], *record["sites"], test
    )
