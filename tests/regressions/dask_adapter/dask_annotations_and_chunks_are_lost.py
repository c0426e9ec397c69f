# case: annotations known-issue: K38
# case: zarr
"""K38: Dask annotations are ignored, and concurrent `compute` calls overwrite one Zarr chunk.

With --control, the annotation is around `compute`, and the calls write separate chunks.
"""

from _cases import run_programs

PROGRAMS = {
    "annotations": """
        import contextlib, os, pathlib
        import dask, dask.array as da, dask.dataframe as dd, pandas as pd
        def fail_four_times(part, path):
            with open(path, "a") as file:
                file.write("x")
            if os.path.getsize(path) <= 4:
                raise OSError("the service is throttled")
            return part
        frame = pd.DataFrame({"a": [1]})
        with dask.annotate(retries=5):
            table = dd.from_pandas(frame, 1).map_partitions(fail_four_times, "frame", meta=frame)
            array = da.ones(1).map_blocks(fail_four_times, "array", meta=da.ones(1)._meta)
        total = dask.delayed(len)(array)
        for label, collection in ("dataframe", table.a.sum()), ("array inside delayed", total):
            with dask.annotate(retries=5) if IS_CONTROL else contextlib.nullcontext():
                got = get_call_outcome(lambda: int(collection.compute(scheduler=client.get)))
            report_case(f"K38 retries of {label}", 1, got)
    """,
    "zarr": """
        from concurrent.futures import ThreadPoolExecutor
        import dask.array as da, numpy as np, zarr
        SIZE = 1_000_000
        wrong_count = 0
        for index in range(8):
            target = zarr.create_array(f"{index}.zarr", shape=2 * SIZE, chunks=(SIZE * (2 - IS_CONTROL),), dtype="f8")
            def write_half(start):
                source = da.from_array(np.arange(1.0, SIZE + 1), chunks=-1)
                region = (slice(start, start + SIZE),)
                return get_call_outcome(lambda: da.store(source, target, regions=region, lock=False, scheduler=client.get))
            with ThreadPoolExecutor(2) as pool:
                errors = [item for item in pool.map(write_half, [0, SIZE]) if isinstance(item, str)]
            wrong_count += not errors and not target[:].all()
        report_case("K38 arrays with a lost write, of 8", 0, wrong_count)
    """,
}

if __name__ == "__main__":
    run_programs(PROGRAMS)
