"""The task functions of the load. Each execution records what it read and returned."""

import os
import time

import caravel
from caravel.protocol.identifiers import compute_digest
from tests.faults.harness.records import append_record
from tests.faults.harness.values import compute_token, decode_value, encode_value


def compute_deterministic(*arguments):
    return _execute_task(None, *arguments)


def compute_nondeterministic(*arguments):
    return _execute_task(int.from_bytes(os.urandom(4)), *arguments)


def compute_in_slot(directory, key, *arguments):
    """Record when the function held its slot. A killed execution records nothing."""
    return _record_interval("slot-intervals", key, directory, key, *arguments)


def compute_on_device(*arguments):
    """Record when the function held its GPU."""
    return _record_interval("device-intervals", os.environ["CUDA_VISIBLE_DEVICES"], *arguments)


def _record_interval(file_name, label, directory, *arguments):
    start = time.monotonic()
    output = compute_deterministic(directory, *arguments)
    with open(os.path.join(directory, file_name), "a") as file:
        print(label, start, time.monotonic(), file=file)
    return output


def stall_and_write(*arguments):
    return _stall_and_write(1 / 4, *arguments)


def stall_rarely_and_write(*arguments):
    """The 90th percentile of its durations has no stall, so each stall gets a second attempt."""
    return _stall_and_write(1 / 16, *arguments)


def _stall_and_write(stall_share, directory, key, number, *arguments):
    """Half of the tasks write their output to a file."""
    output = compute_nondeterministic(directory, key, number, *arguments)
    time.sleep(4 * (os.urandom(1)[0] < 256 * stall_share))
    if number % 2:
        with caravel.write_atomically(os.path.join(directory, f"written-{key}-{number}")) as path:
            path.write_bytes(output)
    return output


def return_graph(directory, key, number, payload_size, duration_s, barrier, inputs, literals):
    """Each execution returns another graph, whose tasks are deterministic."""
    nonce = int.from_bytes(os.urandom(4))
    append_record(directory, "executions", key, {"type": "expansion", "number": number})
    _wait_for_barrier(directory, barrier)
    arguments = directory, key, number, payload_size, duration_s, None, inputs, literals
    return compute_in_returned_graph.bind(nonce % 3, nonce, *arguments)


@caravel.task(retries=0)
def compute_in_returned_graph(round_count, nonce, directory, key, number, *arguments):
    append_record(directory, "executions", key, {"type": "graph", "number": number, "nonce": nonce})
    arguments = nonce, directory, key, number, *arguments
    if round_count:
        return compute_in_returned_graph.bind(round_count - 1, *arguments)
    return _execute_task(*arguments)


def raise_error(*arguments):
    _execute_task(None, *arguments)
    raise ArithmeticError("this task always fails")


def _execute_task(
    nonce, directory, key, number, payload_size, duration_s, barrier, inputs, literals
):
    decoded_values = [decode_value(value) for value in inputs + literals]
    provenance = {entry for _, entries in decoded_values for entry in entries}
    if nonce is not None:
        provenance.add((number, nonce))
    token = compute_token(key, number, [token for token, _ in decoded_values], nonce)
    output = encode_value(token, provenance, payload_size)
    record = {
        "type": "execution",
        "number": number,
        "inputs": [compute_value_digest(value) for value in inputs],
        "output": compute_value_digest(output),
    }
    append_record(directory, "executions", key, record)
    time.sleep(duration_s)
    _wait_for_barrier(directory, barrier)
    return output


def _wait_for_barrier(directory, barrier):
    while barrier and not os.path.exists(os.path.join(directory, barrier)):
        time.sleep(0.02)


def compute_value_digest(value):
    """Return the prefixes, joined by "/", of each `TaskInfo.digest` that `value` can have.

    Releases encode large `bytes` differently, and a run can span an upgrade.
    """
    encodings = b"\x04" + value, b"".join([b"\x05".ljust(64, b"\0"), value, b"\0"])
    return "/".join(shorten_digest(compute_digest(data).hex()) for data in encodings)


def shorten_digest(digest):
    return digest and digest[:12]
