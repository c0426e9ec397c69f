"""An array whose dtype has both a base type and fields loses the fields, and bytes of its values.

NumPy documents this form as `(base_dtype, new_dtype)`. `--control` sends the array in a standard
pickle.
"""

import pickle

import numpy as np
from _support import IS_CONTROL, exit_with_verdict, start_cluster

import caravel

COLOR_FIELDS = {"names": ["red", "green", "blue"], "formats": ["u1"] * 3, "itemsize": 4}


@caravel.task
def create_pixels():
    pixels = np.array([0xFF030201], "<u4").view(np.dtype(("<u4", COLOR_FIELDS)))
    return pickle.dumps(pixels) if IS_CONTROL else pixels


@caravel.task
def describe_pixels(pixels):
    pixels = pickle.loads(pixels) if IS_CONTROL else pixels
    return hex(pixels.view("<u4")[0]), pixels.dtype.names


if __name__ == "__main__":
    with start_cluster() as cluster, cluster.connect() as client:
        result = client.submit(describe_pixels.bind(create_pixels.bind())).result(60)
    exit_with_verdict(describe_pixels(create_pixels()), result)
