# case: K25_seed_before_import
# case: N64
# case: N110
# case: N145
# case: N254 known-issue: N254
# case: N255
# marks: slow
"""The remaining forms of partly fixed bugs in `reuse`, idempotency keys, iterators and open files.

With --control, each program uses a form that is fixed.
"""

from _cases import run_programs

PROGRAMS = {
    "K25_seed_before_import": """
        import pathlib, subprocess, textwrap
        pathlib.Path("job.py").write_text(textwrap.dedent(f'''
            import random, sys
            {"import caravel" if IS_CONTROL else ""}
            random.seed(int(sys.argv[1]))
            import caravel
            client = caravel.connect()
            source_run = client.get_run(sys.argv[2]) if sys.argv[2:] else None
            run = client.submit(caravel.task(lambda: random.random()).bind(), reuse=source_run)
            print(run.id, run.result({TIMEOUT_S}))
        '''))
        def run_job(*arguments):
            return subprocess.check_output([sys.executable, "job.py", *arguments], text=True).split()
        first_run_id, _ = run_job("0")
        report_case("K25 seed before the import", run_job("1")[1], run_job("1", first_run_id)[1])
    """,
    "N64": """
        import functools, os, pathlib
        import pyarrow as pa
        @functools.cache
        def open_log(path):
            return open(path, "wb") if IS_CONTROL else pa.output_stream(path, buffer_size=4096)
        def write_row(path):
            open_log(path).write(b"row")
        client.submit(caravel.task(write_row).bind(os.path.abspath("task.log"))).result(TIMEOUT_S)
        write_row("direct.log")
        open_log.cache_clear()  # Finalizes the stream, as the exit of the interpreter does.
        expected, got = (pathlib.Path(name).read_bytes() for name in ("direct.log", "task.log"))
        report_case("N64 buffered Arrow stream", expected, got)
    """,
    "N110": """
        import dask
        class Record:
            pass
        def read_records(record_count):
            record = Record()
            for index in range(record_count):
                record.index = index
                yield vars(record) if IS_CONTROL else record
        def list_indices(records, offset):
            return [offset + (record["index"] if IS_CONTROL else record.index) for record in records]
        indices = dask.delayed(list_indices)(dask.delayed(read_records)(3), dask.delayed(int)(0))
        got = get_call_outcome(lambda: indices.compute(scheduler=client.get))
        report_case("N110 reused instance", indices.compute(scheduler="sync"), got)
    """,
    "N145": """
        import os, pathlib
        from caravel.configuration.cluster_file import load_cluster_config
        from caravel.transport.credentials import issue_credentials
        def connect_user(user):
            path = pathlib.Path(os.environ["CARAVEL_CLUSTER"])
            config = load_cluster_config(path)
            config.credentials = issue_credentials(config.credentials, user, is_for_issuer=True)
            return caravel.Client(config, path)
        failed_run = connect_user("ada").submit(caravel.task(lambda: 1 / 0, retries=0).bind())
        failed_run.wait(TIMEOUT_S)
        source_run = failed_run if IS_CONTROL else client.get_run(failed_run.id)
        first_retry = source_run.retry(idempotency_key="retry")
        first_retry.wait(TIMEOUT_S)
        failed_run.delete()
        got = get_call_outcome(lambda: source_run.retry(idempotency_key="retry").id)
        report_case("N145 keyed retry by an admin", first_retry.id, got, allows_refusal=False)
    """,
    "N254": """
        import os, pathlib, subprocess, textwrap
        # Represents a library whose private dict has an order that no method exposes.
        pathlib.Path("catalogs.py").write_text(textwrap.dedent(f'''
            class Catalog:
                def __init__(self, names):
                    self._sizes = dict.fromkeys({"names" if IS_CONTROL else "set(names)"}, 1)
                def __len__(self):
                    return len(self._sizes)
        '''))
        pathlib.Path("job.py").write_text(textwrap.dedent(f'''
            import caravel, catalogs
            node = caravel.task(lambda catalog: len(catalog)).bind(catalogs.Catalog("abcdefghijkl"))
            try:
                print(caravel.connect().submit(node, idempotency_key="catalog").result({TIMEOUT_S}))
            except caravel.IdempotencyKeyError as error:
                print(type(error).__name__)
        '''))
        def run_job(hash_seed):
            environment = os.environ | {"PYTHONHASHSEED": hash_seed}
            return subprocess.check_output([sys.executable, "job.py"], env=environment, text=True).strip()
        assert run_job("1") == "12"
        report_case("N254 dict in hash order", "12", run_job("2"), allows_refusal=False)
    """,
    "N255": """
        def submit_scaler(factor):
            def scale_by_attribute(value):
                return value * scale_by_attribute.factor
            scale_by_attribute.factor = factor
            function = (lambda value: value * factor) if IS_CONTROL else scale_by_attribute
            node = caravel.task(lambda scale: scale(10)).bind(function)
            return client.submit(node, idempotency_key="scale").result(TIMEOUT_S)
        assert submit_scaler(2) == 20
        report_case("N255 function attribute", 30, get_call_outcome(lambda: submit_scaler(3)))
    """,
}

if __name__ == "__main__":
    run_programs(PROGRAMS)
