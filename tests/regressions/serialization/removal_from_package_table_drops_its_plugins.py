# marks: slow
"""N333: a script that removes a format from Pillow's tables leaves tasks with no format at all.

Later clients get executors whose template has imported the plugins. The control removes nothing.
"""

import io

from _support import IS_CONTROL, describe_outcome, exit_with_verdict, start_value_cluster
from PIL import Image

import caravel

TIMEOUT_S = 90
CLIENT_COUNT = 4

Image.preinit()
if not IS_CONTROL:
    Image.OPEN.pop("PPM")
    Image.ID.remove("PPM")
    del Image.EXTENSION[".ppm"]


def detect_format(name):
    buffer = io.BytesIO()
    Image.new("L", (2, 2)).save(buffer, name)
    removed_flags = "PPM" in Image.OPEN, "PPM" in Image.ID, ".ppm" in Image.EXTENSION
    return Image.open(buffer).format, Image.registered_extensions()[".tif"], removed_flags


def detect_on_cluster(cluster):
    with cluster.connect() as client:
        run = client.submit(caravel.task(detect_format).map(["TIFF"] * 4))
        return describe_outcome(lambda: run.result(TIMEOUT_S))


with start_value_cluster() as cluster:
    got = [detect_on_cluster(cluster) for _ in range(CLIENT_COUNT)]
exit_with_verdict([[detect_format("TIFF")] * 4] * CLIENT_COUNT, got)
