# marks: slow
"""`to_textfiles` of a bag calls `os.stat` in the client for each string of its data.

300,000 lines take 5.3 s of the client's CPU time, against 0.4 s on 0.4.0. On a network file system
each call is also a request. The control computes the same bag without a write.
"""

import os
import sys

import dask.bag as db
from _support import IS_CONTROL, exit_with_verdict, start_value_client

LINE_COUNT = 30_000
call_count = 0


def count_call(frame, event, function):
    global call_count
    call_count += event == "c_call" and function is os.stat


with start_value_client() as client:
    lines = db.from_sequence([f"line {index}" for index in range(LINE_COUNT)], npartitions=20)
    lines = lines.map(str.upper)
    lines.count().compute(scheduler=client.get)  # Imports the client's modules.
    sys.setprofile(count_call)
    if IS_CONTROL:
        lines.compute(scheduler=client.get)
    else:
        lines.to_textfiles("lines/*.txt", scheduler=client.get)
    sys.setprofile(None)
print(f"{call_count=} for {LINE_COUNT=}")
exit_with_verdict({"tests_lines": False}, {"tests_lines": call_count > LINE_COUNT // 2})
