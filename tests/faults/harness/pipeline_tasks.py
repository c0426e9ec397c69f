"""The task functions of the pipeline load, whose values have the types of analysts' libraries.

Each form wraps the bytes of values.py. A form with an unverified type also has a random nonce
outside its arrays. Its readers add that nonce to their provenance, so a recomputation that loses
the committed remainder gives a result with two nonces for one task.
"""

import logging
import os
import signal
import time
import zlib

import numpy as np

import caravel
from tests.faults.harness.records import append_record
from tests.faults.harness.values import compute_token, decode_value, encode_value

FAILURE_TOKEN = "failed"
PACKAGE_NAME = "tile_library"
_PACKAGE_NUMBER = 65_535  # In a provenance, the nonce of this task number is the package's version.
_MASKED_SIZE = 8192
_RASTER_WIDTH = 512


def compute_step(directory, key, number, step, inputs):
    append_record(directory, "executions", key, {"type": "execution", "number": number})
    if step["is_gate"] and not os.path.exists(get_gate_path(directory, key)):
        raise ArithmeticError("this task fails until the run is retried")
    if step["allowed_failure"] and not os.path.exists(get_gate_path(directory, key)):
        if step["allowed_failure"] == "crash":
            os.kill(os.getpid(), signal.SIGKILL)
        raise ValueError("this tile is corrupt")
    if step["pool"] and not step["is_returned"]:
        assert os.environ["CUDA_VISIBLE_DEVICES"] == ("0" if step["uses_gpu"] else "")
    decoded_values = [describe_value(value) for value in inputs]
    token = compute_token(key, number, [token for token, _ in decoded_values], step["version"])
    provenance = {entry for _, entries in decoded_values for entry in entries}
    if step["reads_other_run"]:
        provenance.clear()  # Its task numbers are those of another graph.
    if step["is_checkpoint"]:
        provenance.add((number, _draw_nonce()))
    if step["imports_package"]:
        import tile_library

        provenance.add((_PACKAGE_NUMBER, int(tile_library.VERSION)))
    time.sleep(step["duration_s"])
    session = {"number": None if step["is_checkpoint"] else number, "nonce": _draw_nonce()}

    def build_value(value_token):
        data = encode_value(value_token, provenance, step["size"])
        return _wrap_data(data, step["form"], session)

    if item_count := step["item_count"]:
        return {index: build_value(compute_item_token(token, index)) for index in range(item_count)}
    return build_value(token)


def compute_item_token(token, item_index):
    return compute_token(token, item_index, [], None)


def return_step(*arguments):
    return caravel.task(compute_step, retries=0).bind(*arguments)


def get_gate_path(directory, key):
    return os.path.join(directory, f"{key}.gate")


def describe_value(value):
    """Return the token and the provenance, which includes the value's own nonce."""
    if isinstance(value, caravel.TaskFailure):
        return FAILURE_TOKEN, []
    entries = []
    if type(value) is tuple:
        value, session = value
        entries = [(session.number, session.nonce)]
    elif hasattr(value, "encoding"):
        entries = [(value.attrs["number"], zlib.crc32(value.encoding["source"].encode()))]
        value = value.values.ravel()[: value.attrs["size"]]
    if isinstance(value, np.ma.MaskedArray):
        value = value.compressed()
    if isinstance(value, np.ndarray):
        value = (value[-1] if value.ndim == 2 else value).tobytes()
    token, provenance = decode_value(value)
    return token, sorted(provenance + [entry for entry in entries if entry[0] is not None])


def _draw_nonce():
    return int.from_bytes(os.urandom(4))


def _wrap_data(data, form, session_fields):
    array = np.frombuffer(data, "uint8").copy()
    session = logging.makeLogRecord(session_fields)
    builders = {
        "bytes": lambda: data,
        "array": lambda: array,
        "view": lambda: np.broadcast_to(array, (3, len(array))),
        "masked": lambda: _append_masked_noise(array),
        "array with session": lambda: (array, session),
        "masked with session": lambda: (_append_masked_noise(array), session),
        "bytes with session": lambda: (data, session),
        "raster": lambda: _read_as_raster(array, session.number),
    }
    return builders[form]()


def _append_masked_noise(array):
    data = np.concatenate([array, np.frombuffer(os.urandom(_MASKED_SIZE), "uint8")])
    return np.ma.array(data, mask=np.arange(len(data)) >= len(array))


def _read_as_raster(array, number):
    """The raster's `source` is a random path."""
    import rasterio
    import rioxarray

    height = len(array) // _RASTER_WIDTH + 1
    transform = rasterio.Affine(30, 0, 5e5, 0, -30, 5e6)
    with rasterio.MemoryFile() as file:
        with file.open("GTiff", _RASTER_WIDTH, height, 1, "EPSG:32633", transform, "uint8") as band:
            band.write(np.resize(array, (height, _RASTER_WIDTH)), 1)
        with rioxarray.open_rasterio(file.name) as raster:
            raster.load().attrs.update(number=number, size=len(array))
            return raster
