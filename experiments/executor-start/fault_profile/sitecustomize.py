"""Writes the call tree of each new executor, with page faults, to the file `$FAULT_PROFILE`.

Put this directory on PYTHONPATH. The profile function adds about a tenth to the faults.
"""

import os
import resource
import sys


def start_profile():
    if sys._getframe(1).f_code.co_name != "_spawn_executor":
        return
    events = [("call", "fork", 0), ("return", "fork", get_usage(0).ru_minflt)]
    task_count = 0

    def record_event(frame, event, argument):
        nonlocal task_count
        subject = frame.f_code if event in ("call", "return") else argument
        events.append((event, subject, get_usage(0).ru_minflt))
        if event == "call" and frame.f_code.co_name == "send_reply":
            sys.setprofile(None)
            write_tree(events)

    sys.setprofile(record_event)


def write_tree(events):
    rows, stack = [], []
    for event, subject, fault_count in events:
        if event.endswith("call"):
            name = getattr(subject, "co_qualname", getattr(subject, "__qualname__", subject))
            rows.append(row := [len(stack), name, fault_count, None])
            stack.append(row)
        elif stack:
            row = stack.pop()
            row[3] = fault_count - row[2]
    with open(output_path, "w") as file:
        print(f"call_count={len(rows)} fault_count={events[-1][2]}", file=file)
        for depth, name, _, fault_count in rows:
            if fault_count is None or fault_count >= min_fault_count:
                print(f"{fault_count or '':>5} {'  ' * depth}{name}", file=file)


get_usage = resource.getrusage
output_path = os.environ["FAULT_PROFILE"]
min_fault_count = int(os.environ.get("MIN_FAULT_COUNT", 6))
os.register_at_fork(after_in_child=start_profile)
