"""A client that records each request, its answer and its interval on the machine's clock."""

import time
from pathlib import Path

import caravel
from caravel.protocol.limits import MAX_INLINE_OUTPUT_SIZE
from tests.faults.harness.records import append_record
from tests.faults.harness.tasks import compute_value_digest, shorten_digest
from tests.faults.harness.values import decode_value

# Monotonic times are comparable between the processes of one boot.
_CLOCK_ID = Path("/proc/sys/kernel/random/boot_id").read_text()[:8]
TRANSIENT_ERRORS = ("ClusterUnavailableError", "ClusterOverloadedError", "RunTimeoutError")


def record_call(directory, key, record_type, function, **fields):
    """Record and return `fields` with the dict that `function` returns, or with its exception."""
    record = {"type": record_type, "clock": _CLOCK_ID, "start": time.monotonic(), **fields}
    try:
        record |= function() or {}
    except Exception as error:  # The checker decides which errors are permitted.
        record |= {"error": type(error).__name__, "message": str(error)[:1000]}
        if isinstance(error, caravel.ClusterUnavailableError):
            record["possible_run_id"] = error.run_id
    record["end"] = time.monotonic()
    append_record(directory, "clients", key, record)
    return record


class RecordingClient:
    """Each method returns its record, which has the field `error` if the request failed."""

    def __init__(self, cluster_file, directory, task_directory=None):
        self._client = caravel.connect(cluster_file)
        self._directory = directory
        self._task_directory = Path(task_directory or directory).absolute()

    def close(self):
        self._client.close()

    def submit_graph(self, graph, **options):
        nodes = graph.build_nodes(self._task_directory)
        return record_call(
            self._directory,
            graph.key,
            "submit",
            lambda: {"run_id": self._client.submit(nodes, name=graph.key, **options).id},
            graph=graph.build_record(),
            unix_time=time.time(),
        )

    def read_status(self, key, run_id):
        def describe_status(run):
            info = run.get_info()
            failure = info.failure and info.failure.failure
            return {
                "status": info.status,
                "committed_count": info.committed_count,
                "failed_count": info.failed_count,
                "finished_at": info.finished_at,
                "failure": failure and [failure.kind, info.failure.task_name, failure.message],
            }

        return self._call_run(key, run_id, "status", describe_status)

    def wait_for_run(self, key, run_id, timeout_s):
        return self._call_run(key, run_id, "wait", lambda run: {"status": run.wait(timeout_s)})

    def read_result(self, key, run_id, timeout_s=30):
        def describe_result(run):
            outputs = list(map(self.describe_output, run.result(timeout_s)))
            return {"status": "completed", "outputs": outputs}

        return self._call_run(key, run_id, "result", describe_result)

    def describe_output(self, value):
        return [compute_value_digest(value), *decode_value(value)]

    def read_tasks(self, key, run_id):
        def describe_tasks(run):
            tasks = run.list_tasks()
            return {
                "tasks": [
                    [task.inputs, shorten_digest(task.digest), task.ready_index, task.commit_index]
                    for task in tasks
                ],
                "large_output_producers": [
                    [task.index, task.worker]
                    for task in tasks
                    if (task.size or 0) > MAX_INLINE_OUTPUT_SIZE
                ],
                "loss_count": sum(task.loss_count for task in tasks),
                "restore_count": sum(task.restore_count for task in tasks),
            }

        return self._call_run(key, run_id, "tasks", describe_tasks)

    def cancel_run(self, key, run_id):
        return self._call_run(key, run_id, "cancel", lambda run: run.cancel())

    def read_final_state(self, key, run_id, timeout_s, includes_tasks=True):
        """Wait for the run and read it, repeating each request after a transient error."""
        deadline = time.monotonic() + timeout_s
        requests = [
            lambda: self.wait_for_run(key, run_id, timeout_s),
            lambda: self.read_status(key, run_id),
            lambda: self.read_result(key, run_id, min(timeout_s, 30)),
        ]
        if includes_tasks:
            requests.append(lambda: self.read_tasks(key, run_id))
        for send_request in requests:
            while (record := send_request()).get("error") in TRANSIENT_ERRORS:
                if time.monotonic() > deadline:
                    timeout = {"type": "timeout", "request": record, "timeout_s": timeout_s}
                    append_record(self._directory, "clients", key, timeout)
                    return

    def _call_run(self, key, run_id, record_type, function):
        return record_call(
            self._directory, key, record_type, lambda: function(self._client.get_run(run_id))
        )
