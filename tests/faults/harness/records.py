"""Record files. Each line is a run key, a space and a JSON object."""

import json
import os
import socket

CLUSTER_KEY = "-"  # The key of the records that belong to no run.


def append_record(directory, source, key, record):
    """Append `record` with one write, so that all processes of a machine can share the file."""
    os.makedirs(directory, exist_ok=True)
    path = os.path.join(directory, f"{source}-{socket.gethostname()}.records")
    # The leading newline ends the partial line of a writer that was killed.
    line = f"\n{key} {json.dumps(record, separators=(',', ':'))}"
    with open(path, "ab", buffering=0) as record_file:
        record_file.write(line.encode())
