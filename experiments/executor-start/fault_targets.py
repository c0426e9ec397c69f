"""Classify the page faults of a spawner's executors by the object that they touch first.

Usage: fault_targets.py SPAWNER_PID [KIND], while executors start. Needs `perf` and root.
"""

import bisect
import collections
import struct
import subprocess
import sys
import tempfile

pid = sys.argv[1]
with open(f"/proc/{pid}/maps") as file:
    rows = [line.split() for line in file]
starts = [int(row[0].split("-")[0], 16) for row in rows]
memory = open(f"/proc/{pid}/mem", "rb", buffering=0)  # noqa: SIM115


def read_bytes(address, size):
    memory.seek(address)
    return memory.read(size)


def read_pointer(address):
    return struct.unpack("Q", read_bytes(address, 8))[0]


def read_text(address):
    return read_bytes(address, 40).split(b"\0")[0].decode("ascii")


def describe_object(address):
    """The offsets are those of CPython 3.11."""
    try:
        kind = read_text(read_pointer(read_pointer(address + 8) + 24))
        if not kind[:1].isidentifier() or not 0 < read_pointer(address) < 2**31:
            return None, ""
        offset = {"str": 0, "function": 40, "code": 120}.get(kind)
        if kind == "type":
            return kind, read_text(read_pointer(address + 24))
        if offset is None:
            return kind, ""
        return kind, read_text((read_pointer(address + offset) if offset else address) + 48)
    except (OSError, OverflowError, ValueError, struct.error):
        return None, ""


with tempfile.NamedTemporaryFile() as data:
    record = f"perf record -q -e page-faults -c 1 -d -p {pid} -o {data.name} sleep 0.5"
    subprocess.run(record.split(), check=True)
    script = f"perf script -i {data.name} -F pid,addr,ip,sym"
    lines = subprocess.check_output(script.split(), text=True).splitlines()
events = collections.defaultdict(list)
for fields in map(str.split, lines):
    events[fields[0]].append((int(fields[1], 16), fields[-1]))
parent_count = len(events.pop(pid, ()))
print(f"spawner: {parent_count / len(events):.0f} faults per executor")
groups = collections.defaultdict(list)
for address, symbol in sorted(events.values(), key=len)[len(events) // 2]:
    row = rows[bisect.bisect(starts, address) - 1]
    kind, name = describe_object(address)
    region = row[5].rpartition("/")[2][:16] if row[5:] and row[5] != "[heap]" else "heap"
    groups[f"{region} {row[1]}", kind if region == "heap" else None].append(name or symbol)
print(f"executor: {sum(map(len, groups.values()))} faults")
for key, names in sorted(groups.items(), key=lambda item: -len(item[1]))[:28]:
    counts = collections.Counter(names).most_common(300 if str(key[1]) in sys.argv[2:] else 12)
    print(len(names), *key, " ".join(f"{name}:{count}" for name, count in counts))
