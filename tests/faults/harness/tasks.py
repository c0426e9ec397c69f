"""The task functions of the load. Each execution records what it read and returned."""

import os
import time

from caravel.protocol.identifiers import compute_digest
from caravel.serialization.values import serialize_value
from tests.faults.harness.records import append_record
from tests.faults.harness.values import compute_token, decode_value, encode_value


def compute_deterministic(*arguments):
    return _execute_task(None, *arguments)


def compute_nondeterministic(*arguments):
    return _execute_task(int.from_bytes(os.urandom(4)), *arguments)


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
    while barrier and not os.path.exists(os.path.join(directory, barrier)):
        time.sleep(0.02)
    return output


def compute_value_digest(value):
    """Return the prefix of the `TaskInfo.digest` that a commit of `value` has."""
    return shorten_digest(compute_digest(b"".join(serialize_value(value))).hex())


def shorten_digest(digest):
    return digest and digest[:12]
