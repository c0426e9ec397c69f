"""Processes and memory of a cluster of five slots, after clients with 60 sets of packages."""

import contextlib
import itertools
import random
import time

import psutil

import caravel

MODULE_NAMES = (
    "numpy pandas xarray rasterio sklearn.ensemble scipy.signal dask.array PIL.Image pyarrow boto3"
)


def print_usage(label):
    sizes = []
    for process in psutil.Process().children(recursive=True):
        with contextlib.suppress(psutil.Error):
            sizes.append(process.memory_full_info().pss)
    print(f"{label}: {len(sizes)} processes, {sum(sizes) / 1e9:.2f} GB", flush=True)


if __name__ == "__main__":
    module_sets = list(itertools.combinations(MODULE_NAMES.split(), 3))
    with caravel.LocalCluster(1, slots=5) as cluster:
        print_usage("new")
        for names in random.Random(1).sample(module_sets, 60):
            exec(f"def import_modules(index):\n    import {', '.join(names)}", globals())
            task = caravel.task(globals()["import_modules"])
            with cluster.connect() as client:
                client.submit([task.bind(index) for index in range(5)]).result()
        for idle_s in range(0, 301, 100):
            time.sleep(100 if idle_s else 0)
            print_usage(f"{idle_s=}")
