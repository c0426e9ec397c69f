"""A recorded load whose runs retry, reuse, import and delete each other."""

import dataclasses
import secrets
import threading
import time
from pathlib import Path

from tests.faults.harness.graphs import choose_weighted
from tests.faults.harness.load import Load
from tests.faults.harness.pipeline_tasks import describe_value, get_gate_path
from tests.faults.harness.pipelines import (
    ImportedOutput,
    Pipeline,
    generate_importing_pipeline,
    generate_pipeline,
)
from tests.faults.harness.recording_client import RecordingClient, record_call

_MAX_KEPT_RUN_COUNT = 12


@dataclasses.dataclass(eq=False)
class PipelineRun:
    key: str
    run_id: str
    pipeline: Pipeline
    is_completed: bool = False
    has_allowed_failure: bool = False
    is_deleted: bool = False  # From the start of the request on.

    def compute_output_tokens(self):
        return self.pipeline.compute_output_tokens(self.has_allowed_failure)


class PipelineClient(RecordingClient):
    def submit_pipeline(self, key, pipeline, method, sources, idempotency_key):
        """`method` is "new", "retry", "reuse" or "get_output". `sources` are the earlier runs."""
        gate_path = Path(get_gate_path(self._task_directory, pipeline.key))
        if method in ("retry", "reuse"):
            gate_path.touch()

        def submit_run():
            try:
                if method == "retry":
                    run = self._client.get_run(sources[0].run_id)
                    return {"run_id": run.retry(idempotency_key=idempotency_key).id}
                nodes = pipeline.build_nodes(self._client, self._task_directory)
                reuse = sources[0].run_id if method == "reuse" else None
                options = {"name": key, "reuse": reuse, "idempotency_key": idempotency_key}
                options["requirements"] = pipeline.list_requirements()
                return {"run_id": self._client.submit(nodes, **options).id}
            finally:
                graph["is_source_deleted"] = any(source.is_deleted for source in sources)

        graph = pipeline.build_record() | {"method": method, "is_gate_open": gate_path.exists()}
        graph["source_ids"] = [source.run_id for source in sources]
        fields = {"graph": graph, "unix_time": time.time()}
        return record_call(self._directory, key, "submit", submit_run, **fields)

    def delete_run(self, key, run_id):
        return self._call_run(key, run_id, "delete", lambda run: run.delete())

    def describe_output(self, value):
        return list(describe_value(value))


class PipelineLoad(Load):
    client_class = PipelineClient

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.kept_runs = []  # Also unfinished ones, which `reuse=` accepts.
        self._lock = threading.Lock()

    def _execute_run(self, client, generator):
        method = choose_weighted(generator, {"new": 4, "reuse": 3, "get_output": 3})
        with self._lock:
            candidates = [
                run
                for run in self.kept_runs
                if run.pipeline.steps
                and (run.is_completed if method == "get_output" else not run.pipeline.has_imports())
            ]
        if method == "new" or not candidates:
            method, sources = "new", []
            pipeline = self._generate_pipeline(generator)
        elif method == "reuse":
            sources = [generator.choice(candidates)]
            pipeline = sources[0].pipeline.edit_outputs(generator)
        else:
            sources = generator.sample(candidates, min(len(candidates), 2))
            imports = [
                ImportedOutput(source.run_id, index, token)
                for source in sources
                for index, token in enumerate(source.compute_output_tokens())
                if index == 0 or generator.random() < 0.4
            ]
            pipeline = generate_importing_pipeline(imports, generator, self._settings.scale)
        while run := self._complete_run(client, generator, pipeline, method, sources):
            if (run.is_completed and not run.has_allowed_failure) or generator.random() < 0.1:
                break
            method, sources = "retry", [run]
        with self._lock:
            final_runs = [run for run in self.kept_runs if self._is_final(run)]
        for run in generator.sample(final_runs, max(len(final_runs) - _MAX_KEPT_RUN_COUNT, 0)):
            self._delete_run(client, run)

    def _generate_pipeline(self, generator):
        return generate_pipeline(generator, self._settings.scale)

    def _complete_run(self, client, generator, pipeline, method, sources):
        """Return the final run, or None if it was not saved."""
        key = pipeline.key if method in ("new", "get_output") else secrets.token_hex(6)
        # A key selects the run's shard, which must then copy the outputs of other shards' runs.
        idempotency_key = key if generator.random() < 0.25 else None
        record = client.submit_pipeline(key, pipeline, method, sources, idempotency_key)
        run = PipelineRun(key, record.get("run_id") or record.get("possible_run_id"), pipeline)
        if not run.run_id or ("error" in record and "error" in client.read_status(key, run.run_id)):
            return None
        self._recent_runs.append((key, run.run_id))
        with self._lock:
            self.kept_runs.append(run)
        for source in sources:
            if self._is_final(source) and generator.random() < 0.4:
                self._delete_run(generator.choice(self._clients), source)
        if generator.random() < 0.15:
            time.sleep(generator.uniform(0, 2))
            client.cancel_run(key, run.run_id)
        client.read_final_state(key, run.run_id, self._settings.run_timeout_s)
        record = client.read_status(key, run.run_id)
        run.has_allowed_failure = bool(record.get("failed_count"))
        run.is_completed = (status := record.get("status")) == "completed"
        self.finished_runs.append((key, run.run_id))
        return run if status else None

    def _is_final(self, run):
        return (run.key, run.run_id) in self.finished_runs

    def _delete_run(self, client, run):
        with self._lock:
            if run.is_deleted:
                return
            run.is_deleted = True
            self.kept_runs.remove(run)
        client.delete_run(run.key, run.run_id)
